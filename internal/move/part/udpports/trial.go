package udpports

import (
	"errors"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/hidden"
)

const (
	// Wrong keys repeat all of a family's choices once in 2^48 trials.
	trialSockets, trialFlows = 16, 12
	trialPort                = 7
	// arrivalTimeoutMs only keeps a move from hanging. A datagram over loopback has arrived when its sender's call returns.
	arrivalTimeoutMs = 10_000
)

// A trial is a group of sockets in a network namespace of its own, on which keys are tried.
type trial struct {
	sockets   []unix.PollFd
	four, six flows
	mix       uint32
	program   *program
}

// flows are a family's senders, and the socket that the kernel's own hash has chosen for each.
type flows struct {
	to      netip.Addr
	senders []int
	chosen  []int
}

// withTrial takes a thread of the calling process.
func withTrial(own hidden.Thread, f func(*trial) error) error {
	return spare.Thread(func() error {
		t := &trial{four: flows{to: netip.MustParseAddr("::ffff:127.0.0.1")}, six: flows{to: netip.IPv6Loopback()}}
		defer t.close()
		if err := t.open(own); err != nil {
			return err
		}
		return f(t)
	})
}

func (t *trial) open(own hidden.Thread) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return os.NewSyscallError("unshare", err)
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}); err != nil {
		return err
	}
	for range trialSockets {
		if err := t.join(); err != nil {
			return err
		}
	}
	for _, f := range []*flows{&t.four, &t.six} {
		if err := t.learn(f); err != nil {
			return err
		}
	}
	first := int(t.sockets[0].Fd)
	group, err := own.File(first).PortGroup()
	if err != nil {
		return err
	}
	if t.program, err = attach(first, group, Keys{}); err != nil {
		return err
	}
	t.mix, err = group.Mix()
	return err
}

func newSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	return fd, os.NewSyscallError("socket", err)
}

// join adds a socket to the group.
func (t *trial) join() error {
	fd, err := newSocket()
	if err != nil {
		return err
	}
	t.sockets = append(t.sockets, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return os.NewSyscallError("setsockopt", err)
	}
	return os.NewSyscallError("bind", unix.Bind(fd, &unix.SockaddrInet6{Port: trialPort}))
}

// learn opens a family's senders, and notes the kernel's choices.
func (t *trial) learn(f *flows) (err error) {
	for range trialFlows {
		fd, err := newSocket()
		if err != nil {
			return err
		}
		f.senders = append(f.senders, fd)
	}
	f.chosen, err = t.arrivals(f)
	return err
}

// arrivals sends a datagram of each flow, and returns the sockets that get them.
func (t *trial) arrivals(f *flows) (all []int, _ error) {
	for _, sender := range f.senders {
		if err := unix.Sendto(sender, []byte{0}, 0, &unix.SockaddrInet6{Addr: f.to.As16(), Port: trialPort}); err != nil {
			return nil, os.NewSyscallError("sendto", err)
		}
		_, err := unix.Poll(t.sockets, arrivalTimeoutMs)
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll(t.sockets, arrivalTimeoutMs)
		}
		if err != nil {
			return nil, os.NewSyscallError("poll", err)
		}
		chosen := slices.IndexFunc(t.sockets, func(s unix.PollFd) bool { return s.Revents != 0 })
		if chosen < 0 {
			return nil, errors.New("a datagram over loopback did not arrive")
		}
		if _, err := unix.Read(int(t.sockets[chosen].Fd), make([]byte, 1)); err != nil {
			return nil, os.NewSyscallError("read", err)
		}
		all = append(all, chosen)
	}
	return all, nil
}

// repeats reports whether the program makes the kernel's choices, if those are the machine's keys.
func (t *trial) repeats(f *flows, keys Keys) (bool, error) {
	if err := t.program.setKeys(keys.in(t.mix)); err != nil {
		return false, err
	}
	got, err := t.arrivals(f)
	return slices.Equal(got, f.chosen), err
}

func (t *trial) close() {
	for _, s := range t.sockets {
		_ = unix.Close(int(s.Fd))
	}
	for _, fd := range slices.Concat(t.four.senders, t.six.senders) {
		_ = unix.Close(fd)
	}
	t.program.close()
}
