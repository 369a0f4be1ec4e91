package tcprepair

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestARestoredConnectionSharesItsPortAgain(t *testing.T) {
	setRange := func(ports string) { must(0, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte(ports), 0)) }
	connect := func(port int) (int, error) {
		fd := must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		t.Cleanup(func() { _ = unix.Close(fd) })
		return fd, unix.Connect(fd, &unix.SockaddrInet6{Addr: [16]byte{15: 1}, Port: port})
	}
	listen := func(port int) {
		fd := must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		t.Cleanup(func() { _ = unix.Close(fd) })
		must(0, errors.Join(unix.Bind(fd, &unix.SockaddrInet6{Port: port}), unix.Listen(fd, 8)))
	}
	inNamespace(t, func() {
		setRange("40000 40000")
		for port := 7; port <= 9; port++ {
			listen(port)
		}
		original := must(connect(7))
		state := must(Dump(original))
		must(0, Drop(must(unix.Dup(original))))
		must(0, unix.Dup3(must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)), original, unix.O_CLOEXEC))
		restore := func(b Blank, when string) {
			b.SharesPort = true
			must(0, state.RestoreInto(b))
			if got := must(Dump(b.FD)); got.Local != state.Local || got.Remote != state.Remote || got.SendSeq != state.SendSeq || got.ReceiveSeq != state.ReceiveSeq {
				t.Errorf("%s, the connection is %+v, and not %+v", when, got, state)
			}
		}
		restore(must(BlankOf(original)), "at first")
		if _, err := connect(8); err != nil {
			t.Errorf("a second peer cannot have the port: %v", err)
		}
		restore(must(Vacate(original)), "once renewed")
		if _, err := connect(9); err != nil {
			t.Errorf("a third peer cannot have the port: %v", err)
		}
		setRange("50000 50000")
		restore(must(Vacate(original)), "when the port is no longer ephemeral")
		restore(must(Vacate(original)), "when it has been bound")
	})
}

func TestAnAcceptedConnectionBindsItsListenersPort(t *testing.T) {
	inNamespace(t, func() {
		listener := must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		defer closeSocket(listener)
		must(0, errors.Join(unix.Bind(listener, &unix.SockaddrInet6{Addr: [16]byte{15: 1}}), unix.Listen(listener, 1)))
		client := must(unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		defer closeSocket(client)
		must(0, unix.Connect(client, must(unix.Getsockname(listener))))
		accepted, _, err := unix.Accept(listener)
		state := must(Dump(must(accepted, err)))
		must(0, Drop(accepted))
		b := must(NewBlank())
		b.SharesPort = true
		must(0, state.RestoreInto(b))
		defer closeSocket(b.FD)
		if got := must(Dump(b.FD)); got.Local != state.Local {
			t.Errorf("its end is %v, and not %v", got.Local, state.Local)
		}
	})
}
