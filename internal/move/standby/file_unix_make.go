//go:build amd64

package standby

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

// The standby binds, listens, connects and accepts by itself, so that each end has the task's credentials as its peer's.
// Listeners are made first, and each connection then through its listener, or else as a pair.

// A unixIndex has the sockets that one table is to make, by their open files, and its listeners by their names.
type unixIndex struct{ byFile, listeners map[uint64]*unixSocket }

// indexUnixSockets gives each its index.
func indexUnixSockets(all []descriptor) {
	index := &unixIndex{map[uint64]*unixSocket{}, map[uint64]*unixSocket{}}
	for i := range all {
		u, isUnix := all[i].File.(*unixSocket)
		if !isUnix {
			continue
		}
		u.fd, u.all, index.byFile[u.File] = all[i].FD, index, u
		if u.Listening {
			index.listeners[u.Name.ID] = u
		}
	}
}

func (u *unixSocket) prepare(t *Standby, d *descriptor) error {
	if u.all == nil {
		indexUnixSockets(t.descriptors.table.coming)
	}
	u.peer = u.all.byFile[u.Peer]
	if u.Peer != 0 && u.peer == nil {
		return refuse("descriptor %d is a socket whose other end is made apart from it", d.FD)
	}
	switch {
	case u.Node != nil:
		return u.Node.open(t, d)
	case u.Listening:
		return t.openNow(d)
	case !u.isConnection():
		return nil
	}
	for _, name := range []unixName{u.Name, u.PeerName} {
		if listener := u.all.listeners[name.ID]; listener != nil && u.listener == nil {
			u.listener = listener
		} else if name.path() != "" {
			return refuse("descriptor %d is a connection with the name %s, which no listener of the task's has", d.FD, name.path())
		}
	}
	return nil
}

func (u *unixSocket) open(table *descriptorTable, _ *descriptor) int {
	if u.isConnection() {
		return u.openConnection(table)
	}
	s, fd := table.stub, table.create(unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0)
	u.setSendBuffer(s, fd)
	u.Node.enter(s)
	u.Name.call(s, unix.SYS_BIND, fd)
	if u.Listening {
		s.add(unix.SYS_LISTEN, uint64(fd), u.Backlog)
	}
	if u.HasHadClient && u.Name.ID != 0 {
		client := table.lowest(1)
		s.expect(client, unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0)
		u.Name.call(s, unix.SYS_CONNECT, client)
		s.add(unix.SYS_CLOSE, uint64(client))
	}
	return fd
}

// call adds a bind or a connect, unless there is no name.
func (n unixName) call(s *stub, number uint64, fd int) {
	if n.ID != 0 {
		size := min(len(n.Bytes), unix.SizeofSockaddrUnix) // The kernel ends even the longest path with a zero.
		s.add(number, uint64(fd), s.place(n.Bytes), uint64(size))
	}
}

// setSendBuffer must come before any data is sent, since a message is charged to its sender.
func (u *unixSocket) setSendBuffer(s *stub, fd int) {
	if u.SendBuffer != 0 {
		intOption(unix.SOL_SOCKET, unix.SO_SNDBUF, u.SendBuffer/2).add(s, fd) // The kernel doubles it.
	}
}

