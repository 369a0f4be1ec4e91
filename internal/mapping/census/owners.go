package census

import (
	"cmp"
	"iter"
	"slices"

	"perch.example/perch/addr"
)

// A Claim is a copy and its host.
type Claim struct {
	Copy
	At addr.Locator
}

const window = 1 << 17

// Owners yields the one copy of each task that goes on, among those of the given hosts, in identifier order. It settles
// a window of identifiers at a time, and so holds nothing for each task.
//
// A host that gives its account has first given up every move that it had not released, so a running
// copy stays where it is. An arriving copy goes on only on its source's word that it released: without
// that, the source may have run on from the checkpoint.
func Owners(hosts map[addr.Locator]*Host) iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		released, lists := make(map[addr.Revision]bool), make([]list, 0, len(hosts))
		for at, h := range hosts {
			for c := range h.All() {
				if c.Stage == Released {
					released[c.Move] = true
				}
			}
			if c := h.cursor(); c.next() {
				lists = append(lists, list{*c, at})
			}
		}
		for best := make([]Claim, window); len(lists) > 0; clear(best) {
			first := slices.MinFunc(lists, func(a, b list) int { return cmp.Compare(a.ID, b.ID) }).ID
			for i := range lists {
				lists[i].take(best, first, released)
			}
			for i := range best {
				if best[i].ID != 0 && !yield(best[i]) {
					return
				}
			}
			lists = slices.DeleteFunc(lists, func(l list) bool { return l.ID == 0 })
		}
	}
}

// A list is what is left of one host's copies. Its ID is 0 once that is none.
type list struct {
	cursor
	at addr.Locator
}

// take improves the best claims, which are to the identifiers from first on.
func (l *list) take(best []Claim, first addr.ID, released map[addr.Revision]bool) {
	for l.ID != 0 && l.ID-first < addr.ID(len(best)) {
		c, rival := Claim{l.Copy, l.at}, &best[l.ID-first]
		if goesOn := c.Stage == Running || c.Stage == Arriving && released[c.Move]; goesOn && (rival.ID == 0 || newestFirst(c, *rival) < 0) {
			*rival = c
		}
		if !l.next() {
			l.ID = 0
		}
	}
}

func newestFirst(a, b Claim) int {
	return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(max(b.Version, b.Move), max(a.Version, a.Move)), cmp.Compare(a.At, b.At))
}
