package containerd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
)

// A client that waits for a container's exit names that container by its id. If it hears of a cold move's stop only after
// an abort has started the container again, it kills and deletes that. containerd does not tell who waits, but the kernel
// tells who has yet to read what containerd has sent.

// ErrClientBehind says that stopped containers cannot start yet. It passes when that client runs again, or ends.
var ErrClientBehind = errors.New("a client of containerd has yet to hear that the containers stopped, and might then delete them")

// Laggards remembers the clients that have been slow to read, with the last time that each was behind. Its zero value is ready.
type Laggards struct {
	mu   sync.Mutex
	seen map[connection]time.Time
}

// await returns once each laggard has hung up, or has had clientPatience to act on what it read. It fails if ctx ends first.
func (l *Laggards) await(ctx context.Context) error {
	var earlier map[connection]bool
	for {
		now, err := connections(address())
		if err != nil {
			return err
		}
		waitFor, waiting := l.update(earlier, now)
		if !waiting {
			return nil
		}
		if !wait.For(ctx, clientPoll) {
			return fmt.Errorf("%w; resume or end process %d", ErrClientBehind, waitFor.pid)
		}
		earlier = now
	}
}

// update takes two looks in a row, and returns a connection to wait for. One is a laggard if both found it behind.
func (l *Laggards) update(earlier, now map[connection]bool) (waitFor connection, waiting bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen == nil {
		l.seen = map[connection]time.Time{}
	}
	for c, behind := range now {
		if behind && earlier[c] {
			l.seen[c] = time.Now()
		}
		if behind && earlier == nil {
			waitFor, waiting = c, true
		}
	}
	for c, last := range l.seen {
		if behind, open := now[c]; !open || !behind && time.Since(last) > clientPatience {
			delete(l.seen, c)
		} else {
			waitFor, waiting = c, true
		}
	}
	return waitFor, waiting
}

// A connection is a server's end of a Unix socket, with the client's process.
type connection struct {
	inode uint64
	pid   int32
}

// connections returns those that other processes have to the server at a path, and whether each has bytes left to read. It
// borrows the server's descriptors, since no one network namespace lists all the clients' sockets.
func connections(path string) (map[connection]bool, error) {
	pid, name, err := serverAt(path)
	if err != nil || pid == 0 { // or it is outside this PID namespace, where nothing can be seen of it
		return nil, err
	}
	server, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(server) }()
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	all := map[connection]bool{}
	for _, e := range entries {
		if target, _ := os.Readlink(dir + e.Name()); !strings.HasPrefix(target, "socket:") { // or it has just been closed
			continue
		}
		number, _ := strconv.Atoi(e.Name())
		fd, err := unix.PidfdGetfd(server, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		}
		if err != nil {
			return nil, os.NewSyscallError("pidfd_getfd", err)
		}
		c, behind := clientOn(fd, name)
		_ = unix.Close(fd)
		if c.inode != 0 && int(c.pid) != os.Getpid() && (!behind || !isOnlooker(int(c.pid))) {
			all[c] = behind
		}
	}
	return all, nil
}

// serverAt returns the process that listens at a path, and its own name for that.
func serverAt(path string) (pid int, name string, err error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: strings.TrimPrefix(path, "unix://")})
	if err != nil {
		return 0, "", err
	}
	defer func() { _ = conn.Close() }()
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, "", err
	}
	var server *unix.Ucred
	var unknown error
	err = raw.Control(func(fd uintptr) { server, unknown = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(err, unknown); err != nil {
		return 0, "", err
	}
	return int(server.Pid), conn.RemoteAddr().String(), nil
}

// clientOn returns the zero value for any descriptor but that of a socket with that name.
func clientOn(fd int, name string) (c connection, behind bool) {
	local, _ := unix.Getsockname(fd)
	if at, isUnix := local.(*unix.SockaddrUnix); !isUnix || at.Name != name {
		return c, false
	}
	var socket unix.Stat_t
	sent, unsent := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	client, unknown := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if errors.Join(unsent, unknown, unix.Fstat(fd, &socket)) != nil {
		return c, false
	}
	return connection{socket.Ino, client.Pid}, sent > 0
}
