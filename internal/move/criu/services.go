package criu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A service is a datagram socket outside a tree, such as the machine's logger, and a descriptor that is connected to
// it. CRIU cannot see such a peer. So the descriptor is disconnected for the dump, and then connected to whatever has
// that path on either machine, as after a restart of the service.
type service struct {
	Process, FD int
	Path        string
}

// findServices may look at a tree that is running.
func findServices(tree Tree) (all []service, err error) {
	var own []string
	err = eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		return d.borrow(func(fd int) error {
			if kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_DGRAM {
				return err
			}
			if name := unixName(unix.Getsockname(fd)); name != "" { // and a peer may know it by that
				own = append(own, name)
			} else if peer := unixName(unix.Getpeername(fd)); filepath.IsAbs(peer) {
				all = append(all, service{d.process.ownID, d.number, peer})
			}
			return nil
		})
	})
	all = slices.DeleteFunc(all, func(s service) bool { return slices.Contains(own, s.Path) })
	for i := 0; i < len(all) && err == nil; i++ {
		all[i].Path, err = pathTo(tree, all[i].Path)
	}
	return all, err
}

// unixName returns nothing for a socket of another family, or without a name.
func unixName(at unix.Sockaddr, _ error) string {
	if at, ok := at.(*unix.SockaddrUnix); ok && at.Name != "@" {
		return at.Name
	}
	return ""
}

// pathTo returns a tree's path to the socket that was bound with a name. A container has the logger's only as /dev/log.
func pathTo(tree Tree, name string) (string, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	for _, path := range []string{"/dev/log", name} {
		if connectIn(tree, fd, path) == nil && unixName(unix.Getpeername(fd)) == name {
			return path, nil
		}
	}
	return "", fmt.Errorf("a Unix socket is connected to %s, which has gone or is out of the task's sight", name)
}

func connectIn(tree Tree, fd int, path string) error {
	root, err := openRoot(tree.viewer())
	if err != nil {
		return err
	}
	defer func() { _ = root.Close() }()
	file, err := openIn(root, path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("connect", unix.Connect(fd, &unix.SockaddrUnix{Name: ownLink(file)})), file.Close())
}

func eachService(tree Tree, all []service, f func(s service, fd int) error) error {
	if len(all) == 0 {
		return nil
	}
	ids, err := tree.ids(false)
	for _, s := range all {
		err = errors.Join(err, borrow(ids[s.Process], s.FD, func(fd int) error { return f(s, fd) }))
	}
	return err
}

// disconnectServices returns a tree's, and a function that undoes it. That must be called even after a failure.
func disconnectServices(tree Tree) (all []service, reconnect func() error, err error) {
	paths := map[int]string{} // by copies of the descriptors, whose numbers a program may reuse if its dump fails
	reconnect = func() (err error) {
		for fd, path := range paths {
			err = errors.Join(err, connectIn(tree, fd, path), unix.Close(fd))
		}
		return err
	}
	if all, err = findServices(tree); err != nil {
		return nil, reconnect, err
	}
	if tree.Container && len(all) > 0 { // which outlives its supervisor
		ids, err := tree.ids(false)
		if err != nil {
			return nil, reconnect, err
		}
		for _, s := range all {
			if err := tree.brake.note(brakeNote{PID: ids[s.Process], Services: []service{s}}); err != nil {
				return nil, reconnect, err
			}
		}
	}
	return all, reconnect, eachService(tree, all, func(s service, fd int) error {
		kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("fcntl", err)
		}
		paths[kept] = s.Path
		nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere)); errno != 0 {
			return os.NewSyscallError("connect", errno)
		}
		return nil
	})
}

func connectServices(tree Tree, all []service) error {
	return eachService(tree, all, func(s service, fd int) error {
		if err := connectIn(tree, fd, s.Path); err != nil {
			return fmt.Errorf("connect the task to this machine's %s: %w", s.Path, err)
		}
		return nil
	})
}
