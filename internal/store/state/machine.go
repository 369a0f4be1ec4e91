// Package state is the store's replicated state machine: hosts, tasks, open moves, drains, the
// orders that hosts have yet to confirm, and the outcomes of recent requests.
//
// It is a function of the log alone, with no clock, randomness or I/O. Whatever a new leader needs
// in order to carry on is here; package driver acts on it. No command costs time in proportion to
// the fleet, only to what it names.
package state

import (
	"cmp"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/table"
)

// Machine implements replica.StateMachine. It is not safe for concurrent use. What its methods
// return is read-only, and valid until the next Apply.
type Machine struct {
	feed    *feed.State
	log     *feed.Log
	logSize int // never changes, so Restore may read it
	// clock is the sum of the times that leaders have stamped on batches. It runs no faster than
	// real time.
	clock time.Duration

	hosts     []*Host // by HostID-1
	byName    map[string]*Host
	byLocator map[addr.Locator]*Host // those that are not off
	racks     map[string][]*Host
	pools     map[poolKey]*pool
	kinds     kindIndex
	counts    Counts

	moves  map[addr.Revision]*Move
	drains map[Key]*Drain

	open        map[Key]request // moves and drains that have not ended
	records     paged[record]
	recorded    map[Key]int // places in records
	recordBytes int

	recovery    recovery
	recoverySum uint64 // its share of the digest
	retired     int    // hosts

	sum     uint64 // the digest of all but the table, the revision and the clock
	effects *Effects
	scratch codec
}

// Counts sums up the state.
type Counts struct {
	Tasks, LostTasks               int
	Hosts, CordonedHosts, OffHosts int
	Moves, Drains                  int // open ones
}

// Effects tells the leader what commands have done, so that it never has to search the state.
type Effects struct {
	Hosts   []HostID // those with new orders or a new incarnation; may repeat
	Closed  []ClosedMove
	Drains  []*Drain // those that began or have new events; may repeat
	Settled []Settled
}

// Settled is the end of a request that was Open.
type Settled struct {
	Key     Key
	Outcome Outcome
}

// New returns the state of an empty cluster. Log keeps logSize changes; 0 means feed.DefaultLogSize.
func New(logSize int) *Machine {
	return newMachine(feed.NewState(), cmp.Or(logSize, feed.DefaultLogSize))
}

func newMachine(f *feed.State, logSize int) *Machine {
	m := &Machine{
		feed:      f,
		log:       feed.NewLog(logSize, f.Revision()),
		logSize:   logSize,
		byName:    make(map[string]*Host),
		byLocator: make(map[addr.Locator]*Host),
		racks:     make(map[string][]*Host),
		pools:     make(map[poolKey]*pool),
		moves:     make(map[addr.Revision]*Move),
		drains:    make(map[Key]*Drain),
		open:      make(map[Key]request),
		recorded:  make(map[Key]int),
	}
	m.setRecovery(recovery{})
	return m
}

// Track makes Apply add to e, which the caller must keep emptying. Nil stops it.
func (m *Machine) Track(e *Effects) { m.effects = e }

// Apply executes a batch and returns one Outcome for each command, as an []Outcome. It ignores a
// batch that it cannot decode, as every other replica will, and returns the error.
func (m *Machine) Apply(_ uint64, entry []byte) any {
	elapsed, commands, err := decodeBatch(entry)
	if err != nil {
		return err
	}
	m.clock += elapsed
	m.forget(forgetAtOnce + len(commands))
	outcomes := make([]Outcome, len(commands))
	for i, c := range commands {
		outcomes[i] = m.execute(c)
	}
	return outcomes
}

func (m *Machine) execute(c decoded) Outcome {
	if m.Rewound() && !recovers(c.op) {
		return NotWhole
	}
	if c.key == (Key{}) {
		return c.op.apply(m, c.request)
	}
	if o, known := m.recall(c.request); known {
		return o
	}
	if m.recordBytes > outcomeRoom(c.op) {
		return Refusal(Overloaded, "the store remembers too many recent requests")
	}
	o := c.op.apply(m, c.request)
	switch {
	case o.Status == Open:
		m.open[c.key] = c.request
	case o.Reason != Overloaded:
		o = m.remember(c.request, o)
	}
	return o
}

// change commits the next revision.
func (m *Machine) change(kind feed.Kind, id addr.ID, at addr.Locator, epoch uint32) addr.Mapping {
	c := feed.Change{Revision: m.feed.Revision() + 1, Kind: kind, ID: id, Locator: at, Epoch: epoch}
	if err := m.feed.Apply(c); err != nil {
		panic(fmt.Sprintf("state: %v", err))
	}
	m.log.Append(c)
	return addr.Mapping{ID: id, Locator: at, Version: c.Revision, Epoch: epoch}
}

// Digest implements replica.StateMachine, in constant time.
func (m *Machine) Digest() uint64 {
	return table.Hash(m.feed.Table().Digest(), m.sum, m.Revision(), uint64(m.clock))
}

// Revision implements replica.StateMachine.
func (m *Machine) Revision() uint64 { return uint64(m.feed.Revision()) }

// Clock returns the time that leaders have seen pass.
func (m *Machine) Clock() time.Duration { return m.clock }

// Feed returns the part of the state that routers copy.
func (m *Machine) Feed() *feed.State { return m.feed }

// Log returns the latest changes to Feed.
func (m *Machine) Log() *feed.Log { return m.log }

// Counts returns the totals.
func (m *Machine) Counts() Counts {
	c := m.counts
	c.Tasks, c.Hosts, c.Moves = m.feed.Table().Len(), len(m.hosts)-m.retired, len(m.moves)
	return c
}
