package feed

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// cordons are the cordoned hosts, which a router keeps for a store that is restored. They go by the store's number for
// each, since a host that stays cordoned may register elsewhere.
type cordons map[uint32]addr.Locator

// Cordoned returns the locators of the cordoned hosts, sorted. It lacks those that the store's first edition cordoned.
func (s *State) Cordoned() []addr.Locator {
	return slices.Compact(slices.Sorted(maps.Values(s.cordons)))
}

// HasCordon reports whether Cordoned covers a host.
func (s *State) HasCordon(host uint32) bool {
	_, cordoned := s.cordons[host]
	return cordoned
}

// NoteCordon adds a cordon that no change leads to. It counts as a write.
func (s *State) NoteCordon(host uint32, at addr.Locator) {
	if s.cordons == nil {
		s.cordons = make(cordons)
	}
	s.cordons[host] = at
}

// ForgetCordon undoes NoteCordon.
func (s *State) ForgetCordon(host uint32) { delete(s.cordons, host) }

func (s *State) applyCordon(c Change) {
	switch {
	case c.Kind == HostCordoned, c.Kind == HostRegistered && s.HasCordon(c.Host()):
		s.NoteCordon(c.Host(), c.Locator)
	case c.Kind == HostUncordoned, c.Kind == HostRetired:
		s.ForgetCordon(c.Host())
	}
}

func (c cordons) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(c)))
	for _, host := range slices.Sorted(maps.Keys(c)) {
		b = packed.AppendUints(b, uint64(host), uint64(c[host]))
	}
	return b
}

func (s *State) decodeCordons(r *packed.Reader) {
	for range r.Count(2) {
		s.NoteCordon(uint32(r.UpTo(math.MaxUint32)), addr.Locator(r.Uint()))
	}
}
