package handoff

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff/transfer"
	"perch.example/perch/internal/base/pace"
	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/node/histogram"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// Config describes one incarnation of a host.
type Config struct {
	Self addr.Locator
	// Member, if set, gives the name and stamp of the machine's own certificate.
	Member func() (string, uint64)
	// Dialers, if set, gives the tasks that only stand for a program's dials.
	Dialers func() []addr.ID
	// Name, Rack and Kinds are as registered. They are for a store that has forgotten them.
	Name, Rack string
	Kinds      []string
	// Incarnation, Floor, Routers and Replicas come from the host's registration.
	Incarnation       uint64
	Floor             addr.Revision
	Routers, Replicas []addr.Locator
	// Version is the cluster version, as far as it is known.
	Version version.Number

	Path    Path
	Sender  wire.Sender
	Runtime Runtime
	Rand    *rand.Rand
	Logger  *slog.Logger
	// Conduits is nil if all states travel in datagrams.
	Conduits transfer.Conduits
	// Cores, if set, measures the host's processors.
	Cores func(now time.Time) Cores

	// Fenced, if set, is called once the store has replaced this incarnation. Its tasks have been stopped.
	Fenced func()
	// Releasing, if set, is told when a release begins or ceases to be known only to this host.
	Releasing func(bool)
	// Journal, if set, must hold Floor already.
	Journal Journal
}

// Stats counts what a keeper holds and has done.
type Stats struct {
	Tasks, OpenMoves int
	// IncomingBytes is the state that has arrived, and that no runtime has taken yet.
	IncomingBytes int
	// FreezeTimes run from freezing a task to releasing it, or to its running again.
	FreezeTimes histogram.Histogram
	// Unexpected counts messages that are malformed, or for another incarnation.
	Unexpected uint64
}

// starvedAbove is how late the timers of a host that is far short of CPU usually are. That makes up the round trips, so
// they say nothing of the link. Holding a transfer back then relieves nobody, and only moving tasks away does.
const starvedAbove = 4 * time.Millisecond

// Keeper has one host's tasks and their moves.
type Keeper struct {
	cfg     Config
	timers  timer.Heap
	stats   Stats
	stopped bool
	version atomic.Uint32 // the cluster's, which only rises
	saved   saved
	livesOn func(kind string) bool // nil until Leave

	assessor Assessor // the runtime, if it is one

	tasks    map[addr.ID]*task
	moves    []*move // the open ones, by id
	turns    turns
	intake   intake
	link     link
	room     room
	checks   []uint64 // the nonces of the leader's checks that are under way
	lateness pace.Lateness
	reporter reporter
	count    *count // nil outside a census

	storeQuestion timer.Timer // pending while a task awaits the store
	storeNonce    uint64      // of those questions, drawn for the first

	checkpoints map[addr.ID]*checkpoint
	peerings    peering.Set

	handoff wire.Handoff // messages are built here, so that sending allocates nothing
}

// New returns a keeper with no tasks.
func New(cfg Config) *Keeper {
	k := &Keeper{cfg: cfg, tasks: map[addr.ID]*task{}, saved: saved{floor: cfg.Floor, due: true}}
	k.lateness.Above, k.turns.overrun.turns = starvedAbove, firstOverrunTurns
	k.version.Store(uint32(max(cfg.Version, version.Oldest)))
	k.reporter.retry.Fire = k.repeatReport
	k.turns.timer.Fire, k.turns.limiter.Harmless = k.giveTurns, harmlessFreeze
	// A whole rack may queue for the same targets. One source's share of that is too small to find by trial, so it
	// compares its preparations with the quickest.
	k.turns.preparing = pace.Limiter{Alike: true, Harmless: harmlessFreeze}
	k.intake.timer.Fire, k.intake.limiter.Harmless = k.offerTurns, harmlessFreeze
	k.checkpoints = map[addr.ID]*checkpoint{}
	k.link.timer.Fire = k.shareLink
	k.intake.clearing.timer.Fire = func(now time.Time) { k.endIntakeClearing(now, k.intake.clearing.move) }
	k.link.clearing.timer.Fire = func(time.Time) { k.endClearing(k.link.clearing.move) }
	k.room.poll.Fire = k.measure
	k.storeQuestion.Fire = k.askStore
	k.assessor, _ = cfg.Runtime.(Assessor)
	return k
}

