package criu

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The reader of a named pipe is told of no hang-up until a writer has come and gone. CRIU is such a writer as it restores the
// pipe, so a daemon that waits for its first command would see the end of its input. Such a reader is opened afresh.

// readWaitingReaders returns the descriptors of each open file that reads a named pipe, and shows no hang-up.
func readWaitingReaders(tree Tree) ([]holders, error) {
	var found openings
	err := eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, namedPipe) {
			return nil
		}
		return d.borrow(func(fd int) error {
			flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
			if err != nil || flags&(unix.O_ACCMODE|unix.O_PATH) != unix.O_RDONLY {
				return os.NewSyscallError("fcntl", err)
			}
			if ended, err := hasHungUp(fd); ended || err != nil {
				return err
			}
			return found.add(d)
		})
	})
	return found.all, err
}

func hasHungUp(fd int) (bool, error) {
	events, err := poll(fd, 0)
	return events&unix.POLLHUP != 0, err
}

// reopenWaitingReaders replaces those that show a hang-up in a restored tree.
func reopenWaitingReaders(tree Tree, ids map[int]int, all []holders) error {
	var wrong []holders
	for _, h := range all {
		err := borrow(ids[h[0].Process], h[0].FD, func(fd int) error {
			ended, err := hasHungUp(fd)
			if ended {
				wrong = append(wrong, h)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return slices.Concat(wrong...).keepWatched(tree, ids, func() error {
		for _, h := range wrong {
			if h[0].Flags&unix.O_ASYNC != 0 {
				return errors.New("it asks for signals")
			}
			fresh, err := unix.Open(h[0].in(ids).link(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC|int(h[0].Flags&unix.O_NOATIME), 0)
			if err != nil {
				return os.NewSyscallError("open", err)
			}
			if err := errors.Join(h.give(ids, fresh), unix.Close(fresh)); err != nil {
				return err
			}
		}
		return nil
	})
}

// leftBytes wait in a named pipe that has no reader. CRIU copies a pipe's bytes only through a reading end.
type leftBytes struct {
	Writer heldFD
	Size   int
	Bytes  []byte
}

// readLeftBytes returns one for each writer.
func readLeftBytes(tree Tree) ([]leftBytes, error) {
	var all []leftBytes
	err := eachDescriptor(tree, func(d descriptor) error {
		if !strings.HasPrefix(d.name, namedPipe) {
			return nil
		}
		return d.borrow(func(fd int) error {
			events, err := poll(fd, 0)
			if err != nil || events&unix.POLLERR == 0 { // which only a writer without a reader shows
				return err
			}
			unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
			if err != nil || unread == 0 {
				return os.NewSyscallError("ioctl", err)
			}
			b := leftBytes{Writer: heldFD{Process: d.process.ownID, FD: d.number}, Bytes: make([]byte, unread)}
			if err := b.read(fd); err != nil {
				return fmt.Errorf("the unread bytes of descriptor %d of %q: %w", d.number, d.process.name, err)
			}
			all = append(all, b)
			return nil
		})
	})
	return all, err
}

// read leaves the bytes in their pipe.
func (b *leftBytes) read(writer int) (err error) {
	if flags, err := unix.FcntlInt(uintptr(writer), unix.F_GETFL, 0); err != nil || flags&unix.O_DIRECT != 0 {
		return errors.Join(err, errors.New("they are packets"))
	}
	if b.Size, err = unix.FcntlInt(uintptr(writer), unix.F_GETPIPE_SZ, 0); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	reader, err := unix.Open(fmt.Sprint("/proc/self/fd/", writer), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(reader) }()
	out, in, err := os.Pipe()
	if err != nil {
		return err
	}
	defer func() { _ = out.Close() }()
	if _, err = unix.FcntlInt(in.Fd(), unix.F_SETPIPE_SZ, b.Size); err == nil {
		_, err = unix.Tee(reader, int(in.Fd()), len(b.Bytes), unix.SPLICE_F_NONBLOCK)
	}
	if err := errors.Join(err, in.Close()); err != nil {
		return err
	}
	_, err = io.ReadFull(out, b.Bytes)
	return err
}

// refillLeftBytes passes over a pipe that it has filled through another writer.
func refillLeftBytes(ids map[int]int, all []leftBytes) error {
	for _, b := range all {
		fd, err := unix.Open(b.Writer.in(ids).link(), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("open", err)
		}
		if err := errors.Join(b.refill(fd), unix.Close(fd)); err != nil {
			return err
		}
	}
	return nil
}

func (b *leftBytes) refill(fd int) error {
	if unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ); err != nil || unread > 0 {
		return os.NewSyscallError("ioctl", err)
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, b.Size); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	written, err := unix.Write(fd, b.Bytes)
	if err == nil && written < len(b.Bytes) {
		return io.ErrShortWrite
	}
	return os.NewSyscallError("write", err)
}
