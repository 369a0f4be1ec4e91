package criu

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/hidden"
)

// SO_PEERCRED names whoever made a connection, and after CRIU's restore that is root, in any of its holders. CRIU also
// restores every connection as a pair without names. No call changes the first, and only a listener can give its name to a
// connection. So one that differs in either is made once more. This file finds those, and peers_remake.go makes them.

// A unixPeer is what one descriptor of a socket says of it. A listener names itself, as it will to its clients.
type unixPeer struct {
	Process, FD int
	Peer        identity
	// Named tells the end of a connection that was accepted.
	Named bool `json:",omitempty"`
	// Name and PeerName are those of a connection's ends.
	Name, PeerName rawName `json:",omitempty"`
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
			return &identity{Process: ownIDs[int(peer.Pid)], User: peer.Uid, Group: peer.Gid, Groups: groups}, nil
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
	if err != nil {
		return err
	}
	return eachDescriptor(tree, func(d descriptor) error {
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
	})
}

func readPeers(tree Tree, view *hiddenView) (all []unixPeer, err error) {
	seen := map[string]bool{}
	err = eachPeer(tree, func(d descriptor, peer identity) error {
		if seen[d.name] {
			return nil
		}
		seen[d.name] = true
		return d.borrow(func(fd int) error {
			found := unixPeer{Process: d.process.ownID, FD: d.number, Peer: peer, Named: unixName(unix.Getsockname(fd)) != ""}
			socket, err := readUnixSocket(fd)
			if err != nil {
				return err
			}
			if socket.kind != unix.SOCK_DGRAM && !socket.listens {
				found.Name, found.PeerName = socket.ownName, socket.peerName
			}
			if peer.Process == 0 {
				if found.Peer.Ended, err = view.of(tree.Root).EndedPeer(view.of(d.pid).File(d.number)); err != nil {
					return err
				}
			}
			all = append(all, found)
			if socket.owner.Uid == 0 {
				return nil
			}
			return checkAccepted(subject{d, view, nil}, fd)
		})
	})
	return all, err
}

// A unixSocket is what calls tell of one.
type unixSocket struct {
	kind              int
	listens           bool
	ownName, peerName rawName
	owner             unix.Ucred // without a process
}

func readUnixSocket(fd int) (s unixSocket, err error) {
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil {
		return s, os.NewSyscallError("fstat", err)
	}
	s.owner = unix.Ucred{Uid: file.Uid, Gid: file.Gid}
	if s.kind, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); err != nil {
		return s, os.NewSyscallError("getsockopt", err)
	}
	if _, s.listens, err = changed(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN, 0); err != nil {
		return s, err
	}
	if s.ownName, err = readName(unix.SYS_GETSOCKNAME, fd); err != nil {
		return s, err
	}
	s.peerName, err = readName(unix.SYS_GETPEERNAME, fd)
	return s, err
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
	unixSocket
	hidden.UnixState
	holders holders
	// has is whom it names, and was what it said at the source.
	has identity
	was unixPeer
	// mustListen says that it is a listener which does not name whom it should, or has been lent to make connections.
	mustListen bool
	// seen says that its UnixState has been read.
	seen bool
}

// lacksNames reports whether it has lost its own, or its peer's.
func (e *unixEnd) lacksNames() bool {
	lost := func(was, is rawName) bool { return len(was) > 0 && !bytes.Equal(was, is) }
	return lost(e.was.Name, e.ownName) || lost(e.was.PeerName, e.peerName)
}