// Receive implements wire.Node. It ignores the path's messages.
func (k *Keeper) Receive(now time.Time, from addr.Locator, m wire.Message) {
	if k.stopped {
		return
	}
	switch m := m.(type) {
	case *wire.Handoff:
		k.receiveHandoff(now, from, m)
	case *wire.Check:
		k.receiveCheck(now, from, m)
	case *wire.Census:
		k.receiveCensus(now, from, m)
	case *wire.Orders:
		k.receiveOrders(now, from, m)
	case *wire.Account:
		k.receiveAccount(now, m)
	case *wire.Hello:
		k.receiveHello(now, m)
	}
}

// Tick implements wire.Node.
func (k *Keeper) Tick(now time.Time) {
	if k.stopped {
		return
	}
	k.lateness.Note(now, k.timers.Deadline())
	k.noteOverrun(now)
	k.timers.Run(now)
	k.yieldToStates()
	k.runSaved(now)
	k.reportQueue()
	k.saveAndReport(now)
}

// Deadline implements wire.Node.
func (k *Keeper) Deadline() time.Time {
	if k.stopped {
		return time.Time{}
	}
	return k.timers.Deadline()
}

// Stats returns the counters so far.
func (k *Keeper) Stats() Stats {
	s := k.stats
	s.Tasks, s.OpenMoves = len(k.tasks), len(k.moves)
	for _, mv := range k.moves {
		if mv.in != nil && mv.in.stream != nil {
			s.IncomingBytes += mv.in.stream.Buffered()
		}
	}
	return s
}

// Stopped reports whether the host has been shut down or fenced, or its journal has failed.
func (k *Keeper) Stopped() bool { return k.stopped }

// Fence ends this host's copy of a task, if its epoch is below the given one.
func (k *Keeper) Fence(now time.Time, id addr.ID, epoch uint32) { k.fence(now, id, epoch, StopFenced) }

// SetNodes takes the routers and, unless there are none, the store's members.
func (k *Keeper) SetNodes(routers, replicas []addr.Locator) {
	k.cfg.Routers, k.saved.due = routers, true
	if len(replicas) > 0 && !slices.Equal(replicas, k.cfg.Replicas) {
		k.cfg.Replicas = slices.Clone(replicas)
	}
}

// Leave comes first when the process is to stop. From then on the host refuses every task that would end with it, so
// their sources keep them.
func (k *Keeper) Leave(now time.Time, livesOn func(kind string) bool) {
	k.livesOn = livesOn
	for _, mv := range k.moves {
		k.refuseIfLeaving(now, mv)
	}
}

func (k *Keeper) refuseIfLeaving(now time.Time, mv *move) {
	if k.livesOn != nil && !k.stopped && mv.in != nil && mv.task != nil && !k.livesOn(mv.task.kind) {
		k.giveUp(now, mv, wire.CausePrepareFailed, "its agent is stopping")
	}
}

// EndAllBut stops the tasks that would end with this process, and reports whether the store has taken note of them all.
// One that is moving is left to the next process.
func (k *Keeper) EndAllBut(now time.Time, livesOn func(kind string) bool) (noted bool) {
	for _, id := range slices.Sorted(maps.Keys(k.tasks)) {
		if t := k.tasks[id]; !livesOn(t.kind) && t.move == nil {
			k.reportFailure(t.mapping)
			k.remove(now, t, StopShutdown)
		}
	}
	for _, c := range k.sortedCheckpoints() {
		if !livesOn(c.task.kind) && c.recorded {
			k.loseCheckpoint(now, c, StopShutdown)
		}
	}
	return len(k.reporter.failed) == 0 || k.stopped
}

// Releasing reports whether a target may not know yet that this host has released a task to it.
func (k *Keeper) Releasing() bool {
	return !k.stopped && slices.ContainsFunc(k.moves, func(mv *move) bool { return mv.phase == released })
}

// Shutdown stops every task. The keeper does nothing afterwards.
func (k *Keeper) Shutdown(now time.Time) {
	if k.cfg.Journal != nil {
		k.mute() // the next process answers for the open moves
	}
	k.stopAll(now, StopShutdown)
}

func (k *Keeper) stopAll(now time.Time, why StopReason) {
	k.stopped = true
	for _, id := range slices.Sorted(maps.Keys(k.tasks)) {
		k.remove(now, k.tasks[id], why)
	}
	for _, c := range k.sortedCheckpoints() {
		k.endCheckpoint(now, c.task.port.id, why)
	}
}

// jittered returns between a half and the whole of d.
func (k *Keeper) jittered(d time.Duration) time.Duration {
	return d/2 + time.Duration(k.cfg.Rand.Int64N(int64(d/2)+1))
}
