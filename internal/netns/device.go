package netns

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// Elided is the part of an IPv6 header that does not travel: both addresses and the length.
	Elided = 34
	// MTU is that of every task's device.
	MTU = wire.MaxPayload + Elided

	// MaxSegments is the most packets that the kernel passes as one. As many datagrams make one UDP send.
	MaxSegments = 47

	// queueLength holds what a task sends while it is frozen.
	queueLength = 4096
)

// ErrBusy says that another process has a device open.
var ErrBusy = errors.New("the device is open in another process")

// inside runs f on a thread that is in a namespace.
func inside(namespace string, f func() error) error {
	ns, err := os.OpenFile(namespace, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return err
	}
	defer func() { _ = ns.Close() }()
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		home, err := os.Open("/proc/thread-self/ns/net")
		if err != nil {
			runtime.UnlockOSThread()
			result <- err
			return
		}
		defer func() { _ = home.Close() }()
		if err = unix.Setns(int(ns.Fd()), unix.CLONE_NEWNET); err == nil {
			err = f()
		} else if errors.Is(err, unix.EINVAL) {
			err = fmt.Errorf("%s is not a network namespace: %w", namespace, fs.ErrNotExist)
		}
		// A thread that cannot return stays locked, and so ends with this goroutine.
		if unix.Setns(int(home.Fd()), unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

// withLink runs f inside the attachment's namespace, or returns ErrNotAttached if its device has gone.
func (a Attachment) withLink(f func(netlink.Link) error) error {
	found := false
	err := inside(a.Namespace, func() error {
		link, err := netlink.LinkByName(a.Device)
		if errors.As(err, new(netlink.LinkNotFoundError)) || err == nil && link.Attrs().Alias != a.Token {
			return fs.ErrNotExist
		} else if err != nil {
			return err
		}
		found = true
		return f(link)
	})
	if !found && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)) {
		return ErrNotAttached
	}
	return err
}

func (a Attachment) exists() bool {
	return !errors.Is(a.withLink(func(netlink.Link) error { return nil }), ErrNotAttached)
}

// openTUN opens a device in the calling thread's namespace.
func openTUN(name string, flags uint16) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return -1, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | flags)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// createDevice makes a persistent device, so that the task keeps its address, and so its sockets, while no
// agent has the device open.
func (a Attachment) createDevice() error {
	return inside(a.Namespace, func() error {
		fd, err := openTUN(a.Device, unix.IFF_TUN_EXCL)
		if errors.Is(err, unix.EBUSY) {
			return fs.ErrExist
		} else if err != nil {
			return err
		}
		defer func() { _ = unix.Close(fd) }()
		if err := a.configure(); err != nil {
			return err
		}
		return unix.IoctlSetInt(fd, unix.TUNSETPERSIST, 1)
	})
}

func (a Attachment) configure() error {
	link, err := netlink.LinkByName(a.Device)
	if err != nil {
		return err
	}
	address := &net.IPNet{IP: a.ID.Addr().AsSlice(), Mask: net.CIDRMask(addr.Prefix().Bits(), 128)}
	err = errors.Join(
		netlink.LinkSetAlias(link, a.Token),
		netlink.LinkSetMTU(link, MTU),
		netlink.LinkSetTxQLen(link, queueLength),
		netlink.LinkSetGSOMaxSegs(link, MaxSegments),
		netlink.LinkSetIP6AddrGenMode(link, nl.IN6_ADDR_GEN_MODE_NONE), // a link-local address could reach nobody
		enableIPv6(a.Device),
		netlink.LinkSetUp(link),
		netlink.AddrAdd(link, &netlink.Addr{IPNet: address, Flags: unix.IFA_F_NODAD}),
	)
	if err != nil {
		return err
	}
	// Even without duplicate detection, the kernel finishes with an address in the background.
	for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(200 * time.Microsecond) {
		if err := a.checkAddress(link); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// enableIPv6 overrides a namespace that has it off for new devices, as runtimes on IPv4 networks leave it.
func enableIPv6(device string) error {
	path := "/proc/sys/net/ipv6/conf/" + device + "/disable_ipv6"
	if now, err := os.ReadFile(path); err != nil || string(now) == "0\n" {
		return nil // /proc/sys may be read-only, and adding the address says if IPv6 is missing
	}
	return os.WriteFile(path, []byte("0"), 0)
}

func (a Attachment) checkAddress(link netlink.Link) error {
	addresses, err := netlink.AddrList(link, netlink.FAMILY_V6)
	if err == nil && !slices.ContainsFunc(addresses, func(have netlink.Addr) bool {
		return have.IP.Equal(a.ID.Addr().AsSlice()) && have.Flags&unix.IFA_F_TENTATIVE == 0
	}) {
		return fmt.Errorf("device %s lacks the address %v", a.Device, a.ID)
	}
	return err
}

// Check reports what keeps the device from working. Others may have lowered its MTU, or moved its route to
// another table.
func (a Attachment) Check() error {
	return a.withLink(func(link netlink.Link) error {
		switch attrs := link.Attrs(); {
		case attrs.Flags&net.FlagUp == 0:
			return fmt.Errorf("device %s is down", a.Device)
		case attrs.MTU > MTU:
			return fmt.Errorf("device %s has MTU %d, which is over %d", a.Device, attrs.MTU, MTU)
		}
		routes, err := netlink.RouteListFiltered(netlink.FAMILY_V6, &netlink.Route{LinkIndex: link.Attrs().Index}, netlink.RT_FILTER_OIF|netlink.RT_FILTER_TABLE)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(routes, func(r netlink.Route) bool { return r.Dst.String() == addr.Prefix().String() }) {
			return fmt.Errorf("device %s lacks the route to %v", a.Device, addr.Prefix())
		}
		return a.checkAddress(link)
	})
}

// OpenDevice returns a descriptor of the device, or ErrBusy, or ErrNotAttached.
func (a Attachment) OpenDevice() (fd int, err error) {
	err = a.withLink(func(netlink.Link) (err error) {
		if fd, err = openTUN(a.Device, 0); errors.Is(err, unix.EBUSY) {
			return ErrBusy
		} else if err == nil {
			// Asking about the link makes the kernel act on its new carrier now, before a packet is lost.
			_, _ = netlink.LinkByName(a.Device)
		}
		return err
	})
	return fd, err
}

func (a Attachment) removeDevice() error {
	if err := a.withLink(netlink.LinkDel); !errors.Is(err, ErrNotAttached) && !errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

// WaitRemoved returns nil once the attachment's device has gone, or else ctx's error.
func (a Attachment) WaitRemoved(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	updates := make(chan netlink.LinkUpdate)
	index := 0
	err := a.withLink(func(link netlink.Link) error {
		index = link.Attrs().Index
		return netlink.LinkSubscribe(updates, ctx.Done())
	})
	if err != nil {
		if cancel(); errors.Is(err, ErrNotAttached) {
			return nil
		}
		return err
	}
	defer func() {
		cancel()
		for range updates { // until the subscription has ended
		}
	}()
	if !a.exists() {
		return nil
	}
	for u := range updates {
		if u.Header.Type == unix.RTM_DELLINK && int(u.Index) == index {
			return nil
		}
	}
	return errors.Join(errors.New("stopped watching the device"), ctx.Err())
}
