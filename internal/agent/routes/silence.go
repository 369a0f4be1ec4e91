package routes

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const (
	// Routers are away once they have been silent for awayAfter, which takes more than a few losses. The verdict
	// lapses if no packet has needed them for awayLasts, which spans a stream's longest wait.
	awayAfter = 500 * time.Millisecond
	awayLasts = 2 * time.Second

	// sweepEvery is how often a host looks for routers that are away. It leaves half of the 2 s for the packets that wait.
	sweepEvery = time.Second
	// nextReplicaAfter leaves time for a dead replica within the 2 s.
	nextReplicaAfter = 500 * time.Millisecond
)

// A silence is what a host's packets have found out together about routers that do not answer, so that each need not.
type silence struct {
	holds       bool
	since, last time.Time // when it was first and last noted, with no sign of a router between
	swept       time.Time

	replica int // the rank of the one that was last asked for the routers
	asked   time.Time
	listed  bool // the store has named them since
}

func (s *silence) end() {
	s.holds = false
	s.interrupt()
}

func (s *silence) interrupt() { s.since, s.last = time.Time{}, time.Time{} }

func (s *silence) note(now time.Time) {
	if now.Sub(s.last) >= awayLasts {
		s.since = now
	}
	s.holds, s.last = true, now
}

// ask reports whether it is time to ask a replica. A host stays with one that answers.
func (s *silence) ask(now time.Time) bool {
	switch waited := now.Sub(s.asked); {
	case waited < nextReplicaAfter, s.listed && waited < sweepEvery:
		return false
	case !s.listed:
		s.replica++
	}
	s.asked, s.listed = now, false
	return true
}

// NoteSilence records that a packet needs a router, and that all have been tried in vain. They may have been replaced
// while the host was cut off, so it asks the store, by the caller's sender.
func (t *Table) NoteSilence(now time.Time, sender wire.Sender) {
	r := &t.Routers
	r.mu.Lock()
	r.silence.note(now)
	due := r.silence.ask(now)
	replica := r.silence.replica
	r.mu.Unlock()
	if due && t.cfg.AskStore != nil {
		t.cfg.AskStore(sender, int(addr.Affinity(t.cfg.Self, 0)>>40)+replica)
	}
}

// Heard takes the sender of a packet that has crossed a router.
func (r *Routers) Heard(from addr.Locator) {
	if slices.Contains(r.ranked, from) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.silence.interrupt()
	}
}

// Silent reports whether no router has worked since Table.NoteSilence.
func (r *Routers) Silent() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.silence.holds
}

// Away reports whether the routers have been silent for so long that only a sweep should try them again.
func (r *Routers) Away(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.silence
	return s.last.Sub(s.since) >= awayAfter && now.Sub(s.last) < awayLasts
}

// SweepDue reports whether it is time to send one packet through every router that is away.
func (r *Routers) SweepDue(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Sub(r.silence.swept) >= sweepEvery
}

// NoteSweep records that one has been sent.
func (r *Routers) NoteSweep(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silence.swept = now
}
