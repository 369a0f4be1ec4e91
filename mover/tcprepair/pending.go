package tcprepair

import (
	"errors"

	"golang.org/x/sys/unix"
)

var errUrgent = errors.New("a connection has urgent data that the program has yet to read past")

// Unread returns how many bytes a connection has for its reader. It fails if there is an urgent mark among them, at
// which the kernel stops counting and copying. Nothing else may use the descriptor meanwhile.
func Unread(fd int) (uint32, error) {
	c := calls{fd: fd}
	n := c.length(unix.SIOCINQ)
	c.checkNoUrgent(n)
	return n, c.err
}

func (c *calls) checkNoUrgent(counted uint32) {
	if c.get(unix.SOL_SOCKET, unix.SO_OOBINLINE) != 0 || c.err != nil {
		return // all is counted, so a copy that stops short fails
	}
	c.set(unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
	all := c.length(unix.SIOCINQ)
	after := calls{fd: c.fd}
	after.set(unix.SOL_SOCKET, unix.SO_OOBINLINE, 0)
	// A packet that arrives between the counts raises the first too.
	if c.err = errors.Join(c.err, after.err); all != counted && c.length(unix.SIOCINQ) < all && c.err == nil {
		c.err = errUrgent
	}
}

// failed reports whether a socket has an error that has yet to be read, without clearing it.
func (c *calls) failed() bool {
	events := []unix.PollFd{{Fd: int32(c.fd)}}
	c.do("poll", func() (err error) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(events, 0)
		}
		return err
	})
	return events[0].Revents&unix.POLLERR != 0
}
