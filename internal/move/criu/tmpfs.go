package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

// CRIU runs tar and gzip for each tmpfs, at 7 ms on either side, and a container has five that are nearly empty. So the
// supervisors carry the small ones, which CRIU takes for the machine's. Whatever is unusual is left to CRIU.

const (
	tmpfsName = "tmpfs.json"
	// smallTmpfs is the most bytes that one may have, counting nodeSize for each file.
	smallTmpfs, nodeSize = 128 << 10, 1 << 10
)

var (
	errUnusual   = errors.New("it is left to CRIU")
	tmpfsOptions = strings.Fields("ro rw size nr_inodes mode uid gid inode32 inode64 noswap")
)

type tmpfs struct {
	Source  string
	Options []string
	Root    node
}

// A node is a file of any kind.
type node struct {
	Name           []byte // which need not be text
	Mode, UID, GID uint32
	Device         uint64 `json:",omitempty"`
	Times          []unix.Timespec
	Data           []byte      `json:",omitempty"` // or a link's target
	Children       []node      `json:",omitempty"`
	Attributes     [][2][]byte `json:",omitempty"` // extended ones, as names and values
}

func tmpfsKey(i int) string { return fmt.Sprint("perch-tmpfs-", i) }

// inMounts runs f on a thread that has a process's mounts.
func inMounts(pid int, f func() error) error {
	return spare.InNamespace(procPath(pid, "ns/mnt"), unix.CLONE_NEWNS, f)
}

// eachTmpfs visits the plain ones of a container's, on a thread that has its mounts. external are the mount points that CRIU
// leaves alone already.
func eachTmpfs(tree Tree, external []string, visit func(*mountinfo.Info)) error {
	mounts, err := mountinfo.PidMountInfo(tree.Root) //nolint:staticcheck // its successor only leaves the file to be opened
	if err != nil {
		return err
	}
	if tree.eachProcess(func(pid int, _ status) error { // CRIU would go by the same mount points in every namespace
		if !sameFile(procPath(pid, "ns/mnt"), procPath(tree.Root, "ns/mnt")) || !sameFile(procPath(pid, "ns/user"), "/proc/self/ns/user") {
			return errUnusual
		}
		return nil
	}) != nil {
		return nil
	}
	return inMounts(tree.Root, func() error {
		for _, m := range mounts {
			if isPlainTmpfs(m, mounts, external) {
				visit(m)
			}
		}
		return nil
	})
}

// takeTmpfs adds a frozen container's small ones to its images. It returns CRIU's names for them, and for the large ones.
func takeTmpfs(tree Tree, external []string, large []largeTmpfs, images Images) (names []string, err error) {
	var all []tmpfs
	carried := slices.Clone(external)
	err = eachTmpfs(tree, external, func(m *mountinfo.Info) {
		if i := slices.IndexFunc(large, func(t largeTmpfs) bool { return t.is(m) }); i >= 0 {
			names = append(names, fmt.Sprintf("mnt[%s]:%s", m.Mountpoint, large[i].key()))
		} else if root, err := readTmpfs(m); err == nil {
			names = append(names, fmt.Sprintf("mnt[%s]:%s", m.Mountpoint, tmpfsKey(len(all))))
			all = append(all, tmpfs{m.Source, strings.Split(m.VFSOptions, ","), root})
		} else {
			return
		}
		carried = append(carried, m.Mountpoint)
	})
	if err != nil {
		return nil, err
	}
	if err := notePacked(tree, carried, images); err != nil {
		return nil, err
	}
	return names, images.writeJSON(tmpfsName, all)
}

func (n node) hasSocket() bool {
	return n.Mode&unix.S_IFMT == unix.S_IFSOCK || slices.ContainsFunc(n.Children, node.hasSocket)
}

