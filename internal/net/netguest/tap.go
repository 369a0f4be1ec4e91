package netguest

import (
	"errors"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
)

// A tap sees a task's IPv6 packets, which may be larger than the MTU and lack checksums. It keeps no reference
// to them, and is safe for concurrent use.
type tap struct{ *tcpstate.Watch }

// sent notes a packet that the task sends, and reports whether it should go on.
func (t *tap) sent(packet []byte) (send bool) { return t.Sent(packet) }

// received notes a packet before the task's kernel gets it, and reports whether it should now. It may edit the
// packet, but not its sum.
func (t *tap) received(packet []byte) (deliver bool) { return t.Received(packet) }

// kernel implements tcpstate.Kernel.
type kernel struct{ *device }

func (k kernel) Inject(packet []byte) error { return k.inject(packet) }

func (k kernel) Drain(patience time.Duration, take func([]byte) bool) error {
	return k.drain(patience, take)
}

func (k kernel) Send(packets [][]byte) {
	k.runtime.cfg.Enter(func(now time.Time) {
		for i := 0; i < len(packets) && k.flowing(); i++ {
			k.send(now, packets[i])
		}
	})
}

func (k kernel) Settled(peers []netip.Addr) map[netip.Addr]time.Time {
	settled := map[netip.Addr]time.Time{}
	k.runtime.cfg.Enter(func(now time.Time) {
		for _, peer := range peers {
			id, _ := addr.IDFrom(peer) // for an outsider, only the host's own lag counts
			settled[peer] = k.port.Settled(now, id)
		}
	})
	return settled
}

func (k kernel) Inside(f func() error) error { return netns.Inside(k.namespace, f) }

// exists reports false once the device has been closed, or deleted from its namespace. Like every ioctl of a TUN
// device, it waits for the kernel's machine-wide network lock, so it is not for a freeze that goes well.
func (d *device) exists() bool {
	err := d.use(func() error { return unix.IoctlIfreq(d.fd, unix.TUNGETIFF, new(unix.Ifreq)) })
	return !errors.Is(err, unix.EBADFD) && !errors.Is(err, os.ErrClosed)
}
