// Package ipv4 lets programs that have only IPv4 use the tasks' network. Packets are translated at a task's or a
// gateway's device, so all else in Perch sees IPv6. See journal/ipv4.md.
package ipv4

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
)

var be = binary.BigEndian

// An alias is the IPv4 address that stands for an IPv6 one. All are in a range that no network routes.
var (
	Range = netip.MustParsePrefix("240.0.0.0/4")
	// Outsiders has the aliases of the addresses behind gateways.
	Outsiders = netip.MustParsePrefix("252.0.0.0/7")
	// An early task's alias holds its identifier, and a late one's a hash of that.
	early, late = netip.MustParsePrefix("240.0.0.0/5"), netip.MustParsePrefix("248.0.0.0/6")

	embedding = netip.MustParsePrefix("64:ff9b::/96") // RFC 6052
)

const (
	// An alias is never given again, so these bound a table for its life.
	mostLate, mostOutsiders = 1 << 20, 1 << 18

	entrySize = 16 + 4
)

// Embed returns the IPv6 prefix by which tasks know an outside IPv4 one.
func Embed(p netip.Prefix) netip.Prefix {
	return netip.PrefixFrom(embed(p.Addr()), embedding.Bits()+p.Bits())
}

func embed(a netip.Addr) netip.Addr {
	b := embedding.Addr().As16()
	*(*[4]byte)(b[12:]) = a.As4()
	return netip.AddrFrom16(b)
}

// Embedded returns the outside IPv4 address that one stands for, or else the zero Addr.
func Embedded(a netip.Addr) netip.Addr {
	b := a.As16()
	if inner := netip.AddrFrom4([4]byte(b[12:])); embedding.Contains(a) && isOutside(inner) {
		return inner
	}
	return netip.Addr{}
}

func isOutside(a netip.Addr) bool {
	return a.Is4() && a.IsGlobalUnicast() && !Range.Contains(a) && a.As4()[0] != 0
}

func size(p netip.Prefix) uint32 { return 1 << (32 - p.Bits()) }

func number(a netip.Addr) uint32 {
	b := a.As4()
	return be.Uint32(b[:])
}

func nth(p netip.Prefix, n uint32) netip.Addr {
	var b [4]byte
	be.PutUint32(b[:], number(p.Addr())+n%size(p))
	return netip.AddrFrom4(b)
}

// choice returns an address's first choice of alias, or a later one. A fixed one needs no table.
func choice(a netip.Addr, later uint32) (alias netip.Addr, fixed bool) {
	pool, whole := late, a.As16()
	switch id, isTask := addr.IDFrom(a); {
	case isTask && id < addr.ID(size(early)):
		return nth(early, uint32(id)), true
	case Embedded(a).IsValid():
		return Embedded(a), true
	case addr.IsOutside(a):
		pool = Outsiders
	case !isTask:
		return netip.Addr{}, true
	}
	hash := sha256.Sum256(whole[:])
	return nth(pool, be.Uint32(hash[:])+later), false
}

// Own returns the alias by which a task knows itself.
func Own(id addr.ID) netip.Addr {
	alias, _ := choice(id.Addr(), 0)
	return alias
}

// Aliases are those that one task or gateway has been shown. They are safe for concurrent use. The zero value is a gateway's.
type Aliases struct {
	self addr.ID
	used atomic.Bool

	mu              sync.Mutex
	other           map[netip.Addr]netip.Addr // both ways
	entries         []byte                    // a task's own is first
	late, outsiders int
	record          Record
	recorded        int
}

// A Record keeps a task's entries for the next agent that opens its device.
type Record interface {
	io.WriterAt
	Read() ([]byte, error)
}

// NewAliases returns those of a task that has yet to use IPv4.
func NewAliases(self addr.ID) *Aliases { return &Aliases{self: self} }

// Used reports whether the task may have a connection of IPv4.
func (t *Aliases) Used() bool { return t.used.Load() }

// use reports false if that cannot be recorded.
func (t *Aliases) use() bool {
	if t.self == 0 || t.Used() {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(t.self.Addr(), Own(t.self))
	return t.save() == nil
}

// Show returns an address's alias, which is for good. It returns the zero Addr if it can give none.
func (t *Aliases) Show(a netip.Addr) netip.Addr {
	alias, fixed := choice(a, 0)
	if !t.use() {
		return netip.Addr{}
	} else if fixed {
		return alias
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if full := late.Contains(alias) && t.late >= mostLate || Outsiders.Contains(alias) && t.outsiders >= mostOutsiders; !full && !t.other[a].IsValid() {
		for later := uint32(1); t.other[alias].IsValid(); later++ {
			alias, _ = choice(a, later)
		}
		t.add(a, alias)
	}
	if t.save() != nil {
		return netip.Addr{}
	}
	return t.other[a]
}

// Shown is Show without giving a new one.
func (t *Aliases) Shown(a netip.Addr) netip.Addr {
	if alias, fixed := choice(a, 0); fixed || a == t.self.Addr() {
		return alias
	}
	return t.find(a)
}

// Meant returns the address that an IPv4 one stands for, or else the zero Addr.
func (t *Aliases) Meant(alias netip.Addr) netip.Addr {
	switch {
	case early.Contains(alias) && alias != early.Addr():
		return addr.ID(number(alias) % size(early)).Addr()
	case isOutside(alias):
		return embed(alias)
	case !t.Used() && t.self != 0 && alias == Own(t.self):
		return t.self.Addr()
	}
	return t.find(alias)
}

func (t *Aliases) find(a netip.Addr) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.other[a]
}

// add passes over an entry of which either half is taken.
func (t *Aliases) add(a, alias netip.Addr) {
	if t.other[a].IsValid() || t.other[alias].IsValid() {
		return
	} else if t.other == nil {
		t.other = map[netip.Addr]netip.Addr{}
	}
	t.other[a], t.other[alias] = alias, a
	t.entries = append(append(t.entries, a.AsSlice()...), alias.AsSlice()...)
	if Outsiders.Contains(alias) {
		t.outsiders++
	} else {
		t.late++
	}
}

func (t *Aliases) save() error {
	if t.record != nil && t.recorded < len(t.entries) {
		if _, err := t.record.WriteAt(t.entries[t.recorded:], int64(t.recorded)); err != nil {
			return err
		}
		t.recorded = len(t.entries)
	}
	t.used.Store(len(t.entries) > 0)
	return nil
}

func (t *Aliases) merge(entries []byte) error {
	for e := range slices.Chunk(entries[:len(entries)-len(entries)%entrySize], entrySize) {
		t.add(netip.AddrFrom16([16]byte(e)), netip.AddrFrom4([4]byte(e[16:])))
	}
	return t.save()
}

// Keep takes what a record has, and from then on shows no alias that it lacks.
func (t *Aliases) Keep(r Record) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	entries, err := r.Read()
	if err != nil {
		return err
	}
	t.record, t.recorded = r, 0
	return t.merge(entries)
}

// Tell encodes the entries from a mark on, which it advances, for Learn on another machine.
func (t *Aliases) Tell(b []byte, mark *int) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	news := t.entries[*mark:]
	*mark = len(t.entries)
	return append(be.AppendUint32(b, uint32(len(news))), news...)
}

// Learn reads what Tell wrote, and no more.
func (t *Aliases) Learn(r io.Reader) error {
	var length uint32
	if err := binary.Read(r, be, &length); err != nil {
		return err
	} else if length > (mostLate+mostOutsiders)*entrySize {
		return errors.New("the task has too many IPv4 aliases")
	}
	entries := make([]byte, length)
	if _, err := io.ReadFull(r, entries); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.merge(entries)
}
