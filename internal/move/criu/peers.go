package criu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// SO_PEERCRED names whoever made a connection, and after CRIU's restore that is root, in any of its holders. No call changes
// it. So a connection that names another than it did is made once more.

// A unixPeer is what one descriptor of a socket says of it. A listener names itself, as it will to its clients.
type unixPeer struct {
	Process, FD int
	Peer        identity
	// Named tells the end of a connection that was accepted.
	Named bool `json:",omitempty"`

	foreign bool // it was accepted from another user than its own or root
}

// readPeer returns nil for a socket that names nobody. ownIDs has those of a tree's processes.
func readPeer(fd int, ownIDs map[int]int) (*identity, error) {
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil || int32(peer.Uid) == -1 {
		return nil, os.NewSyscallError("getsockopt", err)
	}
	for size := uint32(0); ; {
		groups := make([]uint32, size/4)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_PEERGROUPS, uintptr(unsafe.Pointer(unsafe.SliceData(groups))), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return &identity{ownIDs[int(peer.Pid)], peer.Uid, peer.Gid, groups}, nil
		} else if errno != unix.ERANGE {
			return nil, os.NewSyscallError("getsockopt", errno)
		}
	}
}

// eachPeer visits every descriptor of the sockets that name one.
func eachPeer(tree Tree, visit func(descriptor, identity) error) error {
	ownIDs := map[int]int{}
	err := tree.eachProcess(func(pid int, s status) error {
		ownIDs[pid] = s.ownID
		return nil
	})
	return cmp.Or(err, eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		return d.borrow(func(fd int) error {
			peer, err := readPeer(fd, ownIDs)
			if peer == nil {
				return err
			}
			return visit(d, *peer)
		})
	}))
}

func readPeers(tree Tree, view *hiddenView) (all []unixPeer, err error) {
	seen := map[string]bool{}
	err = eachPeer(tree, func(d descriptor, peer identity) error {
		if seen[d.name] {
			return nil
		}
		return d.borrow(func(fd int) error {
			var own unix.Stat_t
			err := unix.Fstat(fd, &own)
			_, unconnected := unix.Getpeername(fd)
			named := unixName(unix.Getsockname(fd)) != ""
			foreign := peer.User != 0 && peer.User != own.Uid && unconnected == nil && named
			if all, seen[d.name] = append(all, unixPeer{d.process.ownID, d.number, peer, named, foreign}), true; err != nil || own.Uid == 0 {
				return os.NewSyscallError("fstat", err)
			}
			return checkAccepted(subject{d, view, nil}, fd)
		})
	})
	return all, err
}

var errUnaccepted = errors.New("a Unix connection has yet to be accepted, and after a move would seem to be root's")

func checkAccepted(s subject, fd int) error {
	if unixName(unix.Getpeername(fd)) == "" {
		return nil
	}
	state, err := s.file().Unix()
	if err = cmp.Or(s.view.err, err); err == nil && state.Peer == 0 && !state.ShutForReading {
		return errUnaccepted
	}
	return err
}

// A unixEnd is a restored socket.
type unixEnd struct {
	descriptor
	hidden.UnixState
	holders holders
	// wants is whom it named at the source.
	has, wants identity
	wasNamed   bool
}

func restorePeers(tree Tree, ids map[int]int, all []unixPeer) error {
	if len(all) == 0 {
		return nil
	}
	ends, err := findEnds(tree, ids, all)
	if err != nil {
		return err
	}
	var pairs []unixPair
	var replaced holders
	view := &hiddenView{tree: tree}
	look := func(e *unixEnd) (err error) {
		e.UnixState, err = view.of(e.pid).File(e.number).Unix()
		return cmp.Or(view.err, err)
	}
	for _, e := range ends {
		if improves, err := e.wants.improvesOn(e.has, ids); err != nil {
			return err
		} else if !improves {
			continue
		} else if err := look(e); err != nil {
			return err
		}
		if listens, err := e.listenAgain(ids); err != nil {
			return err
		} else if listens {
			continue
		}
		pair := unixPair{e}
		if other := ends[fmt.Sprintf("socket:[%d]", e.Peer)]; other != nil {
			pair, err = append(pair, other), cmp.Or(err, look(other))
			delete(ends, other.name)
		}
		if why := pair.checkReplaceable(); why != nil && slices.ContainsFunc(pair, (*unixEnd).namesAnotherUser) {
			return why
		} else if why != nil {
			continue
		}
		for _, e := range pair {
			replaced = append(replaced, e.holders...)
		}
		pairs = append(pairs, pair)
	}
	return cmp.Or(err, replaced.keepWatched(tree, ids, func() (err error) {
		for i := 0; i < len(pairs) && err == nil; i++ {
			err = pairs[i].remake(ids)
		}
		return err
	}))
}

