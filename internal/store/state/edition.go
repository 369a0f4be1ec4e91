package state

import "slices"

// An edition is a set of layouts and of rules for commands, and each cluster version has one. A log entry names the
// edition of its layouts, and is applied under the latest that the log has entered. So a release that changes what a
// command does keeps the old rule behind a test of Machine.edition. Op.check is no such rule: it runs only when
// a command is proposed, and may change freely.
type edition uint8

// The numbers are part of the stored format.
const (
	edition1 edition = iota + 1
	edition2
	edition3
	edition4
	edition5
	edition6

	latestEdition = edition6
)

// upgrades convert the state when the log enters an edition. That is one place in the log, so replicas
// agree however they came by their state. A conversion in Restore would not be.
var upgrades = [latestEdition + 1][]func(*Machine){
	edition2: {upgradeCordons, noteOccupants},
}

// enter brings the machine up to an edition.
func (m *Machine) enter(e edition) {
	for m.edition < e {
		m.edition++
		m.feed.RaiseVersion(m.layouts().version())
		for _, upgrade := range upgrades[m.edition] {
			upgrade(m)
		}
	}
}

// An amendable operation has a rule that changed within an edition. The new one is behind a test of Machine.amended.
type amendable interface {
	// amends reports whether the new rule would now give another outcome than the old.
	amends(*Machine) bool
}

// amendedBit marks the opcode of a command that follows the new rule. It is part of the stored format.
const amendedBit = 1 << 6

// Amend returns a command as the leader must propose it. The mark is no part of a request's identity. It is set only
// where it matters, since older builds cannot read it.
func (m *Machine) Amend(c Command) Command {
	if op, ok := c.op.(amendable); ok && op.amends(m) {
		c.encoded = slices.Clone(c.encoded)
		c.encoded[0] |= amendedBit
	}
	return c
}

// Amended reports whether Amend has marked the command.
func (c Command) Amended() bool { return c.encoded[0]&amendedBit != 0 }

// added codes the fields that a type gained in an edition. Data from before it leaves them zero. While
// they are all zero they add nothing to a hash, so digests and the contents of requests stay as they were.
// In an Outcome, which is kept in its hashed form, they must come last. Writing an earlier edition leaves them out.
func added(c *codec, in edition, fields func()) {
	if c.in != nil {
		if c.edition == bare && c.in.Len() > 0 || c.edition >= in {
			if c.in.Bool() {
				fields()
			}
		}
		return
	}
	start, sink := len(c.out), c.sink
	c.out, c.sink = append(c.out, 1), nil // no spilling, since the bytes may be taken back
	fields()
	c.sink = sink
	used := slices.ContainsFunc(c.out[start+1:], func(b byte) bool { return b != 0 })
	if used {
		c.needs = max(c.needs, in)
	}
	switch {
	case c.upTo != 0 && (!used || in > c.upTo):
		c.out, c.blanks = c.out[:start], c.blanks+1
	case c.upTo != 0: // or it would be read as the first of the empty groups
		c.out, c.blanks = slices.Insert(c.out, start, make([]byte, c.blanks)...), 0
	case used && (c.edition == bare || c.edition >= in):
	case c.edition >= in:
		c.out = append(c.out[:start], 0)
	default:
		c.out = c.out[:start]
	}
}

// A section is a frozen part of the state that snapshots have gained since edition 1.
type section interface {
	code(*codec)
	// install puts the section into a machine that has all else, checks it, and adds its share of the
	// digest, which must be zero if it is empty. It is empty if the snapshot is older than it.
	install(*Machine) error
}

// sections freeze one section each, in the stored order. A census carries them over, but for the unsettled moves.
var sections = []func(*Machine) section{
	freezeRackCordons, freezeScheduler, freezeNotes, freezeAnnals, freezeUnsettled, freezeSpread,
	freezeReleases,
	freezeAbandoned,
	freezeMembership,
	freezeTenancy,
	freezeAttested,
	freezeSpreadGroups,
}

// edition2Sections is how many of them edition 2 has. The others must stay empty until the log enters edition 3.
const edition2Sections = 6

func freezeSections(m *Machine) []section {
	frozen := make([]section, len(sections))
	for i, freeze := range sections {
		frozen[i] = freeze(m)
	}
	return frozen
}

func (im *image) codeSections(c *codec) {
	n := len(im.sections)
	for n > 0 && omitted(im.sections[n-1], c.edition) {
		n--
	}
	if c.edition == edition2 {
		n = edition2Sections
	}
	if number(c, &n); n > len(im.sections) {
		c.in.Failf("%d sections, where this build knows %d", n, len(im.sections))
		return
	}
	for _, s := range im.sections[:n] {
		s.code(c)
	}
}

// omitted reports whether a section is left out if it comes last, so that builds which lack it can read the rest.
func omitted(s section, e edition) bool {
	switch s := s.(type) {
	case *attested:
		return *s == 0 || e < edition4
	case *spreadGroups:
		return len(*s) == 0
	}
	return false
}

func (im *image) addSections(m *Machine) error {
	for _, s := range im.sections {
		if err := s.install(m); err != nil {
			return err
		}
	}
	return nil
}
