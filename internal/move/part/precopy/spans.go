package precopy

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A Span is the addresses from Start up to End.
type Span struct{ Start, End uint64 }

// Size is in bytes.
func (s Span) Size() uint64 { return s.End - s.Start }

// Meets reports whether two spans have an address in common.
func (s Span) Meets(o Span) bool { return s.Start < o.End && o.Start < s.End }

func (s Span) contains(o Span) bool { return s.Start <= o.Start && o.Start < o.End && o.End <= s.End }

func (s Span) shifted(by uint64) Span { return Span{s.Start + by, s.End + by} }

// inner returns the whole units in a span, which may be none. A unit is a power of two.
func (s Span) inner(unit uint64) Span {
	start := (s.Start + unit - 1) &^ (unit - 1)
	return Span{start, max(start, s.End&^(unit-1))}
}

// cut divides a span at the multiples of a unit.
func (s Span) cut(unit uint64) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for at := s.Start &^ (unit - 1); max(at, s.Start) < s.End; at += unit {
			if !yield(Span{max(at, s.Start), min(at+unit, s.End)}) {
				return
			}
		}
	}
}

func (s Span) bounds() Span { return s }

// overlapping returns the items that meet a span. They are in order, and do not meet each other.
func overlapping[T interface{ bounds() Span }](all []T, s Span) []T {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].bounds().End > s.Start }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].bounds().Start >= s.End })]
}

// A set is spans in order, none of which touch.
type set []Span

func setOf(spans ...Span) (all set) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.Start, b.Start) }) {
		all.add(s)
	}
	return all
}

// add takes spans that begin no earlier than the last.
func (a *set) add(spans ...Span) {
	for _, s := range spans {
		if n := len(*a); n > 0 && (*a)[n-1].End >= s.Start {
			(*a)[n-1].End = max((*a)[n-1].End, s.End)
		} else if s.Start < s.End {
			*a = append(*a, s)
		}
	}
}

func (a set) size() (bytes uint64) {
	for _, s := range a {
		bytes += s.Size()
	}
	return bytes
}

// marks says of each page of a span whether it is in the set.
func (a set) marks(s Span) []bool {
	marks := make([]bool, s.Size()/page)
	for _, part := range overlapping(a, s) {
		for at := max(part.Start, s.Start); at < min(part.End, s.End); at += page {
			marks[(at-s.Start)/page] = true
		}
	}
	return marks
}

func (a set) plus(b set) (both set) {
	for len(a) > 0 && len(b) > 0 {
		if b[0].Start < a[0].Start {
			a, b = b, a
		}
		both.add(a[0])
		a = a[1:]
	}
	both.add(a...)
	both.add(b...)
	return both
}

// bridged also has the gaps that are no longer than some bytes.
func (a set) bridged(longest uint64) (joined set) {
	for _, s := range a {
		if n := len(joined); n > 0 && s.Start-joined[n-1].End <= longest {
			s.Start = joined[n-1].End
		}
		joined.add(s)
	}
	return joined
}

func (a set) within(b set) set { return a.minus(a.minus(b)) }

func (a set) minus(b set) (rest set) {
	for _, s := range a {
		for len(b) > 0 && b[0].End <= s.Start {
			b = b[1:]
		}
		for _, hole := range b {
			if hole.Start >= s.End {
				break
			}
			rest.add(Span{s.Start, max(s.Start, hole.Start)})
			s.Start = hole.End
		}
		rest.add(Span{s.Start, max(s.Start, s.End)})
	}
	return rest
}
