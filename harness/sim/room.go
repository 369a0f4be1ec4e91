package sim

import (
	"context"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// The rules for tasks that have sizes and obstacles.
const (
	Reserved Rule = "a move takes only memory that its hosts have"
	Foreseen Rule = "a task is frozen or stopped only for a move that it may make"
)

// FirstSized is the first of the seeds in which tasks have sizes and obstacles, and hosts have little memory. They last
// until FirstBiased.
const FirstSized = FirstBiased / 2

// sizes is the model of memory and obstacles. The faults' end lifts both.
type sizes struct {
	// bulkOf gives what a task's host says of it. It is nil if hosts measure nothing.
	bulkOf func(addr.ID) wire.Assessment
	// memory is each host's. A creation reserves nothing, so a new task brings its own.
	memory    map[*hostNode]uint64
	cold      map[copyOn]bool // whether its last move was
	askedCold bool            // some drain has
	askedLong bool            // some caller has allowed a stall of over the default
	inlets    []inlet         // nil if hosts have no conduits
	// preparation, unless nil, gives how long a target takes to prepare for a task, and whether it then fails.
	preparation func(*hostNode) (time.Duration, error)
}

func (w *world) randomSizes() {
	known, tight := map[addr.ID]wire.Assessment{}, pick[uint64](w, 50, 150, 400)
	w.sizes = sizes{memory: map[*hostNode]uint64{}, cold: map[copyOn]bool{}, bulkOf: func(id addr.ID) wire.Assessment {
		if _, ok := known[id]; !ok {
			known[id] = wire.Assessment{
				Size: memory(1 + w.rand.Uint64N(100)), SourceExtra: memory(w.rand.Uint64N(50)), TargetExtra: memory(w.rand.Uint64N(50)),
				Obstacle: pick(w, "", "", "", "it is pinned"), Cold: wire.ColdPolicy(w.rand.IntN(4)),
				Stall:    wire.StallForecast{Time: [...]time.Duration{0, 10 * ms, 0, 3 * time.Second, 0}[id%5]},
				MaxStall: [...]time.Duration{0, 0, 5 * ms, 0, 20 * ms, 0, 0}[id%7],
			}
		}
		return known[id]
	}}
	for _, h := range w.hosts {
		w.memory[h] = w.rand.Uint64N(2 * tight)
	}
}

func memory(bytes uint64) wire.Resources { return wire.Resources{Memory: bytes} }

// used returns the memory that a host's copies take, with that of their moves.
func (h *hostNode) used() (sum uint64) {
	for _, t := range h.copies {
		sum += h.w.bulkOf(t.id).Size.Memory + t.extra
	}
	return sum
}

func (h *hostNode) createTask(env *guest.Env, args []byte) (guest.Task, error) {
	if w := h.w; w.bulkOf != nil {
		w.memory[h] += w.bulkOf(env.ID()).Size.Memory
	}
	return h.newTask(env, args)
}

// takeForMove follows a copy's freeze, or its restore.
func (h *hostNode) takeForMove(t *task, source bool) {
	w := h.w
	if w.bulkOf == nil || h.inline {
		return
	}
	switch a := w.bulkOf(t.id); {
	case w.cold[copyOn{t.id, h}]:
	case source:
		t.extra = a.SourceExtra.Memory
	default:
		t.extra = a.TargetExtra.Memory
	}
	if !w.healed && h.used() > w.memory[h] {
		w.fail(Reserved, "with the move of %v, %v uses %d bytes of %d", t.life, h, h.used(), w.memory[h])
	}
}

type copyOn struct {
	task addr.ID
	host *hostNode
}

func (g countingGuest) Restore(ctx context.Context, now time.Time, state agent.StateReader, done agent.Done) {
	if w := g.host.w; w.bulkOf != nil {
		w.cold[copyOn{g.port.ID(), g.host}] = g.port.Cold()
	}
	g.Guest.Restore(ctx, now, state, done)
}

// PrepareIn takes as long as a script says, as a container's runtime might.
func (g countingGuest) PrepareIn(ctx context.Context, now time.Time, preface agent.StateReader, done agent.Done) {
	if g.host.w.preparation == nil {
		g.Guest.PrepareIn(ctx, now, preface, done)
		return
	}
	took, err := g.host.w.preparation(g.host)
	g.host.after(took, func(now time.Time) { done(now, err) })
}

// Freeze checks a move against what its task allows.
func (g countingGuest) Freeze(ctx context.Context, now time.Time, state agent.StateWriter, done agent.Done) {
	if w, id, cold := g.host.w, g.port.ID(), g.port.Cold(); w.bulkOf != nil && !g.host.inline {
		switch a := w.bulkOf(id); {
		case cold && !a.Cold.Allowed(w.askedCold):
			w.fail(Foreseen, "%v stops task %d, though nobody allowed that", g.host, uint64(id))
		case cold:
			w.stats.ColdStops++
		case a.Pinned() && !w.healed:
			w.fail(Foreseen, "%v freezes task %d, which cannot move live", g.host, uint64(id))
		case a.Stall.Time > w.allowedStall(a) && g.port.Version() >= version.V7 && !w.healed:
			w.fail(Foreseen, "%v freezes task %d, though it foresees a stall of %v", g.host, uint64(id), a.Stall.Time)
		}
		w.cold[copyOn{id, g.host}] = cold
	}
	g.port.CutOff(now)
	g.Guest.Freeze(ctx, now, state, done)
}

// allowedStall returns the longest forecast with which a task may be frozen.
func (w *world) allowedStall(a wire.Assessment) time.Duration {
	switch {
	case a.MaxStall != 0:
		return a.MaxStall
	case w.askedLong || w.askedCold || a.Cold == wire.ColdAllowed:
		return wire.NoMaxStall
	}
	return wire.DefaultMaxStall
}

// An assessor implements agent.Assessor. Its answers take time, in which the host changes.
type assessor struct{ host *hostNode }

// withAssessor adds one to a host's runtime, if hosts measure.
func (h *hostNode) withAssessor(runtime agent.Runtime) agent.Runtime {
	switch {
	case h.w.bulkOf == nil:
		return runtime
	case h.keeper != nil:
		return struct {
			*keeper
			assessor
		}{h.keeper, assessor{h}}
	default:
		return struct {
			agent.Runtime
			assessor
		}{runtime, assessor{h}}
	}
}

func (assessor) MeasuredKind() string { return kindName }

func (s assessor) Assess(_ context.Context, _ time.Time, id addr.ID, _ addr.Locator, done agent.Assessed) {
	w := s.host.w
	a := w.bulkOf(id)
	if w.healed {
		a.Obstacle, a.Stall, a.MaxStall = "", wire.StallForecast{}, 0
	}
	s.host.after(w.upTo(5*ms), func(now time.Time) { done(now, a) })
}

func (assessor) AssessArrival(_ context.Context, now time.Time, _ addr.ID, _ addr.Locator, _ []byte, done agent.Assessed) {
	done(now, wire.Assessment{})
}

func (s assessor) Free(_ time.Time, done func(time.Time, wire.Resources, error)) {
	h, w := s.host, s.host.w
	free := memory(w.memory[h]).Minus(memory(h.used()))
	if w.inlets != nil {
		free.Disk = 1 << 50
	}
	if w.healed {
		free = wire.Unlimited
	}
	h.after(w.upTo(5*ms), func(now time.Time) { done(now, free, nil) })
}