// findEnds returns those that the source has told of, by their names.
func findEnds(tree Tree, ids map[int]int, all []unixPeer) (map[string]*unixEnd, error) {
	found, told := map[string]*unixEnd{}, map[string]*unixEnd{}
	err := eachPeer(tree, func(d descriptor, peer identity) error {
		found[d.name] = cmp.Or(found[d.name], &unixEnd{descriptor: d, has: peer})
		return found[d.name].holders.add(d)
	})
	for _, p := range all {
		name, unread := nameOf(descriptor{pid: ids[p.Process], number: p.FD}.link())
		if err = cmp.Or(err, unread); found[name] != nil { // or it is a datagram socket that has lost its other end
			told[name], found[name].wants, found[name].wasNamed = found[name], p.Peer, p.Named
		}
	}
	return told, err
}

func (e *unixEnd) listenAgain(ids map[int]int) (listens bool, err error) {
	err = e.borrow(func(fd int) (err error) {
		if _, listens, err = changed(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN, 0); !listens {
			return err
		}
		return e.wants.act(ids, fd, func(a actor) error { return a.listen(fd, e.Backlog) })
	})
	return listens, err
}

// A unixPair has the ends of a connection that are open.
type unixPair []*unixEnd

func (e *unixEnd) namesAnotherUser() bool { return !e.has.isUserOf(e.wants) }

func (p unixPair) checkReplaceable() (err error) {
	if len(p) == 1 && !p[0].ShutForReading {
		return errUnaccepted
	}
	for _, e := range p {
		err = cmp.Or(err, e.borrow(func(fd int) error {
			if unixName(unix.Getsockname(fd)) != "" {
				return errors.New("one of a pair of datagram sockets has a name")
			}
			return nil
		}))
	}
	return err
}

func (p unixPair) remake(ids map[int]int) error {
	if p[0].wasNamed { // since connect takes the first for the client's
		slices.Reverse(p)
	}
	made := [2]int{-1, -1}
	defer func() { _, _ = unix.Close(made[0]), unix.Close(made[1]) }()
	if err := p[0].borrow(func(old int) error { return p.connect(ids, old, &made) }); err != nil {
		return err
	}
	for _, step := range []func(i, old int) error{
		func(i, old int) error { return takeQueue(old, made[1-i]) },
		func(i, old int) error {
			if len(p) == 1 { // before that could raise a signal
				_, made[1] = unix.Close(made[1]), -1
			}
			return p[i].copySettings(old, made[i])
		},
		func(i, old int) error { return takeOwner(old, made[i]) },
	} {
		for i, e := range p {
			if err := e.borrow(func(old int) error { return step(i, old) }); err != nil {
				return err
			}
		}
	}
	for i, e := range p {
		if err := e.holders.give(ids, made[i]); err != nil {
			return err
		}
	}
	return nil
}

// connect makes ends like an old one, of which each names whom it should.
func (p unixPair) connect(ids map[int]int, old int, made *[2]int) error {
	kind, err := unix.GetsockoptInt(old, unix.SOL_SOCKET, unix.SO_TYPE)
	if kind |= unix.SOCK_CLOEXEC; err != nil {
		return os.NewSyscallError("getsockopt", err)
	}
	server, client := p[0].wants, p[len(p)-1].wants
	if server.Process == client.Process && server.isUserOf(client) {
		return server.act(ids, old, func(a actor) error { return a.pair(kind, made) })
	}
	listener := -1
	defer func() { _ = unix.Close(listener) }()
	if err := besideSocket(old, func() (err error) {
		if listener, err = unix.Socket(unix.AF_UNIX, kind, 0); err == nil {
			made[0], err = unix.Socket(unix.AF_UNIX, kind|unix.SOCK_NONBLOCK, 0)
		}
		return cmp.Or(err, unix.Bind(listener, new(unix.SockaddrUnix))) // to a name of the kernel's choice
	}); err != nil {
		return err
	}
	// It has room for one connection, so no stranger's can be taken for ours.
	if err := server.act(ids, old, func(a actor) error { return a.listen(listener, 0) }); err != nil {
		return err
	} else if err := client.act(ids, old, func(a actor) error { return a.connect(made[0], unixName(unix.Getsockname(listener))) }); err != nil {
		return err
	}
	made[1], _, err = unix.Accept4(listener, unix.SOCK_CLOEXEC)
	return os.NewSyscallError("accept", err)
}

