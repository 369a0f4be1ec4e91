package criu

import (
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"

	"perch.example/perch/internal/task/criu/precopy"
)

// A target of 0.5 passes over the parts of an omitted that it does not know, but refuses a stream that it does not know, and
// quotes its name. So the source names one for all that such a target would lose.

// demandPrefix begins that name. A release that adds to omitted needs a prefix of its own.
const demandPrefix = "state for release 0.6/"

// demands names all that only this release restores.
func (o *omitted) demands() (all []string) {
	for what, has := range map[string]bool{
		"open SQLite databases":          o.Databases.changeable,
		"an io_uring":                    o.Rings != nil,
		"an O_TMPFILE":                   o.Unnamed != nil,
		"a waiting stop signal":          o.Stops != nil,
		"another user's Unix connection": slices.ContainsFunc(o.Peers, func(p unixPeer) bool { return p.foreign }),
	} {
		if has {
			all = append(all, what)
		}
	}
	for _, f := range o.Inventory {
		if f.demanding {
			all = append(all, f.Trait)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

func (s *sender) demand(all []string) error {
	if len(all) == 0 {
		return nil
	}
	return s.stream(demandPrefix+strings.Join(all, ", "), func(io.Writer) error { return nil })
}

// A leniency reports whether a target of 0.5 keeps a value, or ordinary programs have it and do not miss it. In doubt it says no.
type leniency func(subject, json.RawMessage) bool

// fits05 returns the trait with a leniency. Without one, any unusual value keeps a task from such a target.
func (t trait) fits05(l leniency) trait {
	t.lenient = l
	return t
}

func when[T any](f func(subject, T) bool) leniency {
	return func(s subject, text json.RawMessage) bool {
		var value T
		return json.Unmarshal(text, &value) == nil && f(s, value)
	}
}

func always(subject, json.RawMessage) bool { return true }

// isBestEffort is for kernels that give that class to a thread which has chosen none.
func isBestEffort(_ subject, priority uintptr) bool {
	const classShift, bestEffort = 13, 2
	return priority>>classShift == bestEffort
}

func hasNoExtended(_ subject, a attributes) bool { return len(a.Extended) == 0 }

// criuKeepsLocks reports whether they belong to the open file, or else that is neither inherited nor mapped.
func criuKeepsLocks(s subject, all []lock) bool {
	return !slices.ContainsFunc(all, func(l lock) bool { return l.Kind == "POSIX" }) || !s.mayBeInherited() && !s.mayBeMapped()
}

func (s subject) mayBeInherited() (shared bool) {
	if s.pid == s.view.tree.Root {
		return false
	}
	err := eachDescriptor(s.view.tree, func(d descriptor) error {
		shared = shared || d.pid != s.pid && d.isTwin(s.descriptor)
		return nil
	})
	return shared || err != nil
}

func (s subject) mayBeMapped() bool {
	file, err := os.Stat(s.link())
	mappings, unlisted := s.mappings()
	return err != nil || unlisted != nil || slices.ContainsFunc(mappings, func(m precopy.Mapping) bool {
		if m.Lockable == 0 {
			return false
		}
		mapped, err := os.Stat(mappingLink(s.pid, m.Span))
		return err != nil || os.SameFile(file, mapped)
	})
}

// areJVMCounters reports whether locks only keep other JVMs from clearing those files away.
func areJVMCounters(s subject, all []mappedLock) bool {
	return !slices.ContainsFunc(all, func(l mappedLock) bool {
		name, _ := os.Readlink(mappingLink(s.pid, l.Span))
		return !strings.Contains(name, "/hsperfdata_")
	})
}
