package criu

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/datagrams"
)

// This file gives sockets their options, reads those back, and tries the same before the freeze.

func (o option) is(level, name int) bool { return o.Level == level && o.Name == name }

func (o option) String() string { return fmt.Sprintf("option %d of level %d", o.Name, o.Level) }

// precedesListen reports whether Linux takes an option only from a socket that neither listens nor is connected.
func (o option) precedesListen() bool { return o.is(unix.IPPROTO_TCP, unix.TCP_FASTOPEN_CONNECT) }

func (o option) locksFilter() bool { return o.is(unix.SOL_SOCKET, unix.SO_LOCK_FILTER) }

// readsBackAltered are options that Linux rounds to its own ticks, or goes on changing by itself.
var readsBackAltered = [][2]int{
	{unix.SOL_SOCKET, unix.SO_RCVTIMEO}, {unix.SOL_SOCKET, unix.SO_SNDTIMEO}, {unix.SOL_SOCKET, unix.SO_INCOMING_CPU},
	{unix.IPPROTO_TCP, tcpRTOMaxMS}, {unix.IPPROTO_TCP, tcpRTOMinUS}, {unix.IPPROTO_TCP, tcpDelackMaxUS},
	{unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP},
}

// withoutECN leaves out the two bits of a traffic class that TCP uses to signal congestion.
func (o option) withoutECN() option {
	if o.is(unix.IPPROTO_IP, unix.IP_TOS) || o.is(unix.IPPROTO_IPV6, unix.IPV6_TCLASS) {
		o.Value &^= 3
	}
	return o
}

func (o option) set(fd int) error {
	if o.Size != 0 {
		o.Text = string(o.wideBytes())
	}
	if o.Text != "" {
		return unix.SetsockoptString(fd, o.Level, o.Name, o.Text)
	}
	return unix.SetsockoptInt(fd, o.Level, o.Name, o.Value)
}

// check fails unless a socket has the option's value.
func (o option) check(fd int) (err error) {
	found := o
	switch {
	case o.Text != "":
		found.Text, err = unix.GetsockoptString(fd, o.Level, o.Name)
	case o.Size != 0:
		found, _, err = o.read(fd)
	default:
		found.Value, err = unix.GetsockoptInt(fd, o.Level, o.Name)
		found.Value = int(int32(found.Value))
	}
	if err == nil && found.withoutECN() != o.withoutECN() {
		return errors.New("it reads back with another value")
	}
	return err
}

// isUselessFor is true of SO_TXREHASH on any socket but TCP's. Linux 6.12 shows it on all, and newer kernels refuse it there.
func (o option) isUselessFor(fd int) bool {
	return o.is(unix.SOL_SOCKET, unix.SO_TXREHASH) && errors.Is(o.check(fd), unix.EOPNOTSUPP)
}

// giveOptions sets some options of one socket, and reads them back. Linux shows some values that it does not take, such
// as defaults from a sysctl, so a refusal does not count if the socket has the value already.
func giveOptions(fd int, all []option) error {
	all = slices.DeleteFunc(slices.Clone(all), func(o option) bool { return o.isUselessFor(fd) })
	// SO_TIMESTAMP_NEW would undo SO_TIMESTAMPNS_NEW.
	slices.SortStableFunc(all, func(a, b option) int { return a.Name - b.Name })
	for _, o := range all {
		if err := o.set(fd); err != nil && o.check(fd) != nil {
			return fmt.Errorf("set a socket's %v: %w", o, err)
		}
	}
	for _, o := range all {
		// A connection shows the size of its segments in place of the size that was chosen.
		if slices.Contains(readsBackAltered, [2]int{o.Level, o.Name}) || o.is(unix.IPPROTO_TCP, unix.TCP_MAXSEG) && isConnected(fd) {
			continue
		}
		if err := o.check(fd); err != nil {
			return fmt.Errorf("set a socket's %v: %w", o, err)
		}
	}
	return nil
}

// completeListeners gives a restored tree's listeners the options that precede listen, which CRIU has already called.
// No packet reaches them yet, so each can stop and listen again. It must come before the connections that CRIU was not
// shown, and before other options: until then, all sockets of a port let another share it.
func (s descriptors) completeListeners(pids map[int]int) error {
	var restarts []func() error
	for _, o := range s.Options {
		if !o.precedesListen() {
			continue
		}
		err := borrow(pids[o.Process], o.FD, func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err != nil || info.State != unix.BPF_TCP_LISTEN {
				return err
			}
			backlog := int(info.Sacked) // That is its meaning for a listener.
			restarts = append(restarts, func() error {
				return borrow(pids[o.Process], o.FD, func(fd int) error { return listenAgain(fd, backlog, o) })
			})
			return unix.Shutdown(fd, unix.SHUT_RD)
		})
		if err != nil {
			return fmt.Errorf("stop a listener to set its %v: %w", o, err)
		}
	}
	// All have stopped before any starts, so those that share a port keep their order.
	for _, restart := range restarts {
		if err := restart(); err != nil {
			return fmt.Errorf("start a listener again: %w", err)
		}
	}
	return nil
}

