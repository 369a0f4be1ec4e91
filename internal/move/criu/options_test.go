package criu

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// ownNetwork gives the test's thread a namespace with the kernel's own defaults, for good.
func ownNetwork(t *testing.T) {
	needRoot(t)
	runtime.LockOSThread()
	must(0, unix.Unshare(unix.CLONE_NEWNET))
	shell(t, "ip link set lo up")
}

func loopbackOf(family int) unix.Sockaddr {
	if family == unix.AF_INET {
		return &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}
	}
	return &unix.SockaddrInet6{Addr: [16]byte(net.IPv6loopback)}
}

// bindToAPort chooses it first, as CRIU does, so that the socket keeps it when it stops listening.
func bindToAPort(fd, family int) error {
	finder := must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	must(0, unix.Bind(finder, loopbackOf(family)))
	free := must(unix.Getsockname(finder))
	must(0, unix.Close(finder))
	return unix.Bind(fd, free)
}

// carryOptions takes a restore's steps from one of this process's sockets to another.
func carryOptions(from, to int) (found descriptors, err error) {
	if err := found.addOptions(from, 1, to); err != nil {
		return found, err
	}
	pids := map[int]int{1: os.Getpid()}
	if err := found.completeListeners(pids); err != nil {
		return found, err
	}
	if err := found.completeSockets(pids); err != nil {
		return found, err
	}
	return found, found.lockFilters(pids)
}

// Each option is set on a new socket, which then enters a state. Another in that state must take all that it has.
func TestEveryOptionCanBeGivenInEveryState(t *testing.T) {
	ownNetwork(t)
	options := slices.Concat(omittedOptions, unconnected, connectionless)
	for _, family := range []int{unix.AF_INET, unix.AF_INET6} {
		server := must(unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		t.Cleanup(func() { _ = unix.Close(server) })
		must(0, errors.Join(unix.Bind(server, loopbackOf(family)), unix.Listen(server, 4096)))
		connect := func(fd int) error { return unix.Connect(fd, must(unix.Getsockname(server))) }
		nothing := func(int) error { return nil }
		for _, state := range []struct {
			name           string
			kind, protocol int
			enter          func(fd int) error
		}{
			{"new TCP", unix.SOCK_STREAM, unix.IPPROTO_TCP, nothing},
			{"listening", unix.SOCK_STREAM, unix.IPPROTO_TCP, func(fd int) error { return errors.Join(bindToAPort(fd, family), unix.Listen(fd, 5)) }},
			{"connected TCP", unix.SOCK_STREAM, unix.IPPROTO_TCP, connect},
			{"new UDP", unix.SOCK_DGRAM, unix.IPPROTO_UDP, nothing},
			{"connected UDP", unix.SOCK_DGRAM, unix.IPPROTO_UDP, connect},
			{"raw TCP", unix.SOCK_RAW, unix.IPPROTO_TCP, nothing},
		} {
			for _, o := range options {
				for _, value := range []int{-1, 0, 1, 2, 100, 9000} {
					o.Value, o.Wide[0] = value, uint64(value*min(o.Size, 1))
					from, to := must(unix.Socket(family, state.kind, state.protocol)), must(unix.Socket(family, state.kind, state.protocol))
					timeout := unix.Timeval{Usec: 1000} // Some values keep a handshake from ending.
					must(0, unix.SetsockoptTimeval(from, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &timeout))
					if o.set(from) == nil && state.enter(from) == nil {
						must(0, state.enter(to))
						err := new(descriptors).rehearseOptions(from, family, state.protocol)
						if err == nil {
							_, err = carryOptions(from, to)
						}
						if want, _, _ := o.read(from); err == nil && state.name != "connected TCP" && want.Value != hidesEmpty {
							err = want.checkIfKnown(from, to)
						}
						if err != nil {
							t.Errorf("family %d, %s, with %v at %d: %v", family, state.name, o, value, err)
						}
					}
					must(0, errors.Join(unix.Close(from), unix.Close(to)))
				}
			}
		}
	}
}

// checkIfKnown compares two sockets in an option, unless their kind has no use for it.
func (o option) checkIfKnown(from, to int) error {
	isTCP := must(speaksTCP(from))
	unused := isTCP && slices.ContainsFunc(connectionless, func(c option) bool { return c.is(o.Level, o.Name) })
	if unused || o.check(from) != nil {
		return nil
	}
	return o.check(to)
}

func TestListenersThatShareAPortListenAgainWithFastOpen(t *testing.T) {
	ownNetwork(t)
	var s descriptors
	var at unix.Sockaddr
	for i := range 3 {
		fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		t.Cleanup(func() { _ = unix.Close(fd) })
		must(0, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
		if i == 0 {
			must(0, bindToAPort(fd, unix.AF_INET))
			at = must(unix.Getsockname(fd))
		} else {
			must(0, unix.Bind(fd, at))
		}
		must(0, unix.Listen(fd, 10+i))
		s.Options = append(s.Options, option{FD: fd, Level: unix.IPPROTO_TCP, Name: unix.TCP_FASTOPEN_CONNECT, Value: 1})
	}
	must(0, s.completeListeners(map[int]int{0: os.Getpid()}))
	for i, o := range s.Options {
		info := must(unix.GetsockoptTCPInfo(o.FD, unix.IPPROTO_TCP, unix.TCP_INFO))
		got := fmt.Sprint(info.State, info.Sacked, sockets.AddressOf(must(unix.Getsockname(o.FD))), must(unix.GetsockoptInt(o.FD, unix.SOL_SOCKET, unix.SO_REUSEADDR)), o.check(o.FD))
		if want := fmt.Sprint(unix.BPF_TCP_LISTEN, 10+i, sockets.AddressOf(at), 0, nil); got != want {
			t.Errorf("listener %d has %s, want %s", i, got, want)
		}
	}
}

func TestAnOptionThatCannotBeSetAgainIsFoundBeforeTheFreeze(t *testing.T) {
	ownNetwork(t)
	fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { _ = unix.Close(fd) })
	must(0, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT, 1))
	must(0, new(descriptors).checkSocket(fd))
	must(0, os.WriteFile("/proc/sys/net/ipv4/tcp_fastopen", []byte("0"), 0))
	if err := new(descriptors).checkSocket(fd); err == nil || !strings.Contains(err.Error(), "option 30") {
		t.Errorf("the check gave %v", err)
	}
}

// Linux 6.12 shows that option as changed on every Unix socket.
func TestAnOlderKernelsUnixSocketIsGivenItsOptions(t *testing.T) {
	fd := socket(unix.AF_UNIX, unix.SOCK_STREAM)
	defer func() { _ = unix.Close(fd) }()
	if err := giveOptions(fd, []option{{Level: unix.SOL_SOCKET, Name: unix.SO_TXREHASH}}); err != nil {
		t.Error(err)
	}
}
