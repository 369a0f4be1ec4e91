package kernelstate

import (
	"bytes"
	"fmt"
	"strings"
)

// A Difference is a reason not to let a copy run in a process's place.
type Difference struct {
	Kind  Kind
	Entry Key
	// Member is a path within the entry, as in "cred.uid". It is empty if the difference is of the whole entry.
	Member string
	// Detail is for people. It has the two values, or what is in the way.
	Detail string
	// Bits are those that differ, if the member is a number.
	Bits uint64
}

// IsOfPositionLock reports whether two open files differ only in FMODE_ATOMIC_POS, which some kernels give a new memfd and others do
// not. No table can leave that bit out, since release 0.7 sends it.
func (d Difference) IsOfPositionLock() bool {
	const atomicPosition = 1 << 15
	return d.Entry.Class == Descriptor && d.Member == "f_mode" && d.Bits == atomicPosition
}

// Path names the entry and the member, as in "thread[1].cred.uid" or "fd[4].object.sk.inet_conn.icsk_user_timeout".
func (d Difference) Path() string { return join(d.Entry.String(), d.Member) }

func (d Difference) String() string { return d.Path() + ": " + d.Detail }

// A Kind says what is wrong with a member.
type Kind uint8

const (
	// Unequal says that the member has another value in the copy.
	Unequal Kind = iota
	// Missing says that only the source has the thread, area, descriptor, watch or structure.
	Missing
	// Extra says that only the copy has it.
	Extra
	// Undeclared says that a pointer or a list leads to something that no table describes.
	Undeclared
	// Unsupported says that the state is of a known kind which cannot be compared, as most types of descriptor are.
	Unsupported
	// Unreadable says that a structure could not be read. If the process was running, another snapshot may succeed.
	Unreadable
	kinds
)

// IsObstacle reports whether the kind is of one snapshot alone.
func (k Kind) IsObstacle() bool { return k >= Undeclared }

// A Phase says which members are expected to be equal.
type Phase uint8

const (
	// Frozen compares everything. Both processes must have been stopped, and their packets held.
	Frozen Phase = iota
	// Running leaves out what changes as a process runs, such as offsets, sequence numbers and pending signals.
	Running
)

// Compare returns the obstacles of both snapshots, and then every way in which the copy differs from the source.
func Compare(source, standby *Snapshot, phase Phase) []Difference {
	if source.schema == nil || standby.schema == nil {
		return []Difference{{Kind: Unreadable, Detail: "no snapshot was taken"}}
	}
	c := comparison{
		source: source, standby: standby, phase: phase, pairings: map[[2]*shape][]fieldPair{},
		sameSchema: bytes.Equal(source.schema.encoded, standby.schema.encoded),
	}
	c.found = append(c.found, source.obstacles...)
	for _, d := range standby.obstacles {
		d.Detail += ", in the copy"
		c.found = append(c.found, d)
	}
	ours, theirs := source.entries, standby.entries
	for len(ours) > 0 || len(theirs) > 0 {
		count := 0
		if len(theirs) > 0 {
			count = covered(ours, theirs[0].key)
		}
		switch {
		case count > 0:
			for _, e := range ours[:count] {
				c.entry(e, theirs[0])
			}
			ours, theirs = ours[count:], theirs[1:]
		case len(theirs) == 0 || len(ours) > 0 && ours[0].key.compare(theirs[0].key) < 0:
			c.key = ours[0].key
			c.report(Missing, "", "only the source has it")
			ours = ours[1:]
		default:
			c.key = theirs[0].key
			c.report(Extra, "", "only the copy has it")
			theirs = theirs[1:]
		}
	}
	return c.found
}

// covered returns how many of the source's next entries one of the copy's stands for. That is more than one where the
// kernel has merged the copy's areas, which is harmless. The reverse is not, since mremap fails across two areas.
func covered(source []entry, k Key) int {
	if len(source) > 0 && source[0].key == k {
		return 1
	}
	next := k.Number
	for i, e := range source {
		if k.Class != Area || e.key.Class != Area || e.key.Number != next {
			break
		}
		next = e.key.item
		if next == k.item {
			return i + 1
		}
	}
	return 0
}

type comparison struct {
	source, standby *Snapshot
	phase           Phase
	sameSchema      bool
	pairings        map[[2]*shape][]fieldPair
	found           []Difference

	key  Key
	path []string
}

// A side reads one snapshot's entry.
type side struct {
	schema *schema
	in     [streams]cursor
}

func (s *Snapshot) sideOf(e entry) side {
	return side{s.schema, [streams]cursor{{rest: e.data[settledStream]}, {rest: e.data[liveStream]}}}
}

// next returns the shape of the next child, or nil after the last.
func (s *side) next() *shape {
	index := int(s.in[settledStream].byte())
	if index > len(s.schema.shapes) {
		s.in[settledStream].fail()
		return nil
	}
	if index == 0 {
		return nil
	}
	return &s.schema.shapes[index-1]
}

func (s *side) words(of *shape) (words [streams][]byte) {
	for in := range words {
		words[in] = s.in[in].take(8 * uint64(of.Words[in]))
	}
	return words
}

func (s *side) failed() bool { return s.in[settledStream].failed || s.in[liveStream].failed }

// skip passes over a record.
func (s *side) skip(of *shape, depth int) {
	if depth > 2*maxDepth {
		s.in[settledStream].fail()
		return
	}
	s.words(of)
	for _, l := range of.Links {
		if l.Form != childrenForm {
			s.in[l.Stream].text()
			continue
		}
		s.skipChildren(depth)
	}
}