// takeQueue has a new socket send what an old one has to read.
func takeQueue(old, sender int) error {
	const plenty = 1 << 29
	unread, err := unix.IoctlGetInt(old, unix.SIOCINQ)
	if unread > 0 {
		err = unix.SetsockoptInt(sender, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, plenty)
	}
	for data := []byte(nil); unread > 0 && err == nil; unread, err = unix.IoctlGetInt(old, unix.SIOCINQ) {
		data = slices.Grow(data, unread)
		n, _, err := unix.Recvfrom(old, data[:unread], unix.MSG_DONTWAIT)
		if err != nil {
			return os.NewSyscallError("recvfrom", err)
		} else if sent, err := unix.SendmsgN(sender, data[:n], nil, nil, unix.MSG_DONTWAIT); sent < n {
			return errors.Join(errors.New("its unread data does not fit"), err)
		}
	}
	return err
}

// criusUnixOptions are those that CRIU has restored, each with the name by which it is set.
var criusUnixOptions = [][2]int{
	{unix.SO_SNDBUF, unix.SO_SNDBUFFORCE}, {unix.SO_RCVBUF, unix.SO_RCVBUFFORCE}, {unix.SO_BUF_LOCK}, {unix.SO_PRIORITY}, {unix.SO_RCVLOWAT},
	{unix.SO_MARK}, {unix.SO_PASSCRED}, {unix.SO_PASSSEC}, {unix.SO_DONTROUTE}, {unix.SO_NO_CHECK}, {unix.SO_BROADCAST}, {unix.SO_OOBINLINE},
	{unix.SO_LINGER}, {unix.SO_KEEPALIVE}, {unix.SO_SNDTIMEO}, {unix.SO_RCVTIMEO},
}

func (e *unixEnd) copySettings(old, made int) (err error) {
	for _, o := range criusUnixOptions {
		var value [16]byte
		if errno := getsockopt(old, unix.SOL_SOCKET, o[0], value[:]); errno == unix.ENOPROTOOPT || errno == unix.EOPNOTSUPP {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("getsockopt", errno)
		} else if o[1] != 0 { // a size, which the kernel doubles
			binary.NativeEndian.PutUint32(value[:], binary.NativeEndian.Uint32(value[:])/2)
		}
		err = cmp.Or(err, unix.SetsockoptString(made, unix.SOL_SOCKET, cmp.Or(o[1], o[0]), string(value[:])))
	}
	if e.ShutForReading {
		err = cmp.Or(err, unix.Shutdown(made, unix.SHUT_RD))
	}
	if e.ShutForWriting {
		err = cmp.Or(err, unix.Shutdown(made, unix.SHUT_WR))
	}
	return cmp.Or(err, copyFilter(old, made))
}

func copyFilter(old, made int) error {
	code, count := new([unix.BPF_MAXINSNS]unix.SockFilter), uint32(unix.BPF_MAXINSNS)
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(old), unix.SOL_SOCKET, unix.SO_GET_FILTER, uintptr(unsafe.Pointer(code)), uintptr(unsafe.Pointer(&count)), 0)
	if errno != 0 {
		return os.NewSyscallError("getsockopt", errno)
	} else if count == 0 {
		return nil
	}
	return unix.SetsockoptSockFprog(made, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(count), Filter: &code[0]})
}

// takeOwner moves O_ASYNC and its signal to a new socket, so that the old one's end raises none.
func takeOwner(old, made int) error {
	var owner [2]int32
	for _, call := range [][2]int{{old, unix.F_GETOWN_EX}, {made, unix.F_SETOWN_EX}} {
		if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(call[0]), uintptr(call[1]), uintptr(unsafe.Pointer(&owner))); errno != 0 {
			return os.NewSyscallError("fcntl", errno)
		}
	}
	var failure error
	fcntl := func(fd, command, arg int) int {
		result, err := unix.FcntlInt(uintptr(fd), command, arg)
		failure = cmp.Or(failure, os.NewSyscallError("fcntl", err))
		return result
	}
	fcntl(made, unix.F_SETSIG, fcntl(old, unix.F_GETSIG, 0))
	fcntl(made, unix.F_SETFL, fcntl(old, unix.F_GETFL, 0))
	fcntl(old, unix.F_SETFL, 0)
	return failure
}
