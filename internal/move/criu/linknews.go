package criu

import (
	"encoding/binary"
	"errors"
	"os"
	"unsafe"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A task's device loses its carrier while its agent restarts, and Linux tells every socket that hears of links. CRIU refuses
// a netlink socket with unread messages, and nothing can put one back in the kernel's name. But each of these gives only the
// device's whole state. So they are taken out for the dump, and the socket then asks the kernel for the present one.

// linkNews stands for a socket's unread messages about the carrier of one device.
type linkNews struct {
	Process, FD int
	Device      string
}

// putBackIfTaken is for a mover that takes over, and cannot know how far the last one came.
func (n linkNews) putBackIfTaken(fd int) error {
	if events, err := poll(fd, unix.POLLIN); err != nil || events != 0 {
		return err
	}
	return askForLink(fd, n.Device)
}

// takeLinkNews is for a tree that cannot run. Whatever its error, putBack must follow the dump.
func takeLinkNews(tree Tree) (all []linkNews, putBack func() error, err error) {
	devices := map[int]string{} // by copies of the descriptors, whose numbers a program may reuse if its dump fails
	putBack = func() (err error) {
		for fd, device := range devices {
			err = errors.Join(err, askForLink(fd, device), unix.Close(fd))
		}
		return err
	}
	waiting, err := listNetlink(tree, func(s netlinkSocket) bool { return s.protocol == unix.NETLINK_ROUTE && s.subscribes && s.unread })
	if err != nil || len(waiting) == 0 {
		return nil, putBack, err
	}
	err = eachDescriptor(tree, func(d descriptor) error {
		if !waiting[d.name] {
			return nil
		}
		delete(waiting, d.name)
		return d.borrow(func(fd int) error {
			device, err := peekLinkNews(fd)
			if err != nil || device == "" {
				return errors.Join(err, errUnreadNetlink)
			}
			news := linkNews{d.process.ownID, d.number, device}
			if err := tree.brake.note(brakeNote{PID: d.pid, LinkNews: []linkNews{news}}); err != nil {
				return err
			}
			kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
			if err != nil {
				return os.NewSyscallError("fcntl", err)
			}
			devices[kept] = device
			all = append(all, news)
			return dropLinkNews(fd, device)
		})
	})
	return all, putBack, err
}

var errUnreadNetlink = errors.New("a netlink socket has unread messages, which cannot be carried")

// dropLinkNews takes a socket's messages about a device, and fails if another follows.
func dropLinkNews(fd int, device string) error {
	for next := device; next == device; {
		if _, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_DONTWAIT); err != nil {
			return os.NewSyscallError("recvfrom", err)
		}
		var err error
		if next, err = peekLinkNews(fd); errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errUnreadNetlink
}

// peekLinkNews returns a name if a socket's next message only gives the state of a TUN device, as after a change of its carrier.
func peekLinkNews(fd int) (device string, _ error) {
	// A read would take the error by which the program learns that it has missed messages.
	if events, err := poll(fd, unix.POLLIN); err != nil || events&unix.POLLERR != 0 {
		return "", err
	}
	message := make([]byte, 8<<10)
	n, from, err := unix.Recvfrom(fd, message, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil {
		return "", os.NewSyscallError("recvfrom", err)
	}
	const attributesAt = unix.SizeofNlMsghdr + unix.SizeofIfInfomsg
	if sender, ok := from.(*unix.SockaddrNetlink); !ok || sender.Pid != 0 || n < attributesAt {
		return "", nil
	}
	header := (*unix.NlMsghdr)(unsafe.Pointer(&message[0]))
	link := (*unix.IfInfomsg)(unsafe.Pointer(&message[unix.SizeofNlMsghdr]))
	isNews := header.Type == unix.RTM_NEWLINK && header.Seq == 0 && header.Flags == 0 && int(header.Len) == n
	if !isNews || link.Family != unix.AF_UNSPEC || link.Type != unix.ARPHRD_NONE || link.Change != 0 {
		return "", nil
	}
	attributes, err := nl.ParseRouteAttrAsMap(message[attributesAt:n])
	return unix.ByteSliceToString(attributes[unix.IFLA_IFNAME].Value), err
}

// askForLink has the kernel give a socket one message with a device's state.
func askForLink(fd int, device string) error {
	name := nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(device)).Serialize()
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + unix.SizeofIfInfomsg + len(name)), Type: unix.RTM_GETLINK, Flags: unix.NLM_F_REQUEST}
	request, err := binary.Append(nil, binary.NativeEndian, struct {
		unix.NlMsghdr
		unix.IfInfomsg
	}{NlMsghdr: header})
	if err != nil {
		return err
	}
	return os.NewSyscallError("sendto", unix.Sendto(fd, append(request, name...), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}))
}

// giveLinkNews follows dropNetworkNews.
func giveLinkNews(tree Tree, all []linkNews) error {
	if len(all) == 0 {
		return nil
	}
	ids, err := tree.ids(false)
	if err != nil {
		return err
	}
	for _, n := range all {
		if err := borrow(ids[n.Process], n.FD, func(fd int) error { return askForLink(fd, n.Device) }); err != nil {
			return err
		}
	}
	return nil
}
