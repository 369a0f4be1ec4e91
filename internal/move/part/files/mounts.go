package files

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// kernelTypes are the file systems that show a machine's state, and store no files.
var kernelTypes = []string{
	"autofs", "binfmt_misc", "bpf", "cgroup", "cgroup2", "configfs", "debugfs", "devpts", "devtmpfs", "efivarfs", "fuse.gvfsd-fuse", "fuse.lxcfs",
	"fuse.portal", "fusectl", "hugetlbfs", "mqueue", "nfsd", "nsfs", "proc", "pstore", "resctrl", "rpc_pipefs", "securityfs", "selinuxfs", "sysfs", "tracefs",
}

// remoteTypes are known to have a server, which may not answer. Whether files may be copied is for [RemoteStorage] to say.
var remoteTypes = []string{"9p", "afs", "beegfs", "ceph", "cifs", "fuse", "gfs2", "gpfs", "lustre", "nfs", "nfs4", "ocfs2", "smb3", "virtiofs", "wekafs"}

func isKernels(m *mountinfo.Info) bool { return IsKernelType(m.FSType) }

// IsKernelType reports whether a type of file system only shows a machine's state.
func IsKernelType(fsType string) bool { return slices.Contains(kernelTypes, fsType) }

func isRemote(m *mountinfo.Info) bool {
	family, _, _ := strings.Cut(m.FSType, ".")
	return slices.Contains(remoteTypes, family)
}

func inMemory(path string) bool {
	var s unix.Statfs_t
	return unix.Statfs(path, &s) == nil && (s.Type == unix.TMPFS_MAGIC || s.Type == unix.RAMFS_MAGIC)
}

func isOverlay(path string) bool {
	var s unix.Statfs_t
	return unix.Statfs(path, &s) != nil || s.Type == unix.OVERLAYFS_SUPER_MAGIC // which is trusted least
}

func isReadOnly(m *mountinfo.Info) bool { return strings.HasPrefix(m.Options, "ro") }

// A mountTable lists a namespace's mounts.
type mountTable []*mountinfo.Info

func readMounts() (mountTable, error) { return mountinfo.GetMounts(nil) }

// of returns the mount that has a file, or an empty one if that is in another namespace.
func (t mountTable) of(s status) *mountinfo.Info {
	if i := slices.IndexFunc(t, func(m *mountinfo.Info) bool { return uint64(m.ID) == s.mount }); i >= 0 {
		return t[i]
	}
	return new(mountinfo.Info)
}

// systemOf returns a number for a file's file system. Its device would tell a btrfs's subvolumes apart.
func (t mountTable) systemOf(s status) uint64 {
	m := t.of(s)
	return unix.Mkdev(uint32(m.Major), uint32(m.Minor))
}

// shown reports whether no other mount hides one.
func shown(m *mountinfo.Info) bool {
	s, err := statAt(atCwd, m.Mountpoint, cachedOnly)
	return err == nil && s.mount == uint64(m.ID)
}

// under returns the points of the mounts that are seen below a directory, relative to it.
func (t mountTable) under(dir string) (points []string) {
	for _, m := range t {
		if rest, ok := below(m.Mountpoint, dir); ok && rest != "" && shown(m) {
			points = append(points, rest)
		}
	}
	slices.Sort(points)
	return points
}

// A location is a path within a file system, wherever that is mounted.
type location struct {
	system
	path string
}

// A system is a file system, by the numbers that a table of mounts has for it.
type system struct{ major, minor int }

func (t mountTable) bySystem() map[system]mountTable {
	all := map[system]mountTable{}
	for _, m := range t {
		all[system{m.Major, m.Minor}] = append(all[system{m.Major, m.Minor}], m)
	}
	return all
}

func locate(m *mountinfo.Info, path string) location {
	rest, _ := below(path, m.Mountpoint)
	return location{system{m.Major, m.Minor}, filepath.Join(m.Root, rest)}
}

// pathsTo returns a location's path in each mount that has it.
func (t mountTable) pathsTo(l location) (paths []string) {
	for _, m := range t {
		if rest, ok := below(l.path, m.Root); ok && m.Major == l.major && m.Minor == l.minor {
			paths = append(paths, filepath.Join(m.Mountpoint, rest))
		}
	}
	return paths
}

func (l location) within(outer location) bool {
	return l.system == outer.system && within(l.path, outer.path)
}
