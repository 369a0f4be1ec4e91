package feed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/version"
)

// A Notice says that a task may soon lose its name, or that a router may soon be removed. The store commits that only
// once the routers concerned have the notice. So a router that is then cut off knows which of its answers may be out of
// date. A notice ends with the change that it announces, or is withdrawn.
type Notice struct {
	Task   addr.ID
	Router addr.Locator
}

// Compare orders notices.
func (n Notice) Compare(other Notice) int {
	return cmp.Or(cmp.Compare(n.Task, other.Task), cmp.Compare(n.Router, other.Router))
}

// Noticed returns the revision at which a notice that still stands was given, or zero.
func (s *State) Noticed(n Notice) addr.Revision { return s.notices[n] }

// Notices returns those that stand, in order.
func (s *State) Notices() []Notice { return slices.SortedFunc(maps.Keys(s.notices), Notice.Compare) }

// HasNotices reports whether any stands.
func (s *State) HasNotices() bool { return len(s.notices) > 0 }

func (s *State) giveNotice(c Change) error {
	if (c.ID == 0) == (c.Locator == 0) {
		return fmt.Errorf("a notice names task %d and router %v", uint64(c.ID), c.Locator)
	}
	if s.notices == nil {
		s.notices = make(map[Notice]addr.Revision)
	}
	s.notices[Notice{c.ID, c.Locator}] = c.Revision
	s.RaiseVersion(version.V5) // a router may not have been told, and earlier snapshots have no room for notices
	return nil
}

// endNotices follows each change.
func (s *State) endNotices(c Change) {
	switch c.Kind {
	case TaskNamed, TaskDeleted:
		delete(s.notices, Notice{Task: c.ID})
	case RouterRemoved:
		delete(s.notices, Notice{Router: c.Locator})
	case NoticeWithdrawn:
		delete(s.notices, Notice{c.ID, c.Locator})
	default:
	}
}

func (s *State) appendNotices(b []byte) []byte {
	b = packed.AppendUints(b, uint64(len(s.notices)))
	for _, n := range s.Notices() {
		b = packed.AppendUints(b, uint64(n.Task), uint64(n.Router), uint64(s.notices[n]))
	}
	return b
}

func (s *State) decodeNotices(r *packed.Reader) {
	for range r.Count(3) {
		c := Change{ID: addr.ID(r.Uint()), Locator: addr.Locator(r.Uint()), Revision: addr.Revision(r.UpTo(uint64(s.revision)))}
		if err := s.giveNotice(c); err != nil {
			r.Failf("%v", err)
			return
		}
	}
}
