package roster

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A Change is what an operator can ask for. Either address may be 0.
type Change struct{ Joining, Leaving addr.Locator }

// Changes are the last ones made, less any whose replicas have been named in a later one. A roster alone cannot tell
// the repeat of a change from a mistyped address. They are never changed in place.
type Changes []Change

const maxChanges = 32

// After returns the changes once one roster has followed another. To drop a newcomer counts as removing it.
func (c Changes) After(old, next Roster) Changes {
	var made Change
	if m, ok := old.Promoted(); ok && m.Replaces != m.Address {
		made.Joining = m.Address
	}
	for _, m := range old {
		if !next.Lists(m.Address) {
			made.Leaving = m.Address
		}
	}
	named := func(at addr.Locator) bool {
		return at != 0 && (at == made.Joining || at == made.Leaving || next.Lists(at) && !old.Lists(at))
	}
	c = slices.DeleteFunc(slices.Clone(c), func(o Change) bool { return named(o.Joining) || named(o.Leaving) })
	if made != (Change{}) {
		c = append(c, made)
	}
	return c[max(len(c)-maxChanges, 0):]
}

// Append appends the encoding to b.
func (c Changes) Append(b []byte) []byte {
	b = packed.AppendUints(b, uint64(len(c)))
	for _, made := range c {
		b = packed.AppendUints(b, uint64(made.Joining), uint64(made.Leaving))
	}
	return b
}

// ReadChanges is the inverse of Append.
func ReadChanges(in *packed.Reader) (c Changes) {
	for range in.UpTo(maxChanges) {
		c = append(c, Change{addr.Locator(in.Uint()), addr.Locator(in.Uint())})
	}
	return c
}
