package routes

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
)

// preferFor is how long a host stays with a router that has worked. It then tries its own again, so that
// one which has come back gets its share.
const preferFor = 10 * time.Second

// Routers ranks the routers for one host: by rendezvous hashing, from one of its zone on.
// A rank may be any number from zero: they wrap. Its methods may run in parallel.
type Routers struct {
	ranked []addr.Locator
	near   []addr.Locator // those of its zone, by the last bulletin that listed routers

	mu        sync.Mutex // guards the rest; only packets that need a router take it
	preferred int
	until     time.Time
	silence   silence
}

func (r *Routers) set(self addr.Locator, routers []addr.Locator) {
	ranked := slices.SortedFunc(slices.Values(routers), func(x, y addr.Locator) int {
		return cmp.Compare(addr.Affinity(self, y), addr.Affinity(self, x))
	})
	// A zone's routers fail together, so those of other zones take every second rank.
	for i := 0; i < min(2*len(r.near), len(ranked)); i++ {
		wanted := func(router addr.Locator) bool { return slices.Contains(r.near, router) == (i%2 == 0) }
		if at := slices.IndexFunc(ranked[i:], wanted); at > 0 {
			router := ranked[i+at]
			copy(ranked[i+1:], ranked[i:i+at])
			ranked[i] = router
		}
	}
	if !slices.Equal(ranked, r.ranked) {
		r.ranked, r.preferred = ranked, 0
		r.silence.interrupt()
	}
}

// All returns the routers in order of rank. The caller must not change them.
func (r *Routers) All() []addr.Locator { return r.ranked }

// At returns the router of a rank, or zero if there is none.
func (r *Routers) At(rank int) addr.Locator {
	if len(r.ranked) == 0 {
		return 0
	}
	return r.ranked[rank%len(r.ranked)]
}

// First returns the rank to try first.
func (r *Routers) First(now time.Time) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Before(r.until) {
		return r.preferred
	}
	return 0
}

// Prefer puts a router that has just worked first, for a while.
func (r *Routers) Prefer(now time.Time, router addr.Locator) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silence.end()
	if rank := slices.Index(r.ranked, router); rank >= 0 && (rank != r.preferred || !now.Before(r.until)) {
		r.preferred, r.until = rank, now.Add(preferFor)
	}
}
