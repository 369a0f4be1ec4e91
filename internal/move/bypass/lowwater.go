package bypass

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// A lowWaterReader reads a socket, and is woken once for a large frame where it would be for each packet. Its caller must need all of
// any buffer of over smallRead bytes.
type lowWaterReader struct {
	raw syscall.RawConn
	// mark is the socket's SO_RCVLOWAT.
	mark int
}

// smallRead is the size of the buffer that joins a small frame to its header.
const smallRead = 4 << 10

func newLowWaterReader(conn net.Conn) (*lowWaterReader, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	return &lowWaterReader{raw: raw, mark: 1}, err
}

func (r *lowWaterReader) Read(b []byte) (n int, err error) {
	wanted := len(b)
	if wanted <= smallRead {
		wanted = 1
	}
	if failure := r.raw.Read(func(fd uintptr) (done bool) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			n, err = unix.Read(int(fd), b)
		}
		if !errors.Is(err, unix.EAGAIN) {
			return true
		}
		if r.mark == wanted {
			return false
		}
		// The kernel wakes the poller if the new mark has been reached meanwhile.
		r.mark, err = wanted, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, wanted)
		return err != nil
	}); failure != nil {
		return 0, failure
	}
	if err != nil {
		return 0, os.NewSyscallError("read", err)
	}
	if n == 0 {
		return 0, io.EOF
	}
	return n, nil
}
