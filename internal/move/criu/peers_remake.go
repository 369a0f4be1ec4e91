package criu

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// This file makes a restored tree's Unix connections again. A process must itself call listen, connect or socketpair to be
// named by one, and a visit to it costs a millisecond. So connections that are alike go in batches, with one visit for each step.

// connectionsAtOnce bounds the descriptors that the mover and a process need for a batch.
const connectionsAtOnce = 128

// A remaker has what all the batches share.
type remaker struct {
	cast
	view  *hiddenView
	paths privatePaths
	// listeners are those with abstract names. No other socket can be given such a name.
	listeners map[string]*unixEnd
	// waiting are the connections that were queued at those, in order.
	waiting []*unixConnection
}

func listenerKey(kind int, name rawName) string { return strconv.Itoa(kind) + string(name) }

// A unixSide is one end of a connection that is to be made.
type unixSide struct {
	// old is nil if that end has been closed.
	old  *unixEnd
	name rawName
	// maker is whom the other end is to name.
	maker identity
	// made is the caller's descriptor of the new socket, or -1.
	made int
}

type unixConnection struct {
	kind           int
	client, server unixSide
	// waits says that it is to stay in its listener's queue. Its server's old socket is then the caller's.
	waits bool
}

func (c *unixConnection) openSides() []*unixSide {
	return slices.DeleteFunc([]*unixSide{&c.client, &c.server}, func(s *unixSide) bool { return s.old == nil })
}

// plan takes the side with the likelier name for the one that was accepted.
func (r *remaker) plan(p unixPair) *unixConnection {
	first, last := p[0], p[len(p)-1]
	c := &unixConnection{
		kind:   first.kind,
		client: unixSide{old: first, name: first.was.Name, maker: last.was.Peer, made: -1},
		server: unixSide{name: first.was.PeerName, maker: first.was.Peer, made: -1},
	}
	if len(p) > 1 {
		c.server.old = last
	}
	rank := func(s unixSide) int {
		switch {
		case r.listeners[listenerKey(c.kind, s.name)] != nil:
			return 3
		case s.name.isPath():
			return 2
		case len(s.name) > 0 || s.old != nil && s.old.was.Named:
			return 1
		}
		return 0
	}
	if rank(c.client) > rank(c.server) {
		c.client, c.server = c.server, c.client
	}
	return c
}

// isPair reports whether socketpair will do.
func (c *unixConnection) isPair() bool {
	client, server := c.client.maker, c.server.maker
	return len(c.server.name) == 0 && client.Process == server.Process && client.Ended == server.Ended && client.isUserOf(server)
}

// groupBy keeps the order within each group, and that of the groups' first members.
func groupBy[T any](all []T, key func(T) string) (groups [][]T) {
	places := map[string]int{}
	for _, item := range all {
		k := key(item)
		if _, known := places[k]; !known {
			places[k] = len(groups)
			groups = append(groups, nil)
		}
		groups[places[k]] = append(groups[places[k]], item)
	}
	return groups
}

