package netns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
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
	// MTU is that of every task's device. A full packet fills a datagram on Ethernet, and has room for QUIC's usual 1,350 bytes.
	MTU = LeastMTU + 1500 - wire.LeastMTU
	// LeastMTU is the longest packet that every way between tasks takes whole.
	LeastMTU = wire.PortablePayload + Elided

	// MaxSegments is the most packets that the kernel passes as one. Their datagrams make one UDP send, at any size.
	MaxSegments = 43

	// DefaultDevice names the device in a namespace that Perch makes.
	DefaultDevice = "perch0"

	tunPath = "/dev/net/tun"

	// queueLength holds what a task sends while it is frozen.
	queueLength = 4096
)

// ErrBusy says that another process has a device open.
var ErrBusy = errors.New("the device is open in another process")

// withLink runs f inside the attachment's namespace, or returns ErrNotAttached if its device has gone.
func (a Attachment) withLink(f func(netlink.Link) error) error {
	found := false
	err := InsidePath(a.Namespace, func() error {
		link, err := a.link()
		if err != nil {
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

// Exists reports false once the attachment's device has gone.
func (a Attachment) Exists() bool {
	return !errors.Is(a.withLink(func(netlink.Link) error { return nil }), ErrNotAttached)
}

func openDriver() (int, error) {
	fd, err := unix.Open(tunPath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open %s: %w", tunPath, err)
	}
	return fd, nil
}

// CheckDriver reports whether this process may open the TUN driver, which CAP_NET_ADMIN does not settle. It makes no device.
func CheckDriver() error {
	fd, err := openDriver()
	if err != nil {
		return fmt.Errorf("%w; this user must be able to read and write that device", err)
	}
	return unix.Close(fd)
}

// openTUN opens a device in the calling thread's namespace.
func openTUN(name string, flags uint16) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return -1, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | flags)
	fd, err := openDriver()
	if err != nil {
		return -1, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return -1, err
	}
	return fd, nil
}

// CreateDevice makes a persistent device, so that the task keeps its address, and so its sockets, while no
// agent has the device open. The caller must close the result.
func (a *Attachment) CreateDevice() (device *os.File, err error) {
	err = InsidePath(a.Namespace, func() error {
		fd, err := openTUN(a.Device, unix.IFF_TUN_EXCL)
		if errors.Is(err, unix.EBUSY) {
			return fs.ErrExist
		} else if err != nil {
			return err
		}
		if err = a.configure(); err == nil {
			err = unix.IoctlSetInt(fd, unix.TUNSETPERSIST, 1)
		}
		if err != nil {
			return errors.Join(err, unix.Close(fd))
		}
		device = os.NewFile(uintptr(fd), "tun")
		return nil
	})
	return device, err
}

func (a *Attachment) configure() error {
	link, err := netlink.LinkByName(a.Device)
	if err != nil {
		return err
	}
	return errors.Join(
		setAttributes(link, a.Token, MTU, MaxSegments),
		netlink.LinkSetUp(link),
		addLocalAddress(link, netip.PrefixFrom(a.ID.Addr(), addr.Prefix().Bits())),
		a.routeNew(link),
		a.identify(link),
		a.fitContainer(link),
	)
}

// fitContainer makes the address work in a namespace that a runtime has made.
func (a Attachment) fitContainer(link netlink.Link) error {
	if a.Network == "" {
		return nil
	}
	repeatSYNs()
	// The container reaches its own address through the loopback device.
	if err := netlink.LinkSetUp(loopback()); err != nil {
		return err
	}
	if off, err := lacksIPv6("lo"); err != nil {
		return err
	} else if off {
		if err := turnIPv6On("lo"); err != nil {
			return err
		}
	}
	return checkAlone(link)
}

func loopback() netlink.Link { return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}} }

// checkAlone fails if another device has a task's address. Only one could have the route, and it would drop what
// was sent from the other's.
func checkAlone(link netlink.Link) error {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V6)
	for _, have := range addresses {
		ip, _ := netip.AddrFromSlice(have.IP)
		if have.LinkIndex != link.Attrs().Index && addr.Prefix().Contains(ip) {
			return fmt.Errorf("the namespace already has the task address %v, and can have only one", ip)
		}
	}
	return err
}

