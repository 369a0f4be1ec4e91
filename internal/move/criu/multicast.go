package criu

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A membership names its interface, whose number differs between hosts.
type membership struct {
	Group     netip.Addr
	Interface string
}

var errSourceFilter = errors.New("a socket filters a multicast group's sources, which cannot be carried")

func readGroups(s subject) (all []membership, err error) {
	if !s.isSocket() {
		return nil, nil
	}
	groups, err := s.file().Groups()
	if err != nil || groups == nil {
		return nil, err
	}
	err = s.borrow(func(fd int) error {
		for _, g := range groups {
			name, err := interfaceName(fd, g.Interface)
			switch {
			case errors.Is(err, unix.ENODEV): // so it hears nothing already
			case err != nil:
				return err
			case g.Filtered:
				return errSourceFilter
			default:
				all = append(all, membership{g.Address, name})
			}
		}
		return nil
	})
	return all, err
}

func joinGroups(s subject, all []membership) error {
	return s.borrow(func(fd int) error {
		for _, m := range slices.Backward(all) {
			index, err := interfaceIndex(fd, m.Interface)
			if err == nil && m.Group.Is4() {
				err = unix.SetsockoptIPMreqn(fd, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: m.Group.As4(), Ifindex: int32(index)})
			} else if err == nil {
				err = unix.SetsockoptIPv6Mreq(fd, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, &unix.IPv6Mreq{Multiaddr: m.Group.As16(), Interface: index})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// chosenInterface is the trait of an option that has the index of one.
func chosenInterface(what string, get func(s subject, fd int) (int, error), set func(fd int, index uint32) error) trait {
	return newTrait(what, func(s subject) (name string, err error) {
		if !s.isSocket() {
			return "", nil
		}
		err = s.borrow(func(fd int) error {
			if kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); err != nil || kind == unix.SOCK_STREAM { // whose value is the kernel's own
				return err
			}
			index, err := get(s, fd)
			if index != 0 {
				name, err = interfaceName(fd, index)
			}
			return err
		})
		return name, err
	}, func(s subject, name string) error {
		return s.borrow(func(fd int) error {
			index, err := interfaceIndex(fd, name)
			if err != nil {
				return err
			}
			return set(fd, index)
		})
	})
}

// interfaceOption is chosenInterface for an option that is just the index. order turns it to the option's byte order, and back.
func interfaceOption(what string, level, name int, order func(uint32) uint32) trait {
	return chosenInterface(what, func(_ subject, fd int) (int, error) {
		index, _, err := changed(fd, level, name, 0)
		return int(order(uint32(index))), err
	}, func(fd int, index uint32) error { return unix.SetsockoptInt(fd, level, name, int(order(index))) })
}

func hostOrder(n uint32) uint32 { return n }

func networkOrder(n uint32) uint32 {
	return binary.NativeEndian.Uint32(binary.BigEndian.AppendUint32(nil, n))
}

func readMulticastIndex(s subject, _ int) (int, error) { return s.file().MulticastInterface() }

func setMulticastIndex(fd int, index uint32) error {
	address, err := unix.GetsockoptInet4Addr(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_IF)
	if err != nil {
		return err
	}
	return unix.SetsockoptIPMreqn(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_IF, &unix.IPMreqn{Address: address, Ifindex: int32(index)})
}

// interfaceName and interfaceIndex go by a socket's namespace, and not by the caller's.
func interfaceName(socket, index int) (string, error) {
	var request unix.Ifreq
	request.SetUint32(uint32(index))
	err := unix.IoctlIfreq(socket, unix.SIOCGIFNAME, &request)
	return request.Name(), os.NewSyscallError("ioctl", err)
}

func interfaceIndex(socket int, name string) (uint32, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	err = unix.IoctlIfreq(socket, unix.SIOCGIFINDEX, request)
	return request.Uint32(), os.NewSyscallError("ioctl", err)
}
