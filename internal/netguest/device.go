package netguest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"

	"perch.example/perch/addr"
	"perch.example/perch/internal/netns"
)

const (
	// headroom is where the TUN library puts its offload header.
	headroom  = 16
	maxPacket = 1 << 16
	maxBatch  = 64
)

// device is an open TUN device. The library splits the kernel's large packets, and joins them again.
type device struct {
	netns.Attachment
	tun tun.Device

	// reading is closed once the reader has returned. It is nil if there has been none since the last pause.
	reading chan struct{}
	read    *readBatch
}

// newDevice takes over fd, even if it fails.
func newDevice(a netns.Attachment, fd int) (*device, error) {
	t, _, err := tun.CreateUnmonitoredTUNFromFD(fd)
	if err != nil {
		// The library has wrapped fd in a file, which the collector closes.
		return nil, fmt.Errorf("set up device %s: %w", a.Device, err)
	}
	return &device{Attachment: a, tun: t}, nil
}

// duplicate returns a second descriptor of a file. Unlike File.Fd, it leaves the file's mode alone.
func duplicate(f *os.File) (fd int, err error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return -1, err
	}
	var failed error
	err = raw.Control(func(old uintptr) { fd, failed = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, failed)
}

// readBatch holds the packets of one read.
type readBatch struct {
	buffers [maxBatch][]byte
	sizes   [maxBatch]int
}

// newReadBatch lets each buffer run on into the next, so that a packet over the MTU is read and then
// dropped. The library does not check that one fits.
func newReadBatch() *readBatch {
	const stride = (netns.MTU + 63) &^ 63
	b, space := new(readBatch), make([]byte, maxBatch*stride+maxPacket)
	for i := range b.buffers {
		b.buffers[i] = space[i*stride:]
	}
	return b
}

var errUnreadable = errors.New("unreadable packet")

// readInto waits for packets. It returns errUnreadable if the next read may do better.
func (d *device) readInto(b *readBatch) (n int, err error) {
	// A task with raw sockets chooses the offload header that the library parses.
	defer func() {
		if recover() != nil {
			n, err = 0, errUnreadable
		}
	}()
	n, err = d.tun.Read(b.buffers[:], b.sizes[:], 0)
	if err != nil && !errors.Is(err, os.ErrClosed) && !errors.As(err, new(*fs.PathError)) {
		return 0, errUnreadable
	}
	return n, err
}

// pause makes the reader return. Packets that it has not read stay queued in the kernel.
func (d *device) pause() (paused <-chan struct{}) {
	_ = d.tun.File().SetReadDeadline(time.Unix(1, 0)) // fails only if closed, which ends the reader too
	paused, d.reading = d.reading, nil
	return paused
}

// writeBatch collects the packets for one device that arrive together, so that the kernel gets them as one.
type writeBatch struct {
	to      *device
	packets [][]byte
	// Any packet may become the head of a joined one, so each has room for that. Few ever touch it.
	space []byte
}

func (b *writeBatch) add(from addr.ID, payload []byte) {
	const stride = headroom + maxPacket + 1392 // not a multiple of a page, or the packets would share cache sets
	if b.space == nil {
		b.space = make([]byte, maxBatch*stride)
	}
	at := len(b.packets) * stride
	b.packets = append(b.packets, appendPacket(b.space[at:at+headroom:at+headroom+maxPacket-1], from, b.to.ID, payload))
}

func (b *writeBatch) write() error {
	_, err := b.to.tun.Write(b.packets, headroom)
	b.to, b.packets = nil, b.packets[:0]
	return err
}