// takeWaiting empties the queues of the listeners that must accept some connections, since a queue has only one end.
func (r *remaker) takeWaiting(accepted []*unixConnection, ends []*unixEnd) error {
	byName, ownIDs := map[string]*unixEnd{}, map[int]int{}
	for _, e := range ends {
		byName[e.name] = e
	}
	for own, pid := range r.ids {
		ownIDs[pid] = own
	}
	for _, alike := range groupBy(accepted, func(c *unixConnection) string { return listenerKey(c.kind, c.server.name) }) {
		l := r.listeners[listenerKey(alike[0].kind, alike[0].server.name)]
		if l == nil {
			continue
		}
		err := l.borrow(func(listener int) error {
			for {
				if waits, err := hasWaiting(listener); err != nil || !waits {
					return err
				}
				if err := r.takeOne(l, listener, byName, ownIDs); err != nil {
					return err
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// takeOne accepts a connection at a listener, of which it is given the caller's descriptor too.
func (r *remaker) takeOne(l *unixEnd, listener int, ends map[string]*unixEnd, ownIDs map[int]int) error {
	fd, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("accept", err)
	}
	server := &unixEnd{descriptor: descriptor{pid: os.Getpid(), number: fd}}
	c := &unixConnection{kind: l.kind, waits: true, client: unixSide{made: -1}, server: unixSide{server, l.ownName, l.was.Peer, -1}}
	r.waiting = append(r.waiting, c)
	maker, err := readPeer(fd, ownIDs)
	if err != nil {
		return err
	}
	if err := r.look(server); err != nil {
		return err
	}
	c.client.maker, c.client.old = *maker, ends[socketName(server.Peer)]
	if c.client.old == nil && server.Peer != 0 {
		return errors.New("a connection from outside the container waits at a listener with an abstract name")
	}
	if c.client.old == nil {
		return nil
	}
	c.client.name, c.server.maker = c.client.old.was.Name, c.client.old.was.Peer
	return r.look(c.client.old)
}

func socketName(inode uint64) string { return fmt.Sprintf("socket:[%d]", inode) }

func (r *remaker) closeWaiting() {
	for _, c := range r.waiting {
		_ = unix.Close(c.server.old.number)
	}
}

// remake makes some connections, and then queues those that were waiting.
func (r *remaker) remake(all []*unixConnection) error {
	// A socket of the tree's leads to its network namespace.
	return all[0].openSides()[0].old.borrow(func(beside int) error {
		size, err := batchSize(beside)
		if err != nil {
			return err
		}
		for _, alike := range groupBy(all, func(c *unixConnection) string { return fmt.Sprint(c.kind, c.isPair(), c.server.maker.key()) }) {
			byClient := slices.Concat(groupBy(alike, func(c *unixConnection) string { return c.client.maker.key() })...)
			for batch := range slices.Chunk(byClient, size) {
				if err := r.remakeBatch(batch, beside); err != nil {
					return err
				}
			}
		}
		for one := range slices.Chunk(r.waiting, 1) { // That keeps their order.
			if err := r.remakeBatch(one, beside); err != nil {
				return err
			}
		}
		return nil
	})
}

// batchSize returns how many connections may wait at one listener beside a socket.
func batchSize(beside int) (size int, err error) {
	err = besideSocket(beside, func() error {
		text, err := os.ReadFile("/proc/sys/net/core/somaxconn")
		if err != nil {
			return err
		}
		size, err = strconv.Atoi(strings.TrimSpace(string(text)))
		return err
	})
	return min(size+1, connectionsAtOnce), err
}

// remakeBatch takes connections of one kind and one server.
func (r *remaker) remakeBatch(batch []*unixConnection, beside int) error {
	defer func() {
		for _, c := range batch {
			_, _ = unix.Close(c.client.made), unix.Close(c.server.made)
		}
	}()
	connect := r.connectBatch
	if batch[0].isPair() {
		connect = r.pairBatch
	}
	if err := connect(batch, beside); err != nil {
		return err
	}
	var replacements []replacement
	for _, c := range batch {
		if err := c.takeOver(r.view); err != nil {
			return err
		}
		for _, s := range c.openSides() {
			replacements = append(replacements, replacement{s.old.holders, s.made})
		}
	}
	return giveAll(r.ids, replacements)
}

func (r *remaker) pairBatch(batch []*unixConnection, beside int) error {
	return r.act(batch[0].server.maker, beside, func(a actor) error {
		made, err := a.pairs(batch[0].kind|unix.SOCK_CLOEXEC, len(batch))
		for i, fd := range made {
			if c := batch[i/2]; i%2 == 0 {
				c.client.made = fd
			} else {
				c.server.made = fd
			}
		}
		return err
	})
}

// A unixListener is the caller's descriptor of one that gives connections their name.
type unixListener struct {
	fd     int
	target unixTarget
}

func (r *remaker) connectBatch(batch []*unixConnection, beside int) error {
	listeners := map[string]unixListener{} // by the names that they give
	var listening []int
	defer func() {
		for _, fd := range listening {
			_ = unix.Close(fd)
		}
	}()
	err := besideSocket(beside, func() error {
		for _, c := range batch {
			if err := r.openClient(c); err != nil {
				return err
			}
			if _, has := listeners[string(c.server.name)]; has {
				continue
			}
			l, err := r.openListener(c.kind, c.server.name)
			listeners[string(c.server.name)], listening = l, append(listening, l.fd)
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := r.act(batch[0].server.maker, beside, func(a actor) error { return a.listen(listening, math.MaxInt32) }); err != nil {
		return err
	}
	for _, ofClient := range groupBy(batch, func(c *unixConnection) string { return c.client.maker.key() }) {
		err := r.act(ofClient[0].client.maker, beside, func(a actor) error {
			for _, toOne := range groupBy(ofClient, func(c *unixConnection) string { return string(c.server.name) }) {
				if err := listeners[string(toOne[0].server.name)].admit(a, toOne); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// openClient runs in the task's network namespace.
func (r *remaker) openClient(c *unixConnection) (err error) {
	if c.client.made, err = unix.Socket(unix.AF_UNIX, c.kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("socket", err)
	}
	if len(c.client.name) > 0 {
		_, err = r.paths.bind(c.client.made, c.client.name)
	}
	return err
}

// openListener runs there too. After an error its result's descriptor must still be closed.
func (r *remaker) openListener(kind int, name rawName) (l unixListener, err error) {
	own := r.listeners[listenerKey(kind, name)]
	if own == nil {
		if l.fd, err = unix.Socket(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0); err != nil {
			return l, os.NewSyscallError("socket", err)
		}
		l.target, err = r.paths.bind(l.fd, name)
		return l, err
	}
	l = unixListener{-1, unixTarget{name: name}}
	if err := r.look(own); err != nil { // That notes its backlog before it changes.
		return l, err
	}
	own.mustListen = true
	err = own.borrow(func(fd int) (err error) {
		l.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	})
	return l, err
}

// admit has an actor connect some clients, and accepts those that are not to wait.
func (l unixListener) admit(a actor, all []*unixConnection) error {
	var clients []int
	for _, c := range all {
		clients = append(clients, c.client.made)
	}
	if err := a.connect(clients, l.target); err != nil || all[0].waits {
		return err
	}
	for _, c := range all {
		var err error
		if c.server.made, _, err = unix.Accept4(l.fd, unix.SOCK_CLOEXEC); err != nil {
			return os.NewSyscallError("accept", err)
		}
	}
	waits, err := hasWaiting(l.fd)
	if waits { // So that one may have been taken for one of these.
		return errors.New("a stranger has connected to a listener during the restore")
	}
	return err
}

func hasWaiting(listener int) (bool, error) {
	// A listener that has been shut down is readable for ever.
	events, err := poll(listener, unix.POLLIN|unix.POLLRDHUP)
	return events == unix.POLLIN, err
}

// takeOver gives the new sockets all that the old ones have.
func (c *unixConnection) takeOver(view *hiddenView) error {
	for _, s := range c.openSides() {
		sender := c.client.made
		if s == &c.client {
			sender = c.server.made
		}
		err := s.old.borrow(func(old int) (err error) {
			var writes []int
			if !c.waits { // The view lacks the caller's own descriptors.
				if writes, err = unreadWrites(view, s.old.descriptor, old); err != nil {
					return err
				}
			}
			return takeQueue(old, sender, writes)
		})
		if err != nil {
			return err
		}
	}
	for _, s := range []*unixSide{&c.client, &c.server} {
		if s.old == nil { // It is closed before that could raise a signal.
			_ = unix.Close(s.made)
			s.made = -1
		}
	}
	made := slices.DeleteFunc(c.openSides(), func(s *unixSide) bool { return s.made < 0 })
	for _, s := range made {
		if err := s.old.borrow(func(old int) error { return s.old.copySettings(old, s.made) }); err != nil {
			return err
		}
	}
	for _, s := range made {
		if err := s.old.borrow(func(old int) error { return takeOwner(old, s.made) }); err != nil {
			return err
		}
	}
	return nil
}
