package store

import (
	"sync"
	"time"

	"perch.example/perch/internal/node/rpc"
)

// An empty store that gets datagrams under an unknown key may have been made anew under a live fleet, whose key a revocation
// has replaced. It holds callers off until a router has shown its receipt and been heard. Anyone can send such datagrams,
// so it does so for longestDeafness at most.
const longestDeafness, deafnessLingers = 5 * time.Second, time.Second

var errDeaf = rpc.Overloaded("the new store is finding out whether a fleet with another datagram key is its own")

// deafness is when datagrams came that no key opens.
type deafness struct {
	mu          sync.Mutex
	first, last time.Time
}

func (d *deafness) note(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last = now; d.first.IsZero() {
		d.first = now
	}
}

// mayBeDeaf runs on the log's thread.
func (s *Store) mayBeDeaf(now time.Time) bool {
	if s.core.Machine.Revision() > 0 {
		return false
	}
	d := &s.deafness
	d.mu.Lock()
	defer d.mu.Unlock()
	return now.Sub(d.first) < longestDeafness && now.Sub(d.last) < deafnessLingers
}
