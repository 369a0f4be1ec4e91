package kernelstate

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Most of a large server's connections are idle, and not one bit of such a socket changes. To hash it takes a sixth as long as
// to describe it, so a connection whose structures hash as before keeps its earlier entry.

// An idleTest has the places that it needs.
type idleTest struct {
	opener, locks, filter, network, state, bound, ownCredentials place
}

func newIdleTest(s scope) idleTest {
	sock := s.of("sock")
	return idleTest{
		opener: s.of("file").member("f_cred"), locks: s.of("inode").member("i_flctx"), filter: sock.member("sk_filter"),
		network: sock.member("__sk_common.skc_net"), state: sock.member("__sk_common.skc_state"),
		bound: s.of("cred").member("cap_bset"), ownCredentials: s.of("task_struct").member("cred"),
	}
}

// A fingerprint stands for all that the entry of a plain connection is made from.
type fingerprint struct {
	// sum is zero for any other file.
	sum uint64
	// parts are the structures that sum covers, and the opener's credentials, which never change.
	parts [5]uint64
}

// fingerprintOf takes a file that has been copied ahead.
func (p *plan) fingerprintOf(w *walker, f *File) (mark fingerprint) {
	t, file := &p.idle, w.read(f.Address, p.descriptor.size)
	inode, socket := p.file.inode.in(file), p.file.private.in(file)
	if !isSocket(w.value(inode, p.file.mode)) || w.value(inode, t.locks) != 0 {
		return mark
	}
	socketBytes := w.memory.cached(socket)
	if len(socketBytes) < p.socketSize {
		return mark
	}
	sock := p.file.sock.in(socketBytes)
	sockBytes := w.memory.cached(sock)
	if len(sockBytes) < p.sockSize || t.state.in(sockBytes) != unix.BPF_TCP_ESTABLISHED || t.filter.in(sockBytes) != 0 {
		return mark
	}
	// An entry also depends on what the snapshot calls the socket's namespace, and on whether its opener counts as a stranger.
	network, isNamed := w.identities[t.network.in(sockBytes)]
	if !isNamed {
		return mark
	}
	sum := mix(network, w.value(t.ownCredentials.in(w.leader.raw), t.bound))
	for _, raw := range [...][]byte{file, socketBytes[:p.socketSize], sockBytes[:p.sockSize]} {
		sum = mix(sum, xxhash.Sum64(raw))
	}
	return fingerprint{sum | 1, [...]uint64{f.Address, inode, socket, sock, t.opener.in(file)}}
}

// covers reports whether an entry has come from nothing else. Whatever else a socket leads to could change by itself.
func (mark *fingerprint) covers(records []uint64) bool {
	return !slices.ContainsFunc(records, func(address uint64) bool { return !slices.Contains(mark.parts[:], address) })
}

// describeFile returns a descriptor's entry, which is the earlier one if it is an idle connection.
func (p *plan) describeFile(w *walker, f *File) entry {
	mark := p.fingerprintOf(w, f)
	if before := f.before; before != nil && mark.sum != 0 && mark.sum == before.fingerprint {
		f.isTCP, f.use, f.fingerprint = true, before.use, mark.sum
		return w.earlierEntries[before.entry]
	}
	l := p.descriptor
	if f.isGiven || p.reopensGiven(w, f) {
		l = p.given
	}
	obstacles := len(w.out.obstacles)
	w.descriptor, f.fingerprint = f, 0
	e := w.describe(Key{Class: Descriptor, Number: uint64(f.FD)}, l, f.Address)
	if f.isTCP && len(w.out.obstacles) == obstacles && mark.covers(w.recorded) {
		f.fingerprint = mark.sum
	}
	return e
}