func isPlainTmpfs(m *mountinfo.Info, all []*mountinfo.Info, external []string) bool {
	if m.FSType != "tmpfs" || m.Root != "/" || m.Optional != "" || m.Mountpoint == "/" || strings.Contains(m.Mountpoint, "]") {
		return false
	}
	unknown := func(option string) bool {
		name, _, _ := strings.Cut(option, "=")
		return !slices.Contains(tmpfsOptions, name)
	}
	entangled := func(other *mountinfo.Info) bool {
		mask := m.Mountpoint == "/dev" && masks(other, m)
		return other != m && (other.Mountpoint == m.Mountpoint || other.Major == m.Major && other.Minor == m.Minor && !mask)
	}
	return !slices.Contains(external, m.Mountpoint) && !slices.ContainsFunc(strings.Split(m.VFSOptions, ","), unknown) && !slices.ContainsFunc(all, entangled)
}

// openMount opens one of the calling thread's, unless another hides it.
func openMount(m *mountinfo.Info) (int, error) {
	place, err := unix.Openat2(unix.AT_FDCWD, m.Mountpoint, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return 0, err
	}
	var seen unix.Statx_t
	if err := unix.Statx(place, "", unix.AT_EMPTY_PATH, unix.STATX_MNT_ID, &seen); err != nil || seen.Mnt_id != uint64(m.ID) {
		return 0, errors.Join(errUnusual, unix.Close(place))
	}
	return place, nil
}