func restorePeers(tree Tree, ids map[int]int, all []unixPeer) error {
	if len(all) == 0 {
		return nil
	}
	ends, err := findEnds(tree, ids, all)
	if err != nil {
		return err
	}
	r := &remaker{cast: cast{tree.Root, ids, map[string]*bearer{}}, view: &hiddenView{tree: tree}, listeners: map[string]*unixEnd{}}
	defer r.paths.close()
	pairs, err := r.choose(ends)
	if err != nil {
		return err
	}
	var accepted []*unixConnection
	for _, p := range pairs {
		accepted = append(accepted, r.plan(p))
	}
	defer r.closeWaiting()
	if err := r.takeWaiting(accepted, ends); err != nil {
		return err
	}
	var replaced holders
	for _, c := range slices.Concat(accepted, r.waiting) {
		for _, s := range c.openSides() {
			replaced = append(replaced, s.old.holders...)
		}
	}
	if err := replaced.keepWatched(tree, ids, func() error { return r.remake(accepted) }); err != nil {
		return err
	}
	for _, e := range ends {
		if !e.mustListen {
			continue
		}
		if err := r.look(e); err != nil {
			return err
		}
		err := e.borrow(func(fd int) error {
			return r.act(e.was.Peer, fd, func(a actor) error { return a.listen([]int{fd}, e.Backlog) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findEnds returns those that the source has told of.
func findEnds(tree Tree, ids map[int]int, all []unixPeer) (told []*unixEnd, _ error) {
	found := map[string]*unixEnd{}
	err := eachPeer(tree, func(d descriptor, peer identity) error {
		found[d.name] = cmp.Or(found[d.name], &unixEnd{descriptor: d, has: peer})
		return found[d.name].holders.add(d)
	})
	if err != nil {
		return nil, err
	}
	for _, p := range all {
		name, err := nameOf(descriptor{pid: ids[p.Process], number: p.FD}.link())
		if err != nil {
			return nil, err
		}
		e := found[name]
		if e == nil { // It is a datagram socket that has lost its other end.
			continue
		}
		e.was = p
		err = e.borrow(func(fd int) (err error) {
			e.unixSocket, err = readUnixSocket(fd)
			return err
		})
		if err != nil {
			return nil, err
		}
		told = append(told, e)
	}
	return told, nil
}

// look reads what only the kernel's structures tell of a socket, unless it has been read.
func (r *remaker) look(e *unixEnd) (err error) {
	if !e.seen {
		e.seen = true
		e.UnixState, err = r.view.of(e.pid).File(e.number).Unix()
	}
	return errors.Join(r.view.err, err)
}

// choose returns the connections that must be made again, and notes the listeners.
func (r *remaker) choose(ends []*unixEnd) (pairs []unixPair, _ error) {
	unpaired := map[string]*unixEnd{}
	for _, e := range ends {
		unpaired[e.name] = e
	}
	for _, e := range ends {
		improves, err := r.improves(e.was.Peer, e.has)
		if err != nil {
			return nil, err
		}
		if e.listens {
			e.mustListen = improves
			if e.ownName.isAbstract() {
				r.listeners[listenerKey(e.kind, e.ownName)] = e
			}
			continue
		}
		if unpaired[e.name] == nil || !improves && !e.lacksNames() {
			continue
		}
		if err := r.look(e); err != nil {
			return nil, err
		}
		pair := unixPair{e}
		if other := unpaired[socketName(e.Peer)]; other != nil {
			if err := r.look(other); err != nil {
				return nil, err
			}
			pair = append(pair, other)
			delete(unpaired, other.name)
		}
		delete(unpaired, e.name)
		why := pair.checkReplaceable()
		if why == nil {
			pairs = append(pairs, pair)
		} else if slices.ContainsFunc(pair, (*unixEnd).namesAnotherUser) {
			return nil, why
		}
	}
	return pairs, nil
}

// A unixPair has the ends of a connection that are open.
type unixPair []*unixEnd

func (e *unixEnd) namesAnotherUser() bool { return !e.has.isUserOf(e.was.Peer) }

func (p unixPair) checkReplaceable() error {
	if len(p) == 1 && !p[0].ShutForReading {
		return errUnaccepted
	}
	if slices.ContainsFunc(p, func(e *unixEnd) bool { return len(e.ownName) > 0 }) {
		return errors.New("one of a pair of datagram sockets has a name")
	}
	return nil
}
