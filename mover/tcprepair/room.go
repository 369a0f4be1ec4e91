package tcprepair

import (
	"errors"

	"golang.org/x/sys/unix"
)

// AwaitRoom has a restored socket with O_ASYNC send its owner SIGIO once it has room to write, which may be at once. Linux does
// that only for a socket that has turned a writer away, and a restored one never has.
func AwaitRoom(fd int) error {
	c := calls{fd: fd}
	if c.length(unix.SIOCOUTQ) == 0 { // No writer can have been waiting.
		return c.err
	}
	size, locks := c.get(unix.SOL_SOCKET, unix.SO_SNDBUF), c.get(unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 0)
	c.do("poll", func() error { // A poll that finds no room counts as such a writer.
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); !errors.Is(err, unix.EINTR) {
				return err
			}
		}
	})
	c.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size/2) // the kernel doubles it
	c.set(unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks)
	return c.err
}
