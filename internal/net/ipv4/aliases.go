// Package ipv4 lets programs that have only IPv4 use the tasks' network. Packets are translated at a task's or a
// gateway's device, so all else in Perch sees IPv6. See journal/ipv4.md.
package ipv4

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/aliases"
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
	case isTask && id < aliases.FirstLate:
		return nth(early, uint32(id)), true
	case Embedded(a).IsValid():
		return Embedded(a), true
	case addr.IsOutside(a):
		pool = Outsiders
	case !isTask:
		return netip.Addr{}, true
	}
	return nth(pool, aliases.Hash(whole)+later), false
}

// Own returns the alias by which a task knows itself.
func Own(id addr.ID) netip.Addr {
	alias, _ := choice(id.Addr(), 0)
	return alias
}

// Aliases are those that one task has been shown. They are safe for concurrent use.
type Aliases struct {
	self addr.ID
	own  netip.Addr
	used atomic.Bool

	mu              sync.Mutex
	other           map[netip.Addr]netip.Addr // both ways
	entries         []byte                    // a task's own is first
	late, outsiders int
	record          Record
	recorded        int

	notes   map[side]*note
	shifted map[flow]side // by their flows on the wire
	free    []int         // offsets of entries
}

// A Record keeps a task's entries for the next agent that opens its device.
type Record interface {
	io.WriterAt
	Read() ([]byte, error)
}

// NewAliases returns those of a task that has yet to use IPv4.
func NewAliases(self addr.ID) *Aliases {
	return &Aliases{self: self, own: Own(self), notes: map[side]*note{}, shifted: map[flow]side{}}
}

// Used reports whether the task may have a connection of IPv4.
func (t *Aliases) Used() bool { return t.used.Load() }

// Use notes that it may.
func (t *Aliases) Use() {
	if t.Used() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.use()
	_ = t.save() // an agent that finds no record looks at the task's sockets
}

func (t *Aliases) use() {
	t.add(t.self.Addr(), t.own)
	t.used.Store(true)
}

// Show returns an address's alias, which is for good. It returns the zero Addr if it can give none.
func (t *Aliases) Show(a netip.Addr) netip.Addr {
	alias, fixed := choice(a, 0)
	if t.Use(); fixed {
		return alias
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if full := late.Contains(alias) && t.late >= mostLate || Outsiders.Contains(alias) && t.outsiders >= mostOutsiders; full || t.other[a].IsValid() {
		return t.other[a]
	}
	for later := uint32(1); t.other[alias].IsValid(); later++ {
		alias, _ = choice(a, later)
	}
	if t.save(slices.Concat(a.AsSlice(), alias.AsSlice())...) != nil {
		return netip.Addr{}
	}
	t.add(a, alias)
	return alias
}

// Shown is Show without giving a new one.
func (t *Aliases) Shown(a netip.Addr) netip.Addr {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.shown(a)
}

func (t *Aliases) shown(a netip.Addr) netip.Addr {
	if alias := t.other[a]; alias.IsValid() {
		return alias
	} else if alias, fixed := choice(a, 0); fixed || a == t.self.Addr() {
		return alias
	}
	return netip.Addr{}
}

// Meant returns the address that an IPv4 one stands for, or else the zero Addr.
func (t *Aliases) Meant(alias netip.Addr) netip.Addr {
	if a := fixedMeaning(alias); a.IsValid() {
		return a
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.meant(alias)
}

func (t *Aliases) meant(alias netip.Addr) netip.Addr {
	if alias == t.own {
		return t.self.Addr()
	}
	return cmp.Or(fixedMeaning(alias), t.other[alias])
}

// fixedMeaning is Meant for an alias that needs no table.
func fixedMeaning(alias netip.Addr) netip.Addr {
	switch {
	case early.Contains(alias) && alias != early.Addr():
		return addr.ID(number(alias) % size(early)).Addr()
	case isOutside(alias):
		return embed(alias)
	}
	return netip.Addr{}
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

// save records the entries, and one that is about to be added.
func (t *Aliases) save(next ...byte) error {
	if t.record == nil || t.recorded == len(t.entries)+len(next) {
		return nil
	}
	_, err := t.record.WriteAt(append(t.entries[t.recorded:], next...), int64(t.recorded))
	if err == nil {
		t.recorded = len(t.entries) + len(next)
	}
	return err
}

func (t *Aliases) merge(entries []byte) {
	var notes [][]byte // which may come before their peers' aliases
	for e := range slices.Chunk(entries[:len(entries)-len(entries)%entrySize], entrySize) {
		if t.use(); t.isNote(e) {
			notes = append(notes, e)
		} else if alias := netip.AddrFrom4([4]byte(e[16:])); Range.Contains(alias) { // a record that was removed has holes
			t.add(netip.AddrFrom16([16]byte(e)), alias)
		}
	}
	for _, e := range notes {
		t.mergeNote(e)
	}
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
	t.merge(entries)
	for len(t.entries)+entrySize <= len(entries) { // so that no old note is left at its end
		t.addFreeEntry()
	}
	return t.save()
}

// Rewrite writes the whole record again, since it may have been removed.
func (t *Aliases) Rewrite() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recorded = 0
	return t.save()
}

// Tell encodes the aliases from a mark on, which it advances, and all the notes, for Learn on another machine.
func (t *Aliases) Tell(b []byte, mark *int) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	var news []byte
	for e := range slices.Chunk(t.entries[*mark:], entrySize) {
		if !t.isNote(e) {
			news = append(news, e...)
		}
	}
	for _, n := range t.notes {
		news = append(news, t.entries[n.offset:][:entrySize]...)
	}
	*mark = len(t.entries)
	return append(be.AppendUint32(b, uint32(len(news))), news...)
}

// Learn reads what Tell wrote, and no more.
func (t *Aliases) Learn(r io.Reader) error {
	var length uint32
	if err := binary.Read(r, be, &length); err != nil {
		return err
	} else if length > (mostLate+mostOutsiders+mostNotes)*entrySize {
		return errors.New("the task has too many IPv4 aliases")
	}
	entries := make([]byte, length)
	if _, err := io.ReadFull(r, entries); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for s, n := range t.notes {
		t.recorded = min(t.recorded, n.offset) // one write for all
		t.dropNote(s)
	}
	t.merge(entries)
	return t.save()
}
