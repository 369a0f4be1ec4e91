package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
)

// usualCluster is where the packages keep a machine's keys, whichever directory `perch run` was given.
const usualCluster = "/etc/perch/cluster"

// kept are the capabilities that a program of root has unless it is privileged. They are those that servers use on files, users
// and their own network. With none of the others it can enter no namespace, undo no mount, and look into no process that
// has more, such as an agent or its own supervisor.
var kept = []int{
	unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_SETFCAP, unix.CAP_LEASE, unix.CAP_LINUX_IMMUTABLE,
	unix.CAP_KILL, unix.CAP_SETGID, unix.CAP_SETUID, unix.CAP_SETPCAP, unix.CAP_SYS_CHROOT, unix.CAP_AUDIT_WRITE,
	unix.CAP_NET_BIND_SERVICE, unix.CAP_NET_BROADCAST, unix.CAP_NET_ADMIN, unix.CAP_NET_RAW,
	unix.CAP_IPC_LOCK, unix.CAP_IPC_OWNER, unix.CAP_SYS_NICE, unix.CAP_SYS_RESOURCE,
}

// A Confinement says what a program is kept from.
type Confinement struct {
	// Privileged leaves it all that its parent has.
	Privileged bool `json:"privileged,omitempty"`
	// User is nil for root.
	User *User `json:"user,omitempty"`
	// Cluster is the directory of the keys.
	Cluster string `json:"cluster,omitempty"`
	// Volumes are the directories that it may change, and still move to a machine that does not share them.
	Volumes files.Volumes `json:"volumes,omitempty"`
}

// Check fails if a program could not be started so from the working directory, on the machine whose directory is dir.
func (c Confinement) Check(dir string) error {
	_, err := c.hidden(dir)
	return err
}

// hidden returns the directories that hold keys. It fails if one also holds the working directory, which would lead past
// its cover, or the machine's.
func (c Confinement) hidden(machineDir string) (dirs []string, err error) {
	if c.Privileged {
		return nil, nil
	}
	for _, dir := range []string{c.Cluster, usualCluster} {
		found, err := keyDirs(dir)
		// What this user may not see, the program may not either.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		dirs = append(dirs, found...)
	}
	slices.Sort(dirs)
	var outermost []string
	for _, dir := range dirs {
		if !slices.ContainsFunc(outermost, func(outer string) bool { return within(dir, outer) }) {
			outermost = append(outermost, dir)
		}
	}
	for _, needed := range []string{".", machineDir} {
		if needed, err = resolve(needed); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if i := slices.IndexFunc(outermost, func(dir string) bool { return within(needed, dir) }); i >= 0 {
			return nil, fmt.Errorf("the program may not see %s, which holds keys, but needs %s; keep them apart, or pass --privileged", outermost[i], needed)
		}
	}
	return outermost, nil
}

// keyDirs returns a cluster's directory, and those to which its secret files link.
func keyDirs(cluster string) ([]string, error) {
	cluster, err := resolve(cluster)
	if err != nil {
		return nil, err
	}
	dirs := []string{cluster}
	entries, err := os.ReadDir(cluster)
	for _, e := range entries {
		if name := e.Name(); name == "keys.yaml" || filepath.Ext(name) == ".pem" || filepath.Ext(name) == ".key" {
			if file, err := resolve(filepath.Join(cluster, name)); err == nil { // a broken link leads to no key
				dirs = append(dirs, filepath.Dir(file))
			}
		}
	}
	return dirs, err
}

