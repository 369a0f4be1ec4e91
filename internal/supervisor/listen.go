package supervisor

import (
	"errors"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// listen returns a new socket for a child to inherit, in the place of a dead process's.
func listen(path, network string) (*os.File, error) {
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	if exists(path) && !listens(path) {
		_ = os.Remove(path) // or else listening fails
	}
	listener, err := net.ListenUnix(network, &net.UnixAddr{Net: network, Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	defer func() { _ = listener.Close() }()
	if err := os.Chmod(path, after05|0o600); err != nil {
		return nil, err
	}
	return listener.File()
}

// listens reports whether a live socket of any type has a path. It asks with a datagram socket, so no server sees a connection.
func listens(path string) bool {
	conn, err := net.Dial("unixgram", path)
	if err == nil {
		_ = conn.Close()
	}
	return !absent(err)
}

func inheritedListener(fd int) (*net.UnixListener, error) {
	unix.CloseOnExec(fd)
	file := os.NewFile(uintptr(fd), "listener")
	listener, err := net.FileListener(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return listener.(*net.UnixListener), nil
}