// uncover returns a copy of an open mount that shows what other mounts hide of it.
func uncover(place int) (int, error) {
	return unix.OpenTree(place, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
}

func readTmpfs(m *mountinfo.Info) (root node, err error) {
	place, err := openMount(m)
	if err != nil {
		return root, err
	}
	defer func() { _ = unix.Close(place) }()
	bare, err := uncover(place)
	if err != nil {
		return root, err
	}
	defer func() { go func() { _ = unix.Close(bare) }() }() // which waits for RCU
	return readNode(bare, ".", new(int64(smallTmpfs)))
}

// readNode changes the calling thread's directory.
func readNode(dir int, name string, room *int64) (n node, err error) {
	var s unix.Stat_t
	if err := unix.Fstatat(dir, name, &s, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return n, err
	}
	n = node{Name: []byte(name), Mode: s.Mode, UID: s.Uid, GID: s.Gid, Device: s.Rdev, Times: []unix.Timespec{s.Atim, s.Mtim}}
	if err := unix.Fchdir(dir); err != nil {
		return n, err
	} else if n.Attributes, err = readAttributes(name, room); err != nil {
		return n, err
	}
	kind := s.Mode & unix.S_IFMT
	linked, sparse := kind != unix.S_IFDIR && s.Nlink > 1, kind == unix.S_IFREG && s.Blocks*512 < s.Size
	switch *room -= nodeSize + s.Size; {
	case *room < 0 || linked || sparse:
		return n, errUnusual
	case kind == unix.S_IFLNK:
		n.Data = make([]byte, s.Size)
		_, err = unix.Readlinkat(dir, name, n.Data)
		return n, err
	case kind != unix.S_IFDIR && s.Size == 0:
		return n, nil
	}
	fd, err := unix.Openat(dir, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return n, err
	}
	file := os.NewFile(uintptr(fd), name)
	defer func() { _ = file.Close() }()
	if kind != unix.S_IFDIR {
		n.Data = make([]byte, s.Size)
		_, err = io.ReadFull(file, n.Data)
		return n, err
	}
	names, err := file.Readdirnames(smallTmpfs / nodeSize) // there is no room for as many
	for _, name := range slices.Backward(names) {          // a tmpfs lists the newest first
		child, err := readNode(fd, name, room)
		if err != nil {
			return n, err
		}
		n.Children = append(n.Children, child)
	}
	if errors.Is(err, io.EOF) {
		return n, nil
	}
	return n, err
}

// readAttributes fails for any that are long.
func readAttributes(file string, room *int64) (all [][2][]byte, err error) {
	names := make([]byte, nodeSize)
	size, err := unix.Llistxattr(file, names)
	for name := range bytes.FieldsFuncSeq(names[:max(size, 0)], func(r rune) bool { return r == 0 }) {
		value := make([]byte, nodeSize)
		size, unread := unix.Lgetxattr(file, string(name), value)
		all, err, *room = append(all, [2][]byte{name, value[:max(size, 0)]}), cmp.Or(err, unread), *room-nodeSize
	}
	return all, err
}

// planTmpfs returns CRIU's names for those among some images, and a function that mounts them below dir in the calling thread.
func planTmpfs(images Images, large []largeTmpfs, dir string) (names []string, mount func() error, err error) {
	var small []tmpfs
	if err := images.readJSON(tmpfsName, &small); err != nil && !gone(err) {
		return nil, nil, err
	}
	mounts := map[string]func(path string) error{}
	for i, t := range small {
		mounts[tmpfsKey(i)] = t.mount
	}
	for _, t := range large {
		mounts[t.key()] = t.mount
	}
	for key := range mounts {
		names = append(names, fmt.Sprintf("mnt[%s]:%s", key, filepath.Join(dir, key)))
	}
	return names, func() error {
		for key, mount := range mounts {
			if err := mount(filepath.Join(dir, key)); err != nil {
				return fmt.Errorf("mount a tmpfs of the container's: %w", err)
			}
		}
		return nil
	}, nil
}

func (t tmpfs) mount(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	} else if err := unix.Mount(t.Source, path, "tmpfs", 0, strings.Join(t.Options, ",")+",rw"); err != nil {
		return os.NewSyscallError("mount", err)
	} else if err := t.Root.fill(path); err != nil || !slices.Contains(t.Options, "ro") {
		return err
	}
	return os.NewSyscallError("mount", unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
}

// create never follows a link, since it replaces nothing.
func (n node) create(dir string) (err error) {
	path := dir + "/" + string(n.Name)
	switch kind := n.Mode & unix.S_IFMT; {
	case slices.Contains(n.Name, '/') || kind != unix.S_IFDIR && n.Children != nil:
		return fmt.Errorf("the source sent %.100q, which is no file", n.Name)
	case kind == unix.S_IFDIR:
		err = unix.Mkdir(path, 0o700)
	case kind == unix.S_IFLNK:
		err = unix.Symlink(string(n.Data), path)
	default:
		if err = unix.Mknod(path, kind, int(n.Device)); err == nil && kind == unix.S_IFREG && n.Data != nil {
			err = os.WriteFile(path, n.Data, 0)
		}
	}
	if err != nil {
		return err
	}
	return n.fill(path)
}

// fill gives a new file its children and attributes.
func (n node) fill(path string) error {
	for _, child := range n.Children {
		if err := child.create(path); err != nil {
			return err
		}
	}
	if err := n.removeOtherAttributes(path); err != nil {
		return err
	}
	if err := unix.Lchown(path, int(n.UID), int(n.GID)); err != nil {
		return err
	}
	if n.Mode&unix.S_IFMT != unix.S_IFLNK {
		if err := unix.Chmod(path, n.Mode&^unix.S_IFMT); err != nil {
			return err
		}
	}
	for _, a := range n.Attributes {
		if err := unix.Lsetxattr(path, string(a[0]), a[1], 0); err != nil {
			return err
		}
	}
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, n.Times, unix.AT_SYMLINK_NOFOLLOW)
}

// removeOtherAttributes takes from a file those that its source lacks, such as an ACL that it has inherited here. It leaves a
// label, which is the target's policy's to give.
func (n node) removeOtherAttributes(path string) error {
	has, err := readAttributes(path, new(int64))
	if err != nil {
		return err
	}
	for _, a := range has {
		isWanted := slices.ContainsFunc(n.Attributes, func(wanted [2][]byte) bool { return bytes.Equal(wanted[0], a[0]) })
		if isWanted || string(a[0]) == "security.selinux" {
			continue
		}
		if err := unix.Lremovexattr(path, string(a[0])); err != nil {
			return os.NewSyscallError("removexattr", err)
		}
	}
	return nil
}