func (s *side) skipChildren(depth int) {
	for child := s.next(); child != nil; child = s.next() {
		s.skip(child, depth+1)
	}
}

// atEnd reports whether a link has no more children.
func (s *side) atEnd() bool { return bytes.HasPrefix(s.in[settledStream].rest, []byte{0}) }

func (c *comparison) report(kind Kind, member, detail string) {
	var path string
	for _, step := range c.path {
		path = join(path, step)
	}
	c.found = append(c.found, Difference{Kind: kind, Entry: c.key, Member: join(path, member), Detail: detail})
}

func (c *comparison) entry(ours, theirs entry) {
	if c.sameSchema && bytes.Equal(ours.data[settledStream], theirs.data[settledStream]) &&
		(c.phase == Running || bytes.Equal(ours.data[liveStream], theirs.data[liveStream])) {
		return
	}
	a, b := c.source.sideOf(ours), c.standby.sideOf(theirs)
	c.key = ours.key
	c.children(&a, &b)
	if a.failed() || b.failed() {
		c.report(Unreadable, "", "its record is damaged")
	}
}

// children compares what a link leads to. A side is nil if its kernel lacks the link.
func (c *comparison) children(a, b *side) {
	if len(c.path) > 2*maxDepth {
		c.report(Unreadable, "", "its records are nested too deeply")
		return
	}
	for a != nil || b != nil {
		var ours, theirs *shape
		if a != nil {
			ours = a.next()
		}
		if b != nil {
			theirs = b.next()
		}
		if ours != nil && theirs != nil && ours.Name == theirs.Name {
			c.record(a, b, ours, theirs)
			continue
		}
		if ours == nil {
			a = nil
		} else {
			c.report(Missing, "", "only the source has this "+ours.Name)
			a.skip(ours, 0)
		}
		if theirs == nil {
			b = nil
		} else {
			c.report(Extra, "", "only the copy has this "+theirs.Name)
			b.skip(theirs, 0)
		}
	}
}

// A fieldPair is a member in both kernels. One side is nil if that kernel lacks it.
type fieldPair struct{ ours, theirs *field }

func (c *comparison) pairing(ours, theirs *shape) []fieldPair {
	pairs, ok := c.pairings[[2]*shape{ours, theirs}]
	if ok {
		return pairs
	}
	index := make(map[string]int, len(ours.Fields))
	for i := range ours.Fields {
		index[ours.Fields[i].Name] = i
		pairs = append(pairs, fieldPair{ours: &ours.Fields[i]})
	}
	for i := range theirs.Fields {
		if j, ok := index[theirs.Fields[i].Name]; ok {
			pairs[j].theirs = &theirs.Fields[i]
		} else {
			pairs = append(pairs, fieldPair{theirs: &theirs.Fields[i]})
		}
	}
	c.pairings[[2]*shape{ours, theirs}] = pairs
	return pairs
}

func (c *comparison) record(a, b *side, ours, theirs *shape) {
	ourWords, theirWords := a.words(ours), b.words(theirs)
	if a.failed() || b.failed() {
		return
	}
	for _, pair := range c.pairing(ours, theirs) {
		either := pair.ours
		if either == nil {
			either = pair.theirs
		}
		if either.Stream == liveStream && c.phase == Running {
			continue
		}
		our, their := either.Usual, either.Usual
		if f := pair.ours; f != nil {
			our = f.value(ourWords)
		}
		if f := pair.theirs; f != nil {
			their = f.value(theirWords)
		}
		if our != their {
			c.report(Unequal, either.Name, fmt.Sprintf("%#x in the source, and %#x in the copy", our, their))
			c.found[len(c.found)-1].Bits = our ^ their
		}
	}
	for left, right := ours.Links, theirs.Links; len(left) > 0 || len(right) > 0; {
		switch {
		case len(left) > 0 && len(right) > 0 && left[0] == right[0]:
			c.link(left[0], a, b)
			left, right = left[1:], right[1:]
		case len(right) == 0 || len(left) > 0 && left[0].Name <= right[0].Name:
			c.link(left[0], a, nil)
			left = left[1:]
		default:
			c.link(right[0], nil, b)
			right = right[1:]
		}
	}
}

func (c *comparison) link(l linkShape, a, b *side) {
	if l.Form == childrenForm {
		c.path = append(c.path, l.Name)
		if l.Optional && b != nil && (a == nil || a.atEnd()) {
			c.passOver(a, b)
		} else {
			c.children(a, b)
		}
		c.path = c.path[:len(c.path)-1]
		return
	}
	var our, their []byte
	if a != nil {
		our = a.in[l.Stream].text()
	}
	if b != nil {
		their = b.in[l.Stream].text()
	}
	if !bytes.Equal(our, their) && (l.Stream == settledStream || c.phase == Frozen) {
		c.report(Unequal, l.Name, fmt.Sprintf("%s in the source, and %s in the copy", l.Form.show(our), l.Form.show(their)))
	}
}

// passOver skips the children of a link, on each side that has the link.
func (c *comparison) passOver(sides ...*side) {
	for _, s := range sides {
		if s != nil {
			s.skipChildren(len(c.path))
		}
	}
}

func (f form) show(value []byte) string {
	switch {
	case f == numberForm:
		return fmt.Sprintf("%#x", place{0, 64}.in(value))
	case strings.ContainsFunc(string(value), func(r rune) bool { return r < ' ' || r > '~' }):
		return fmt.Sprintf("%.64x", value)
	default:
		return fmt.Sprintf("%q", value)
	}
}