func ipv6Switch(device string) string { return "/proc/sys/net/ipv6/conf/" + device + "/disable_ipv6" }

func lacksIPv6(device string) (bool, error) {
	text, err := os.ReadFile(ipv6Switch(device))
	return string(text) != "0\n", err
}

func turnIPv6On(device string) error {
	if err := os.WriteFile(ipv6Switch(device), []byte("0"), 0); err != nil {
		return fmt.Errorf("turn IPv6 on: %w", err)
	}
	return nil
}

func addLocalAddress(link netlink.Link, p netip.Prefix) error {
	address := ipNet(p)
	if err := addAddress(link, &netlink.Addr{IPNet: address, Flags: unix.IFA_F_NODAD}); err != nil {
		return err
	}
	// Even without duplicate detection, the kernel drops the task's packets until it has made the address local. It
	// does that in the background, for one address of the whole machine at a time, so a route of our own stands in.
	return netlink.RouteAppend(&netlink.Route{
		LinkIndex: link.Attrs().Index, Dst: netlink.NewIPNet(address.IP), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL,
	})
}

// setAttributes takes one request, since each waits for a lock that the whole machine shares.
func setAttributes(link netlink.Link, alias string, mtu, segments uint32) error {
	request, message := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK), nl.NewIfInfomsg(unix.AF_UNSPEC)
	message.Index = int32(link.Attrs().Index)
	request.AddData(message)
	request.AddData(nl.NewRtAttr(unix.IFLA_IFALIAS, []byte(alias)))
	request.AddData(nl.NewRtAttr(unix.IFLA_MTU, nl.Uint32Attr(mtu)))
	request.AddData(nl.NewRtAttr(unix.IFLA_TXQLEN, nl.Uint32Attr(queueLength)))
	request.AddData(nl.NewRtAttr(unix.IFLA_GSO_MAX_SEGS, nl.Uint32Attr(segments)))
	families := nl.NewRtAttr(unix.IFLA_AF_SPEC, nil) // a link-local address could reach nobody
	families.AddRtAttr(unix.AF_INET6, nil).AddRtAttr(unix.IFLA_INET6_ADDR_GEN_MODE, nl.Uint8Attr(nl.IN6_ADDR_GEN_MODE_NONE))
	request.AddData(families)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// addAddress overrides a namespace that has IPv6 off for new devices, as runtimes on IPv4 networks leave it. It looks
// at that setting only then, for the reason given at setSysctl.
func addAddress(link netlink.Link, address *netlink.Addr) error {
	if err := netlink.AddrAdd(link, address); !errors.Is(err, unix.EACCES) {
		return err
	}
	if err := turnIPv6On(link.Attrs().Name); err != nil {
		return err
	}
	return netlink.AddrAdd(link, address)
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

// Stretch makes the device's queue eight times as long, or as long as usual.
func (a Attachment) Stretch(long bool) error {
	length := queueLength
	if long {
		length = math.MaxInt16 // the most that the default queueing discipline allows
	}
	return a.withLink(func(link netlink.Link) error { return netlink.LinkSetTxQLen(link, length) })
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
		if off, err := lacksIPv6("lo"); err != nil {
			return err
		} else if off {
			return errors.New("the loopback device has IPv6 off, so the container cannot reach its own address")
		}
		return cmp.Or(a.checkAddress(link), checkAlone(link))
	})
}

// OpenDevice returns a descriptor of the device, or ErrBusy, or ErrNotAttached.
func (a Attachment) OpenDevice() (fd int, err error) { return a.openDevice(0, 0, nil) }

// groupOf returns the group of the devices that a cluster's agents have opened. Every cluster has the same addresses.
func groupOf(cluster string) uint32 { return crc32.ChecksumIEEE([]byte(cluster))>>1 | 1 }

