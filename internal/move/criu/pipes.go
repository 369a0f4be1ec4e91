package criu

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/splice"
)

// CRIU takes no more from a pipe than its size, though a splice from a socket can leave more there.

func overfullPipeTrait() trait {
	t := newTrait("pipe that holds more than its size", readOverfullPipe, refillPipe)
	t.suffices = func(has, _ json.RawMessage) bool { return has == nil } // It has been enlarged, and refillPipe has read it back.
	return t
}

// readOverfullPipe returns all that waits in such a pipe, for a descriptor that reads it.
func readOverfullPipe(s subject) (data []byte, _ error) {
	if !s.isPipe() && !strings.HasPrefix(s.name, namedPipe) {
		return nil, nil
	}
	err := s.borrow(func(fd int) error {
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil || flags&(unix.O_WRONLY|unix.O_PATH) != 0 {
			return os.NewSyscallError("fcntl", err)
		}
		size, unsized := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
		unread, uncounted := unix.IoctlGetInt(fd, unix.TIOCINQ)
		if err := errors.Join(unsized, uncounted); err != nil || unread <= size {
			return err
		}
		data, err = splice.Peek(fd)
		return err
	})
	return data, err
}

// refillPipe replaces the part that CRIU has restored.
func refillPipe(s subject, data []byte) error {
	fd, err := unix.Open(s.link(), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(fd) }()
	if _, err := unix.Read(fd, make([]byte, len(data))); err != nil && !errors.Is(err, unix.EAGAIN) {
		return os.NewSyscallError("read", err)
	}
	if _, err := splice.Fill(fd, data); err != nil {
		return err
	}
	has, err := splice.Peek(fd)
	if err == nil && !bytes.Equal(has, data) {
		return fmt.Errorf("it has %d bytes, which are not the source's %d", len(has), len(data))
	}
	return err
}
