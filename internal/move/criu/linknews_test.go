package criu

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// attachAgent opens the task's device as an agent does, which gives that its carrier.
func attachAgent() *os.File {
	tun, request := must(os.OpenFile("/dev/net/tun", os.O_RDWR, 0)), must(unix.NewIfreq("perch0"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(int(tun.Fd()), unix.TUNSETIFF, request))
	return tun
}

func TestUnreadNewsOfTheCarrierBecomeOneMessage(t *testing.T) {
	inTask(t, "perch0", func() {
		fd := must(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE))
		subscriber := os.NewFile(uintptr(fd), "subscriber")
		defer subscriber.Close()
		must(0, unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK}))
		tree := Tree{Root: holder(t, subscriber), brake: new(brake)}
		agent := attachAgent()
		defer agent.Close()
		await(fd, unix.POLLIN)
		for range 2 { // The second takes what the first has put back.
			news, putBack, err := takeLinkNews(tree)
			if left := must(poll(fd, unix.POLLIN)); err != nil || len(news) != 1 || news[0].Device != "perch0" || left != 0 {
				t.Errorf("it took %v, and left the events %#x: %v", news, left, err)
			}
			must(0, putBack())
		}
		// The next mover goes by the notes, of which there are now three.
		_, _, err := takeLinkNews(tree)
		must(0, err)
		for _, news := range tree.brake.noted(tree.Root).LinkNews {
			must(0, borrow(tree.Root, news.FD, news.putBackIfTaken))
		}
		buffer := make([]byte, 8<<10)
		n, from, err := unix.Recvfrom(fd, buffer, unix.MSG_DONTWAIT)
		must(0, err)
		message := must(syscall.ParseNetlinkMessage(buffer[:n]))[0]
		link := (*unix.IfInfomsg)(unsafe.Pointer(&message.Data[0]))
		if message.Header.Type != unix.RTM_NEWLINK || from.(*unix.SockaddrNetlink).Pid != 0 || link.Flags&unix.IFF_LOWER_UP == 0 {
			t.Errorf("the program reads %+v with %+v", message.Header, link)
		}
		if must(poll(fd, unix.POLLIN)) != 0 {
			t.Error("it has a second message")
		}

		shell(t, "ip link set lo alias other; ip link set lo promisc on")
		_, putBack, err := takeLinkNews(tree)
		must(0, putBack())
		if left := must(poll(fd, unix.POLLIN)); !errors.Is(err, errUnreadNetlink) || left == 0 {
			t.Errorf("with news of another kind, it left the events %#x: %v", left, err)
		}
	})
}