// epochName is a further name of a device, which tells an agent without its record which copy of which task has used it.
// Its addresses cannot, since a task may add any.
func epochName(id addr.ID) string { return fmt.Sprintf("perch-%x-epoch-%%d", uint64(id)) }

// epochOf returns the epoch of a task's last copy that has used a device, or zero if none is known to have.
func epochOf(link netlink.Link, id addr.ID) (last uint32) {
	for _, name := range link.Attrs().AltNames {
		var epoch uint32
		if _, err := fmt.Sscanf(name, epochName(id), &epoch); err == nil {
			last = max(last, epoch)
		}
	}
	return last
}

// DropEpoch undoes what openDevice did for a copy that never ran, so that nobody takes the namespace for that copy.
func (a Attachment) DropEpoch() error {
	err := a.withLink(func(link netlink.Link) error {
		if epoch := epochOf(link, a.ID); epoch != 0 {
			return netlink.LinkDelAltName(link, fmt.Sprintf(epochName(a.ID), epoch))
		}
		return nil
	})
	if errors.Is(err, ErrNotAttached) {
		return nil
	}
	return err
}

// openDevice gives the device a group and an epoch too, unless they are zero. offered is the device as its maker still has it, or nil.
func (a *Attachment) openDevice(group, epoch uint32, offered *os.File) (fd int, err error) {
	err = a.withLink(func(link netlink.Link) (err error) {
		if err := a.identify(link); err != nil {
			return err
		}
		name := link.Attrs().Name
		if group != 0 && link.Attrs().Group != group {
			if err := netlink.LinkSetGroup(link, int(group)); err != nil {
				return err
			}
		}
		if epochOf(link, a.ID) < epoch && !a.Machine {
			// Linux has had such names since 5.5.
			if err := netlink.LinkAddAltName(link, fmt.Sprintf(epochName(a.ID), epoch)); err != nil && !errors.Is(err, unix.EOPNOTSUPP) && !errors.Is(err, unix.EEXIST) {
				return err
			}
		}
		// A task that takes its link down and up would lose its address. Only that needs the setting.
		_ = setSysctl("ipv6/conf/"+name+"/keep_addr_on_down", "1")
		if offered != nil {
			fd, err = Duplicate(offered)
			return err
		}
		if err := a.routeIfBare(link); err != nil {
			return err
		}
		if fd, err = openTUN(name, 0); errors.Is(err, unix.EBUSY) {
			return ErrBusy
		} else if err == nil {
			// Asking about the link makes the kernel act on its new carrier now, before a packet is lost.
			_, _ = netlink.LinkByName(name)
		}
		return err
	})
	return fd, err
}

// Duplicate returns a second descriptor of a file. Unlike File.Fd, it leaves the file's mode alone.
func Duplicate(f *os.File) (fd int, err error) {
	raw, err := f.SyscallConn()
	if err != nil {
		return -1, err
	}
	var failed error
	err = raw.Control(func(old uintptr) { fd, failed = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, failed)
}

// RemoveDevice returns once the device has left its namespace. The kernel's call goes on until nothing refers to the
// device, as a socket does if a mover gave it its peer's FIN through a raw socket.
func (a Attachment) RemoveDevice() error {
	if a.Machine {
		defer func() {
			if !a.Exists() {
				unguardSource(a.ID)
			}
		}()
	}
	removed := make(chan error, 1)
	go func() { removed <- a.withLink(netlink.LinkDel) }()
	for {
		select {
		case err := <-removed:
			if errors.Is(err, ErrNotAttached) || errors.Is(err, unix.ENODEV) {
				return nil
			}
			return err
		case <-time.After(200 * time.Millisecond):
			if !a.Exists() {
				// This process cannot exit until then, so closed sockets, which reach nobody now, should give up soon.
				if !a.Machine {
					_ = InsidePath(a.Namespace, hurryOrphans)
				}
				return nil
			}
		}
	}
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
	if !a.Exists() {
		return nil
	}
	for u := range updates {
		if u.Header.Type == unix.RTM_DELLINK && int(u.Index) == index {
			return nil
		}
	}
	return errors.Join(errors.New("stopped watching the device"), ctx.Err())
}