func resolve(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// hideKeys covers their directories in this process's own mount namespace. Whole directories are covered, since
// replacing keys makes new files. It also covers their images in other mounts.
func (c Confinement) hideKeys(machineDir string) error {
	dirs, err := c.hidden(machineDir)
	if err != nil || len(dirs) == 0 {
		return err
	}
	empty := filepath.Join(machineDir, "etc", "empty") // in the resolver's mount
	if err := os.MkdirAll(empty, 0o700); err != nil {
		return err
	}
	if err := unix.Mount("perch", empty, "tmpfs", unix.MS_RDONLY, "mode=0555"); err != nil {
		return os.NewSyscallError("mount", err)
	}
	others, err := otherWays(dirs)
	if err != nil {
		return err
	}
	for _, dir := range others {
		if err := cover(map[string]string{dir: empty}); err != nil && !errors.Is(err, fs.ErrNotExist) { // it has gone, or is under another cover
			return err
		}
	}
	covers := make(map[string]string)
	for _, dir := range dirs {
		covers[dir] = empty
	}
	return coverForGood(covers)
}

// A mount shows the directory root of a device's file system at a point.
type mount struct{ device, root, point, flags, kind, options string }

// listMounts takes options as they come, since some file systems put anything in them.
func listMounts() (all []mount, err error) {
	text, err := os.ReadFile("/proc/self/mountinfo")
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	for line := range strings.Lines(string(text)) {
		head, tail, whole := strings.Cut(line, " - ")
		kind, rest, _ := strings.Cut(strings.TrimSpace(tail), " ")
		_, options, _ := strings.Cut(rest, " ")
		if fields := strings.Split(head, " "); whole && len(fields) > 5 {
			all = append(all, mount{fields[2], unescape(fields[3]), unescape(fields[4]), fields[5], kind, options})
		}
	}
	return all, err
}

// mountOwnProc puts this PID namespace's procfs over each of the machine's, such as a chroot's. In those a program would
// not find itself, and other processes' roots would lead to the keys. A privileged one keeps all but /proc, and may mount its own.
func (c Confinement) mountOwnProc() error {
	mounts, err := listMounts()
	if err != nil {
		return err
	}
	for _, m := range mounts {
		var shown unix.Statfs_t
		if c.Privileged && m.point != "/proc" {
			continue
		} else if m.kind != "proc" || m.root != "/" || unix.Statfs(m.point, &shown) != nil || shown.Type != unix.PROC_SUPER_MAGIC { // or no path leads there
			continue
		}
		if err := m.replaceProc(mounts); err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("mount %s: %w", m.point, err)
		}
	}
	return nil
}

// replaceProc keeps a jail's restrictions, and the mounts that mask parts of it. The supervisor needs all of /proc itself.
func (m mount) replaceProc(all []mount) error {
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC)
	if m.point == "/proc" {
		return unix.Mount("proc", m.point, "proc", flags, "")
	} else if strings.HasPrefix(m.flags, "ro") {
		flags |= unix.MS_RDONLY
	}
	masks := map[string]int{}
	for _, mask := range all {
		if _, seen := masks[mask.point]; !seen && mask.point != m.point && within(mask.point, m.point) {
			fd, err := unix.OpenTree(unix.AT_FDCWD, mask.point, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_NO_AUTOMOUNT)
			if errors.Is(err, unix.ENOENT) { // it is under another
				continue
			} else if err != nil {
				return err
			}
			defer func() { _ = unix.Close(fd) }()
			masks[mask.point] = fd
		}
	}
	if err := unix.Mount("proc", m.point, "proc", flags, m.options); err != nil {
		return err
	}
	for _, point := range slices.Sorted(maps.Keys(masks)) {
		if err := unix.MoveMount(masks[point], "", unix.AT_FDCWD, point, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil && !errors.Is(err, unix.ENOENT) {
			return err
		}
	}
	return nil
}

// otherWays returns where other mounts of their file systems show some directories.
func otherWays(dirs []string) (others []string, err error) {
	mounts, err := listMounts()
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		keys, err := os.Stat(dir)
		if err != nil {
			return nil, err
		}
		for _, home := range mounts {
			if !within(dir, home.point) {
				continue
			}
			inner := filepath.Join(home.root, strings.TrimPrefix(dir, home.point))
			for _, m := range mounts {
				if m.device != home.device || !within(inner, m.root) {
					continue
				}
				image := filepath.Join(m.point, strings.TrimPrefix(inner, m.root))
				if shown, err := os.Stat(image); err == nil && image != dir && os.SameFile(shown, keys) { // or no path leads there
					others = append(others, image)
				}
			}
		}
	}
	return others, nil
}

// start runs f on a thread whose children are confined. That thread never ends, since they may ask for a signal at its end.
// CRIU is started by other threads, and restores a program's user and capabilities.
func (c Confinement) start(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := c.limitChildren()
		if err == nil {
			err = c.User.become()
		}
		if err != nil {
			result <- fmt.Errorf("confine the task: %w", err)
			return
		}
		result <- f()
		select {}
	}()
	return <-result
}

// limitChildren keeps all but the kept capabilities from the programs that the calling thread starts. The thread
// itself loses none.
func (c Confinement) limitChildren() error {
	if c.Privileged {
		return nil
	}
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	for capability := range 64 {
		if slices.Contains(kept, capability) {
			continue
		}
		sets[capability/32].Inheritable &^= 1 << (capability % 32) // and with that the ambient one
		// The kernel may know fewer, and only root's programs are given the bounding set.
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(capability), 0, 0, 0); err != nil && !errors.Is(err, unix.EINVAL) && os.Geteuid() == 0 {
			return os.NewSyscallError("prctl", err)
		}
	}
	return os.NewSyscallError("capset", unix.Capset(&header, &sets[0]))
}