// openConnection makes both ends. If the source's other end has been closed, the copy's first sends what still waits.
func (u *unixSocket) openConnection(table *descriptorTable) int {
	s, own, other := table.stub, table.lowest(0), table.lowest(1)
	if u.listener == nil {
		s.add(unix.SYS_SOCKETPAIR, unix.AF_UNIX, u.Type, 0, s.placeWords(0))
		u.Name.call(s, unix.SYS_BIND, own)
		u.PeerName.call(s, unix.SYS_BIND, other)
	} else {
		client, server, clientName := own, other, u.Name
		if u.Name.ID == u.listener.Name.ID {
			own, other, clientName = server, client, u.PeerName
		}
		s.expect(client, unix.SYS_SOCKET, unix.AF_UNIX, u.Type, 0)
		clientName.call(s, unix.SYS_BIND, client)
		u.listener.Node.enter(s)
		u.listener.Name.call(s, unix.SYS_CONNECT, client)
		s.expect(server, unix.SYS_ACCEPT, uint64(u.listener.fd), 0, 0)
	}
	u.setSendBuffer(s, own)
	if u.peer != nil {
		u.peer.setSendBuffer(s, other)
		return table.keepPair(own, other, u.peer.fd)
	}
	if len(u.Unread) > 0 {
		intOption(unix.SOL_SOCKET, unix.SO_SNDBUF, math.MaxInt32).add(s, other) // The kernel gives the most that it may.
	}
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	for _, m := range u.Unread {
		s.expect(len(m.Data), unix.SYS_SENDTO, uint64(other), s.place(m.Data), uint64(len(m.Data)), flags)
	}
	u.Unread = nil
	if u.IsReset {
		s.add(unix.SYS_SENDTO, uint64(own), s.placeWords(0), 1, flags)
	}
	return table.keepPair(own, other, noTwin)
}

// fill sends at once, and leaves to the calls that follow every fill whatever would hinder or change a message.
func (u *unixSocket) fill(t *Standby, _ *descriptor) error {
	if err := u.Node.complete(t, u.fd); err != nil {
		return err
	}
	if u.peer != nil && !u.isConnection() {
		err := u.peer.withAddress(t, func(to unix.Sockaddr) error {
			return borrow(t.pidfd, u.fd, func(own int) error { return unix.Connect(own, to) })
		})
		if err != nil {
			return refuse("descriptor %d cannot be connected again: %v", u.fd, err)
		}
	}
	for _, m := range u.Unread {
		if err := u.deliver(t, m); err != nil {
			return refuse("descriptor %d does not take an unread message of %d bytes: %v", u.fd, len(m.Data), err)
		}
	}
	for _, o := range u.Options {
		o.add(t.stub, u.fd)
	}
	if hasEnded := u.HasPeer && u.Peer == 0 && u.Type != unix.SOCK_DGRAM; u.Shutdown != 0 && !hasEnded {
		t.stub.add(unix.SYS_SHUTDOWN, uint64(u.fd), u.Shutdown-1) // The call's numbers are one less than the bits.
	}
	return nil
}

// withAddress gives f an address that leads to this socket and no other, even if its file has been renamed or removed.
func (u *unixSocket) withAddress(t *Standby, f func(unix.Sockaddr) error) error {
	if u.Node != nil {
		return withSocketFile(t.pidfd, u.fd, func(link string) error { return f(&unix.SockaddrUnix{Name: link}) })
	}
	if u.Name.ID == 0 {
		return errors.New("the socket has no name")
	}
	return f(&unix.SockaddrUnix{Name: "@" + string(u.Name.Bytes[3:])}) // That is after the family and a zero.
}

func (u *unixSocket) deliver(t *Standby, m unixMessage) error {
	send := func(own int, to unix.Sockaddr) error {
		n, err := unix.SendmsgN(own, m.Data, nil, to, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		if err == nil && n != len(m.Data) {
			return unix.EAGAIN
		}
		return err
	}
	sender := u.all.byFile[m.From]
	switch {
	case sender != nil && sender == u.peer && u.isConnection():
		return borrow(t.pidfd, sender.fd, func(own int) error { return send(own, nil) })
	case sender != nil:
		return u.withAddress(t, func(to unix.Sockaddr) error {
			return borrow(t.pidfd, sender.fd, func(own int) error { return send(own, to) })
		})
	case m.From != 0:
		return errors.New("its sender is made apart from it")
	}
	return netns.InsidePath(procPath(t.pid, "ns/net"), func() error {
		stranger, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		defer closeDescriptor(stranger)
		return u.withAddress(t, func(to unix.Sockaddr) error { return send(stranger, to) })
	})
}
