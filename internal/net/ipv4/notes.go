package ipv4

import (
	"net/netip"
	"time"
)

// A side is a flow as a socket of one family has it. The kernel keeps two sides of a flow apart, and the wire does not.
type side struct {
	flow
	four bool
}

func (s side) other() side { return side{s.flow, !s.four} }

func (s side) at(port uint16) flow { return flow{s.peer, port, s.remote, s.protocol} }

// A note gives a side a port on the wire, where the kernel's sockets cannot tell that. It is recorded and moved with the
// aliases. If the port is the socket's own, it says only which family has the flow. If not, the side is shifted.
//
// Its entry has the task's own alias, so that release 0.5 passes over it. In place of an address it has:
//
//	zero u8 | protocol u8 | four u8 | called u8 | zero u16 | local u16 | remote u16 | wire u16 | peer's alias
//
// An entry without a protocol is free.
type note struct {
	wire   uint16
	called bool // it is shifted, but its peer last wrote to its own port, and so is answered from there
	offset int  // among the entries

	// These are of one namespace, and so are not recorded.
	cookie uint64    // its socket's, once that has been seen
	missed time.Time // since when it has had no socket
}

// mostNotes bounds what a freeze sends. Half are kept for shifted sides.
const mostNotes = 1 << 16

func (t *Aliases) isNote(entry []byte) bool {
	return entry[0] == 0 && netip.AddrFrom4([4]byte(entry[16:])) == t.own
}

func (t *Aliases) freeEntry() []byte { return append(make([]byte, 16, entrySize), t.own.AsSlice()...) }

func (t *Aliases) addFreeEntry() {
	t.free, t.entries = append(t.free, len(t.entries)), append(t.entries, t.freeEntry()...)
}

func (t *Aliases) setEntry(offset int, entry []byte) {
	if copy(t.entries[offset:], entry); offset < t.recorded {
		if _, err := t.record.WriteAt(entry, int64(offset)); err != nil {
			t.recorded = offset // for the next save
		}
	}
}

func (t *Aliases) mergeNote(e []byte) {
	if peer := t.meant(netip.AddrFrom4([4]byte(e[12:]))); e[1] != 0 && peer.IsValid() {
		s := side{flow{peer, be.Uint16(e[6:]), be.Uint16(e[8:]), e[1]}, e[2] != 0}
		t.putNote(s, be.Uint16(e[10:]), 0)
		t.setCalled(s, e[atCalled] != 0)
	}
}

const atCalled = 3

// setCalled does nothing for a side that is not shifted.
func (t *Aliases) setCalled(s side, called bool) {
	if !t.isShifted(s) || t.notes[s].called == called {
		return
	}
	n := t.notes[s]
	e := t.entries[n.offset:][:entrySize]
	n.called = called
	e[atCalled] ^= 1
	t.setEntry(n.offset, e)
}

func (t *Aliases) putNote(s side, wire uint16, cookie uint64) {
	if t.dropNote(s); len(t.free) == 0 {
		t.addFreeEntry()
	}
	n := &note{wire: wire, offset: t.free[len(t.free)-1], cookie: cookie}
	t.free, t.notes[s] = t.free[:len(t.free)-1], n
	if wire != s.local {
		t.shifted[s.at(wire)] = s
	}
	e := []byte{0, s.protocol, 0, 0, 0, 0}
	if s.four {
		e[2] = 1
	}
	e = be.AppendUint16(be.AppendUint16(be.AppendUint16(e, s.local), s.remote), wire)
	t.setEntry(n.offset, append(append(e, t.shown(s.peer).AsSlice()...), t.own.AsSlice()...))
}

func (t *Aliases) dropNote(s side) {
	n := t.notes[s]
	if n == nil {
		return
	}
	if delete(t.notes, s); n.wire != s.local {
		delete(t.shifted, s.at(n.wire))
	}
	t.free = append(t.free, n.offset)
	t.setEntry(n.offset, t.freeEntry())
}

// portOf returns the one that a side has on the wire.
func (t *Aliases) portOf(s side) uint16 {
	if n := t.notes[s]; n != nil {
		return n.wire
	}
	return s.local
}

// sourcePort returns the one that a side sends from.
func (t *Aliases) sourcePort(s side) uint16 {
	if n := t.notes[s]; n != nil && !n.called {
		return n.wire
	}
	return s.local
}

func (t *Aliases) isShifted(s side) bool { return len(t.shifted) > 0 && t.portOf(s) != s.local }
