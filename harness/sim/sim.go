package sim

import (
	"fmt"
	"io"
	"math"
	"runtime/debug"
	"time"

	"perch.example/perch/internal/store/state"
)

// A Rule is something that must hold in every run. docs/reference/guarantees.md gives the exact conditions.
type Rule string

// The rules.
const (
	Streams        Rule = "streams deliver in order, exactly once"
	Acknowledged   Rule = "a stream's error follows all that it acknowledged"
	Resumes        Rule = "streams resume within 2 s"
	Once           Rule = "no task gets a packet twice"
	RightTask      Rule = "traffic reaches only its own task"
	VersionsRise   Rule = "a host's versions never go back"
	Majority       Rule = "a commit is on a majority of disks"
	CommitsSurvive Rule = "what was committed stays"
	RefusalsHold   Rule = "what was refused never happens"
	OneCopy        Rule = "a task runs in one place, from its latest state"
	OneStore       Rule = "a store that was replaced confirms nothing"
	TrueHints      Rule = "hints say only what was committed"
	TrueNames      Rule = "no router gives a name to a task that has lost it"
	NoLoops        Rule = "packets do not loop"
	Bounded        Rule = "memory is bounded"
	Progress       Rule = "a healed cluster finishes its work"
	NoPanic        Rule = "nothing panics"
)

// A Violation is the first rule that a run broke.
type Violation struct {
	Rule   Rule
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("at %.6f s, broke %q: %s", v.At.Seconds(), v.Rule, v.Detail)
}

// Stats counts what happened, which shows that runs reach the cases they are meant to.
type Stats struct {
	Simulated     time.Duration
	Events        int
	Changes       [math.MaxUint8 + 1]int // committed, by feed.Kind
	Outcomes      [state.Open + 1]int    // of calls, by state.Status
	Echoes        int                    // messages that made the round trip
	Fenced        int                    // hosts that were wrongly said to be off, and stopped
	Recoveries    int                    // agents that restarted under live tasks
	BadDisks      int                    // returns of a replica with an empty or old disk
	MemberChanges int                    // that the store confirmed
	Timelines     int                    // that began
	ColdStops     int
	Denials       int // of packets between tenants
	Peered        int // packets that tasks got from a peer tenant
	Pieces        int // of states, that came by conduits
	Rejected      int // datagrams that did not open
	// LongestWait is the longest that a stream went without delivering and without an excuse.
	LongestWait time.Duration
}

// Add takes in another run's counts.
func (s *Stats) Add(t Stats) {
	s.Simulated += t.Simulated
	s.Events += t.Events
	for i, n := range t.Changes {
		s.Changes[i] += n
	}
	for i, n := range t.Outcomes {
		s.Outcomes[i] += n
	}
	s.Echoes += t.Echoes
	s.Fenced += t.Fenced
	s.Recoveries += t.Recoveries
	s.BadDisks += t.BadDisks
	s.MemberChanges += t.MemberChanges
	s.Timelines += t.Timelines
	s.Pieces += t.Pieces
	s.ColdStops += t.ColdStops
	s.Denials += t.Denials
	s.Peered += t.Peered
	s.Rejected += t.Rejected
	s.LongestWait = max(s.LongestWait, t.LongestWait)
}

// A Result is how one seed ended.
type Result struct {
	Seed      uint64
	Violation *Violation // nil if every rule held
	// Fingerprint is a hash of every datagram that was delivered, and when.
	Fingerprint uint64
	Stats       Stats

	operations bool // it came from RunOperations
}

// Replay returns the command that repeats the run, with a trace.
func (r Result) Replay() string {
	if r.operations {
		return fmt.Sprintf("go test ./harness/sim -run TestOperations -operation %d -v", r.Seed)
	}
	return fmt.Sprintf("go run ./harness/sim/simulate -seed %d -trace", r.Seed)
}

// FirstBiased is the first of the seeds whose faults are biased toward what stalls streams: long sieges, few or many
// routers, dead nodes' replays and lost bulletins.
const FirstBiased = 1_000_000_000_000

// Run plays one seed. It writes a trace if trace is not nil.
func Run(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	w.play(w.explore)
	w.stats.Simulated = w.now
	return Result{Seed: seed, Violation: w.failure, Fingerprint: w.fingerprint, Stats: w.stats}
}

// play runs a script until it returns or a rule is broken.
func (w *world) play(script func()) {
	defer func() {
		if p := recover(); p != nil && p != (halted{}) {
			w.fail(NoPanic, "%v\n%s", p, debug.Stack())
		}
	}()
	script()
}
