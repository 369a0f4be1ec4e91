package criu

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// CRIU takes an empty message in a Unix socket for the end of its queue. Looking for one is not enough, since the kernel
// shows it to only one walk of the queue. But each message is charged to its sender. So the queues are known to be
// whole if the task's sockets are charged for just the messages that a walk shows.

var errUnseenMessage = errors.New("a Unix socket has an unread message that is empty, or whose other end is closed or outside the task, and that cannot be carried")

// addUnix checks a socket if it is a Unix one, and notes what the restore needs.
func (s *descriptors) addUnix(fd, kind int) error {
	if family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); err != nil || family != unix.AF_UNIX {
		return os.NewSyscallError("getsockopt", err)
	}
	if err := checkNonePassed(fd); err != nil {
		return err
	}
	if err := checkNoCredentials(fd); err != nil {
		return err
	}
	if err := s.addFile(fd); err != nil || kind == unix.SOCK_STREAM {
		return err
	}
	return s.countMessages(fd, kind)
}

// checkNonePassed fails if descriptors wait in a socket. Nothing could check those, and CRIU leaves a connection among
// them in repair mode.
func checkNonePassed(fd int) error {
	info, err := os.ReadFile("/proc/self/fdinfo/" + strconv.Itoa(fd))
	if err == nil && bytes.Contains(info, []byte("scm_fds:")) && !bytes.Contains(info, []byte("scm_fds: 0\n")) {
		return errors.New("a descriptor has been passed over a Unix socket, and has yet to be received")
	}
	return err
}

// checkNoCredentials fails if a socket that asks who sent its messages has some unread. CRIU 4.2 refuses those, and 4.3
// drops any whose sender it does not dump.
func checkNoCredentials(fd int) error {
	for _, name := range []int{unix.SO_PASSCRED, unix.SO_PASSPIDFD} {
		_, asks, err := changed(fd, unix.SOL_SOCKET, name, 0)
		if err != nil {
			return err
		}
		if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); asks && unread > 0 { // which fails for a listener
			return errors.New("a Unix socket has an unread message, whose sender's credentials cannot be carried")
		}
	}
	return nil
}

// countMessages adds what a socket is charged to unseen, and takes off the charge for what it has to read.
func (s *descriptors) countMessages(fd, kind int) error {
	listens, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	if err != nil || listens != 0 {
		return os.NewSyscallError("getsockopt", err)
	}
	charged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	unread, unreadErr := unix.IoctlGetInt(fd, unix.SIOCINQ) // of the first datagram, or of all packets
	events, pollErr := poll(fd, unix.POLLIN|unix.POLLRDHUP)
	s.unseen += charged
	switch err = cmp.Or(err, unreadErr, pollErr); {
	case err != nil:
		return err
	case unread == 0 && events&(unix.POLLIN|unix.POLLRDHUP) == unix.POLLIN:
		return errUnseenMessage
	case unread == 0 && (kind == unix.SOCK_SEQPACKET || events&unix.POLLIN == 0):
		return nil
	}
	err = peek(fd, 0, func(data, _ []byte, _ unix.Sockaddr) error {
		if len(data) == 0 {
			return errUnseenMessage
		}
		charge, err := chargeFor(data)
		s.unseen -= charge
		if unread -= len(data); err == nil && unread == 0 && kind == unix.SOCK_SEQPACKET {
			return io.EOF // whose end would read as an empty one
		}
		return err
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// chargeFor returns what this kernel charges the sender of a message.
func chargeFor(message []byte) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	defer func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) }()
	if err := unix.Send(pair[0], message, 0); err != nil {
		return 0, os.NewSyscallError("send", err)
	}
	return unix.IoctlGetInt(pair[0], unix.SIOCOUTQ)
}
