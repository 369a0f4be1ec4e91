package bench

import (
	"sync"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// ledger is what the scheduler has asked for and been told. It is safe for concurrent use.
type ledger struct {
	fleet       scenario.Fleet
	unconfirmed atomic.Int64 // tasks whose creation had no answer

	mu      sync.Mutex
	moves   []history.Move
	drains  []history.Drain
	faults  []history.Fault
	created []history.Creation
	deleted []addr.ID
	tasks   map[addr.ID]*taskState // only those that an event has touched
	highest addr.Revision
}

type taskState struct {
	host    int
	version addr.Revision
	users   int  // events that are moving it
	gone    bool // deleted or lost
}

func newLedger(f scenario.Fleet) *ledger { return &ledger{fleet: f, tasks: map[addr.ID]*taskState{}} }

func (l *ledger) task(id addr.ID) *taskState {
	if l.tasks[id] == nil {
		l.tasks[id] = &taskState{host: l.fleet.HostOf(layout.Task(id))}
	}
	return l.tasks[id]
}

// locate returns where a task was last known to be, and whether it still exists.
func (l *ledger) locate(id addr.ID) (host int, exists bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t := l.tasks[id]; t != nil {
		return t.host, !t.gone
	}
	return l.fleet.HostOf(layout.Task(id)), true
}

// claim takes a task that exists and is not moving, until release.
func (l *ledger) claim(id addr.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.task(id)
	if t.gone || t.users > 0 {
		return false
	}
	t.users++
	return true
}

func (l *ledger) release(id addr.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.task(id).users--
}

// forget notes that a claimed task is about to be deleted.
func (l *ledger) forget(id addr.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.task(id).gone = true
	l.deleted = append(l.deleted, id)
}

// open records a move that has no answer yet, and returns its index.
func (l *ledger) open(m history.Move) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	m.Outcome = history.Unknown
	l.moves = append(l.moves, m)
	l.task(m.Task).users++
	return len(l.moves) - 1
}

// answer is what the store said of a move. From and To are host names, and may be empty.
type answer struct {
	Outcome  history.Outcome
	ID       addr.Revision
	Mapping  addr.Mapping
	From, To string
}

// answered completes a move.
func (l *ledger) answered(index int, at history.Time, a answer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &l.moves[index]
	m.Answered, m.Outcome, m.ID = at, a.Outcome, max(m.ID, a.ID)
	if from := layout.HostIndex(a.From); from >= 0 {
		m.From = from
	}
	if to := layout.HostIndex(a.To); to >= 0 {
		m.To = to
	}
	t := l.task(m.Task)
	t.users--
	t.gone = t.gone || a.Outcome == history.Lost
	if a.Outcome == history.Committed {
		m.Mapping = a.Mapping
		l.highest = max(l.highest, a.Mapping.Version)
		if a.Mapping.Version > t.version {
			t.host, t.version = m.To, a.Mapping.Version
		}
	}
}

// saw raises the highest revision known to be committed, and returns it.
func (l *ledger) saw(r addr.Revision) addr.Revision {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.highest = max(l.highest, r)
	return l.highest
}

// fault records one that starts now, and returns the function through which to undo it.
func (l *ledger) fault(f history.Fault) (heal func(undo func() error) error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f.Start = history.Now()
	l.faults = append(l.faults, f)
	index := len(l.faults) - 1
	return func(undo func() error) error {
		began := history.Now()
		if err := undo(); err != nil {
			return err
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.faults[index].Healing, l.faults[index].Healed = began, history.Now()
		return nil
	}
}

func (l *ledger) added(c history.Creation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.created = append(l.created, c)
}

func (l *ledger) drained(d history.Drain) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drains = append(l.drains, d)
}

func (l *ledger) move(index int) history.Move {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.moves[index]
}