// listenAgain sets an option of a socket that has stopped listening, and has it listen beside its port's connections.
func listenAgain(fd, backlog int, first option) error {
	var sharing, own []option
	for _, name := range []int{unix.SO_REUSEADDR, unix.SO_REUSEPORT} {
		shared := option{Level: unix.SOL_SOCKET, Name: name, Value: 1}
		found, _, err := shared.read(fd)
		if err != nil {
			return err
		}
		sharing, own = append(sharing, shared), append(own, found)
	}
	if err := giveOptions(fd, append(sharing, first)); err != nil {
		return err
	}
	if err := unix.Listen(fd, backlog); err != nil {
		return os.NewSyscallError("listen", err)
	}
	return giveOptions(fd, own)
}

// completeSockets gives a restored tree's sockets their owners, their options and their unread datagrams.
func (s descriptors) completeSockets(pids map[int]int) error {
	if err := s.completeOwners(pids); err != nil {
		return fmt.Errorf("restore the owner of a socket or a pipe: %w", err)
	}
	var lone loneEnds
	if len(s.Loopback) > 0 {
		var err error
		if lone, err = settleLoneEnds(); err != nil {
			return fmt.Errorf("restore a closed connection over loopback: %w", err)
		}
	}
	type place struct{ process, fd int }
	bySocket := map[place][]option{}
	for _, o := range s.Options {
		at := place{o.Process, o.FD}
		if !o.locksFilter() {
			bySocket[at] = append(bySocket[at], o)
		}
	}
	for at, options := range bySocket { // Every connection has some.
		err := borrow(pids[at.process], at.fd, func(fd int) error {
			if err := lone.openWindow(fd); err != nil {
				return fmt.Errorf("restore a closed connection over loopback: %w", err)
			}
			return giveOptions(fd, options)
		})
		if err != nil {
			return err
		}
	}
	if err := s.bindSharing(pids); err != nil {
		return err
	}
	for _, q := range s.Queues {
		if err := borrow(pids[q.Process], q.FD, func(fd int) error { return datagrams.Refill(fd, q.Datagrams) }); err != nil {
			return fmt.Errorf("restore a socket's unread datagrams: %w", err)
		}
	}
	return s.completePorts(pids)
}

// lockFilters follows steerSharing, since a socket with SO_LOCK_FILTER takes no program that steers its port.
func (s descriptors) lockFilters(pids map[int]int) error {
	for _, o := range s.Options {
		if !o.locksFilter() {
			continue
		}
		if err := borrow(pids[o.Process], o.FD, func(fd int) error { return giveOptions(fd, []option{o}) }); err != nil {
			return err
		}
	}
	return nil
}

// rehearseOptions fails if a running task's socket has an option that a restore could not give back. It tries them on a new
// socket beside it. Connections are spared that, since there may be very many, and they take all that they are given.
func (s *descriptors) rehearseOptions(fd, family, protocol int) error {
	if family != unix.AF_INET && family != unix.AF_INET6 || protocol != unix.IPPROTO_TCP && protocol != unix.IPPROTO_UDP {
		return nil
	}
	if isConnected(fd) {
		return nil
	}
	kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err != nil {
		return os.NewSyscallError("getsockopt", err)
	}
	found := descriptors{listed: true}
	if err := found.addOptions(fd, 0, 0); err != nil {
		return err
	}
	trial := fmt.Sprintf("%d %d %d %#v", family, kind, protocol, found.Options)
	if len(found.Options) == 0 || s.rehearsed[trial] {
		return nil
	}
	if s.rehearsed == nil {
		s.rehearsed = map[string]bool{}
	}
	s.rehearsed[trial] = true
	return besideSocket(fd, func() error {
		blank, err := unix.Socket(family, kind|unix.SOCK_CLOEXEC, protocol)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		defer func() { _ = unix.Close(blank) }()
		if err := giveOptions(blank, found.Options); err != nil {
			return fmt.Errorf("a restore could not %w", err)
		}
		return nil
	})
}
