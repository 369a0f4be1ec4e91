package handoff

import (
	"slices"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

// The moves of tasks that have a size are too few and too unlike each other for their times to show a queue. So this file
// admits them by what the host has free. journal/host-schedule.md has the rival policies.

// Cores are a host's processors.
type Cores struct {
	// All is how many its tasks may use, and Idle how many have lately had nothing to do.
	All  int
	Idle float64
}

// CoresPeriod is how often a keeper may ask for its host's Cores. It is long enough for a new preparation to show in Idle.
const CoresPeriod = 50 * time.Millisecond

// assumedCores stand in if nothing measures them.
var assumedCores = Cores{All: 4, Idle: 4}

const (
	// A freeze takes turns between a tracer and the task's threads, and is slowed unless each finds an idle core at once.
	// Beyond mostFreezes, they wait for the kernel's locks.
	coresPerFreeze, mostFreezes = 4, 2
	// fewestPreparations are let in however busy the host is, so that one's waits overlap the other's work.
	fewestPreparations, mostPreparations = 2, 8
	// A preparation computes for only a fifth of its time, and otherwise waits for its target or the link. So up to
	// steadyPreparations need only a quarter of the cores to be idle. Further ones need half, past which most machines' cores share
	// their hardware.
	steadyPreparations = 4
	// copiesAhead bounds what the small preparations have yet to send. More would only share the link, and so grow stale.
	copiesAhead uint64 = 2 * largeCopy
	// An arrival counts against its target's cores for arrivalCounts at most. One that takes longer waits for something else,
	// such as its source or a slow link, and must not keep others out.
	arrivalCounts = 10 * time.Second
)

func (k *Keeper) cores(now time.Time) Cores {
	if k.cfg.Cores == nil {
		return assumedCores
	}
	return k.cfg.Cores(now)
}

// sized reports whether a move's task has a size.
func (k *Keeper) sized(mv *move) bool {
	kind := k.measuredKind()
	return kind != "" && kind == mv.task.kind
}

// freezeLimit returns how many tasks may be frozen when a move's is, or zero if their times are to decide.
func (k *Keeper) freezeLimit(now time.Time, mv *move) int {
	if !k.sized(mv) {
		return 0
	}
	if mv.out != nil && mv.out.assessment.Engine.Name == wire.Standby { // Such freezes are too short to bound a drain.
		return 1
	}
	return min(max(k.cores(now).All/coresPerFreeze, 1), mostFreezes)
}

// preparationLimit returns how many moves may prepare when one more does, or zero if their times are to decide.
func (k *Keeper) preparationLimit(now time.Time, mv *move) int {
	if !k.sized(mv) {
		return 0
	}
	q := &k.turns
	most := k.cores(now).mostPreparations()
	if now.Sub(q.lastPreparation) < CoresPeriod || k.unsentAhead() >= copiesAhead {
		return fewestPreparations
	}
	return min(max(q.preparing.Open()+1, fewestPreparations), most)
}

func (c Cores) mostPreparations() int {
	switch share := c.Idle / float64(c.All); {
	case c.Idle < 1:
		return fewestPreparations
	case share >= 0.5:
		return mostPreparations
	case share >= 0.25:
		return steadyPreparations
	}
	return fewestPreparations
}

// lacksCores reports whether a small live arrival must wait for others. A target prepares one for each core. Sources know nothing
// of each other, so only the target can keep many of them from taking the cores that its tasks need.
func (k *Keeper) lacksCores(now time.Time, mv *move) bool {
	if mv.in == nil || mv.cold || slices.Contains(k.link.in, mv) { // The link's shares bound the large ones.
		return false
	}
	arriving := 0
	for _, other := range k.moves {
		if expecting <= other.phase && other.phase <= restored && !other.cold && now.Sub(other.in.admittedAt) < arrivalCounts {
			arriving++
		}
	}
	return arriving >= max(k.cores(now).All, fewestPreparations)
}

// unsentAhead returns what the moves that count as preparing have yet to send of their first copies.
func (k *Keeper) unsentAhead() (bytes uint64) {
	for _, mv := range k.moves {
		if mv.out == nil || mv.out.preparation == nil {
			continue
		}
		size := min(mv.task.size, largeCopy)
		if mv.out.stream != nil {
			size -= min(size, mv.out.stream.Len())
		}
		bytes += size
	}
	return bytes
}

// nextSizedPreparation looks again soon, since nothing says when cores or the link have come free.
func (k *Keeper) nextSizedPreparation(now time.Time) time.Time {
	q := &k.turns
	next := q.preparing.Next(now)
	if due(next, now) {
		return next
	}
	return timer.Earliest(next, now.Add(CoresPeriod))
}

// comesBefore orders the moves that wait to prepare or to copy. A drain lasts until its largest task has gone, so that starts
// first. Small ones keep the store's order.
func (mv *move) comesBefore(other *move) bool {
	return mv.task.size > largeCopy && mv.task.size > other.task.size
}

// inOrder adds a move to such a line.
func inOrder(line []*move, mv *move) []*move {
	place := len(line)
	for place > 0 && mv.comesBefore(line[place-1]) {
		place--
	}
	return slices.Insert(line, place, mv)
}

// dearestWait returns the place of the waiting move that has sent the most since it was ready to freeze, as a hard writer
// does. That is the first if none has sent much.
func (q *turns) dearestWait() (place int) {
	if q.waiting[0].out.turn == nil { // Its runtime sends nothing meanwhile, and such lines can be long.
		return 0
	}
	most := uint64(smallState)
	for i, mv := range q.waiting {
		if out := mv.out; out.stream != nil && out.stream.Len() > out.readyAt+most {
			place, most = i, out.stream.Len()-out.readyAt
		}
	}
	return place
}
