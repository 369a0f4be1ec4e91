//go:build amd64

package standby

import (
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// mostMessages bounds the freeze's work for one socket's queue. A task that has more goes to CRIU.
const mostMessages = 8192

// readMessage returns the data of one of a socket's unread datagrams. A large one is in pages, and only the first can be peeked at.
func (s *Source) readMessage(r *fileRecord, m hidden.Message, isFirst bool) (data []byte, err error) {
	for _, piece := range m.Pieces {
		if data, err = s.engine.states.AppendMemory(data, piece.Address, piece.Size); err != nil {
			return nil, err
		}
	}
	if len(data) == m.Size {
		return data, nil
	}
	if !isFirst {
		return nil, refuse("descriptor %d has a large unread datagram behind another", r.FD)
	}
	return s.peekAt(r, m.Size)
}

// peekAt returns the first bytes that wait at a socket.
func (s *Source) peekAt(r *fileRecord, size int) ([]byte, error) {
	if int32(r.Socket.PeekOffset) >= 0 {
		return nil, refuse("descriptor %d has unread data, and a peek would move its SO_PEEK_OFF", r.FD)
	}
	if r.Socket.Error != 0 && r.Socket.Type != unix.SOCK_STREAM {
		return nil, refuse("descriptor %d has an unread datagram, and a peek would take the error before that", r.FD)
	}
	data := make([]byte, size)
	return data, borrow(s.pidfd, r.fd(), func(own int) error {
		n, _, err := unix.Recvfrom(own, data, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if err == nil && n != size {
			return refuse("only %d of the %d bytes that wait at descriptor %d can be read", n, size, r.FD)
		}
		return os.NewSyscallError("recvfrom", err)
	})
}
