package sockets

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// InUse reports whether a socket is bound to a file. It asks with a datagram socket, so no server sees a connection.
func InUse(path string) (bool, error) {
	file, err := os.OpenFile(path, unix.O_PATH, 0) // whose link fits in an address
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }()
	switch err := unix.Connect(fd, &unix.SockaddrUnix{Name: fmt.Sprint("/proc/self/fd/", file.Fd())}); {
	case errors.Is(err, unix.ECONNREFUSED):
		return false, nil
	case err == nil, errors.Is(err, unix.EPROTOTYPE), errors.Is(err, unix.EPERM):
		return true, nil
	default:
		return false, fmt.Errorf("find out whether %s is in use: %w", path, err)
	}
}
