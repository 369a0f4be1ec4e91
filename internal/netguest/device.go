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
	"perch.example/perch/internal/wire"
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
	batch   readBatch // the reader's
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
	count   int
}

// allocate lets each buffer run on into the next, so that a packet over the MTU is read and then dropped.
// The library does not check that one fits.
func (b *readBatch) allocate() {
	const stride = (netns.MTU + 63) &^ 63
	space := make([]byte, maxBatch*stride+maxPacket)
	for i := range b.buffers {
		b.buffers[i] = space[i*stride:]
	}
}

var errUnreadable = errors.New("unreadable packet")

// readInto waits for packets. It returns errUnreadable if the next read may do better.
func (d *device) readInto(b *readBatch) (err error) {
	if b.buffers[0] == nil {
		b.allocate()
	}
	// A task with raw sockets chooses the offload header that the library parses.
	defer func() {
		if recover() != nil {
			err = errUnreadable
		}
	}()
	b.count, err = d.tun.Read(b.buffers[:], b.sizes[:], 0)
	if err != nil && !errors.Is(err, os.ErrClosed) && !errors.As(err, new(*fs.PathError)) {
		return errUnreadable
	}
	return err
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
	space   []byte
	used    int
	// The run that the last packet belongs to.
	from addr.ID
	flow [flowBytes]byte
	run  int
}

const (
	// flowBytes of a payload take in the flow label and both ports.
	flowBytes = keptHeader + 4
	tcpFlags  = keptHeader + 13
	tcpPush   = 0x08

	// The library joins a run of packets in the buffer of its first. Were there room for that in every
	// buffer, each packet would be on a page of its own, and so miss the TLB.
	headSize   = headroom + maxPacket - 1
	batchSpace = 2*headSize + maxBatch*(headroom+netns.MTU)
)

// add reports false if the batch has no room.
func (b *writeBatch) add(from addr.ID, payload []byte) bool {
	size, large := headroom+netns.Elided+len(payload), len(payload) > wire.MaxPayload/2
	head := large && (b.run == 0 || b.from != from || b.flow != [flowBytes]byte(payload))
	if head {
		size = headSize
	}
	if len(b.packets) == maxBatch || b.used+size > batchSpace {
		return false
	}
	if b.space == nil {
		b.space = make([]byte, batchSpace)
	}
	b.packets = append(b.packets, appendPacket(b.space[b.used:b.used+headroom:b.used+size], from, b.to.ID, payload))
	b.used += size
	if head {
		b.from, b.flow, b.run = from, [flowBytes]byte(payload), 0
	}
	if b.run++; !large || b.run == netns.MaxSegments || payload[4] == unix.IPPROTO_TCP && payload[tcpFlags]&tcpPush != 0 {
		b.run = 0
	}
	return true
}

func (b *writeBatch) write() error {
	_, err := b.to.tun.Write(b.packets, headroom)
	b.to, b.packets, b.used, b.run = nil, b.packets[:0], 0, 0
	return err
}
