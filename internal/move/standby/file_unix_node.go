//go:build amd64

package standby

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A socketNode is the file that a bind has made. Only a bind can make the copy's, and the socket then keeps the name that it was
// given. So the standby binds to that name, and then does to the file what its source has done since.
type socketNode struct {
	// Base is the directory from which the socket's name is relative, and Bound the path that the name then stands for.
	Base, Bound string
	// Now is the name that it has in the same directory, if any. IsLinked says that it got that by a link, as supervisord's does,
	// and not by a rename.
	Now        string
	IsLinked   bool
	Attributes attributes
}

// withSocketFile gives f a link to the file of one of a process's sockets.
func withSocketFile(pidfd, fd int, f func(link string) error) error {
	return borrow(pidfd, fd, func(own int) error { return withOwnSocketFile(own, f) })
}

func withOwnSocketFile(own int, f func(link string) error) error {
	const openFile = unix.SIOCPROTOPRIVATE // This is SIOCUNIXFILE.
	file, err := unix.IoctlRetInt(own, openFile)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	defer closeDescriptor(file)
	return f(ownLink(file))
}

func readSocketNode(s *Source, own int, name string) (*socketNode, error) {
	n := new(socketNode)
	return n, withOwnSocketFile(own, func(link string) error { return n.read(s, link, name) })
}

func (n *socketNode) read(s *Source, link, name string) error {
	var status unix.Stat_t
	var system unix.Statfs_t
	path, err := os.Readlink(link)
	if err := errors.Join(err, unix.Stat(link, &status), unix.Statfs(link, &system)); err != nil {
		return err
	}
	if !storesFiles(uint64(system.Type)) || status.Nlink > 1 { // Another host may have the same file, and could not tell it from a copy.
		return refuse("the socket %s has several names, or is on a file server", path)
	}
	if n.Attributes, err = readAttributes(link, &status); err != nil {
		return err
	}
	dir := filepath.Dir(path)
	n.Bound = filepath.Join(dir, filepath.Base(name))
	if n.Base, err = findBase(s, name, dir); err != nil || status.Nlink == 0 {
		return err
	}
	n.IsLinked = strings.HasSuffix(path, deletedMark)
	return inRoot(s.pid, dir, func(dirLink string) error { return n.findName(dirLink, filepath.Base(path), &status) })
}

// findBase returns a directory from which a socket's name leads into dir. The process may have left the one that it used.
func findBase(s *Source, name, dir string) (string, error) {
	current, err := os.Readlink(procPath(s.pid, "cwd"))
	if err != nil {
		return "", err
	}
	way, _ := filepath.Split(name)
	bases := []string{current, strings.TrimSuffix(dir, filepath.Clean(way))}
	if filepath.IsAbs(name) {
		bases = []string{"/"}
	}
	for _, base := range bases {
		var reached string
		err := inRoot(s.pid, base+"/"+way, func(link string) (err error) {
			reached, err = os.Readlink(link)
			return err
		})
		if err == nil && reached == dir {
			return base, nil
		}
	}
	return "", refuse("the socket that was bound as %s is now in %s", name, dir)
}

func (n *socketNode) findName(dir, likely string, file *unix.Stat_t) error {
	names := []string{likely}
	if n.IsLinked {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Type() == fs.ModeSocket {
				names = append(names, entry.Name())
			}
		}
	}
	for _, name := range names {
		var found unix.Stat_t
		if unix.Lstat(dir+"/"+name, &found) == nil && found.Dev == file.Dev && found.Ino == file.Ino {
			n.Now = name
			return nil
		}
	}
	return refuse("no path leads to the socket that was bound as %s", n.Bound)
}

// open makes the socket, in place of the copy of its file that may have come with the task's others.
func (n *socketNode) open(t *Standby, d *descriptor) error {
	return t.changeDirectoryOf(n.Bound, func(dir string) error {
		if err := n.removeCopy(dir); err != nil {
			return err
		}
		return t.openNow(d)
	})
}

func (n *socketNode) removeCopy(dir string) error {
	if n.Now == "" {
		return nil
	}
	file, err := unix.Open(dir+"/"+n.Now, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer closeDescriptor(file)
	if !isAbandonedSocket(file) {
		return refuse("%s is in use here, as it is if both hosts share it", filepath.Join(filepath.Dir(n.Bound), n.Now))
	}
	return os.NewSyscallError("unlink", unix.Unlink(dir+"/"+n.Now))
}

// isAbandonedSocket connects a datagram socket to a file, which no listener hears of.
func isAbandonedSocket(file int) bool {
	var status unix.Stat_t
	if unix.Fstat(file, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFSOCK {
		return false
	}
	probe, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer closeDescriptor(probe)
	return errors.Is(unix.Connect(probe, &unix.SockaddrUnix{Name: ownLink(file)}), unix.ECONNREFUSED)
}

// enter adds the call that makes the socket's name lead to the file. The standby gets its own directory later. It does
// nothing for nil.
func (n *socketNode) enter(s *stub) {
	if n != nil {
		s.add(unix.SYS_CHDIR, s.place([]byte(n.Base)))
	}
}

// complete follows the connections that are made through the socket. It does nothing for nil.
func (n *socketNode) complete(t *Standby, fd int) error {
	if n == nil {
		return nil
	}
	if err := withSocketFile(t.pidfd, fd, n.Attributes.set); err != nil {
		return err
	}
	return t.changeDirectoryOf(n.Bound, func(dir string) error {
		bound, now := dir+"/"+filepath.Base(n.Bound), dir+"/"+n.Now
		switch {
		case n.Now == "":
			return os.Remove(bound)
		case n.IsLinked:
			return errors.Join(os.Link(bound, now), os.Remove(bound))
		case now != bound:
			return os.Rename(bound, now)
		}
		return nil
	})
}
