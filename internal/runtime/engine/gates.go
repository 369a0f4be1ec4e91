package engine

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/engine/podman"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// This file orders a runtime's commands against a move, so that none reports success for a copy that is thrown away.

const (
	// gateTimeout bounds the wait for commands that are under way. The task still runs, but it holds its host's turn to freeze.
	gateTimeout = 30 * time.Second
	// frozenGateTimeout bounds that wait if the task's packets are held already.
	frozenGateTimeout = time.Second
	// holdLapse is far above the usual time from the end of a copy to its freeze, and below a health check's usual timeout.
	holdLapse = 2 * time.Second
	// gateLapse opens the gates of an agent that has died or hangs before the freeze. A working agent opens them sooner.
	gateLapse = execTimeout + holdLapse + time.Second
	// lostPoll is longer than nearly all freezes, which therefore ask the store nothing.
	lostPoll = time.Second
	// execTimeout is how long a freeze waits for a health check, or any other exec, to end.
	execTimeout = 2 * time.Second
)

// resetGates begins a move. It comes before the runtime is asked about the containers, so that a stop is either known to
// the runtime or marked afterwards.
func resetGates(t mover.Task) error {
	all, err := wrapper.InNetwork(t.NetNS)
	for _, r := range all {
		err = errors.Join(err, r.ResetGate())
	}
	return err
}

func closeGates(ctx context.Context, n *transit.Note) error {
	return eachRecord(n, func(r *wrapper.Record) error { return r.CloseGate(ctx) })
}

// quiesce readies the source's containers for the freeze, which should be about to begin. A cold move closes no gate, since it
// stops them through their runtime.
func (m *Mover) quiesce(ctx context.Context, t mover.Task, n *transit.Note) error {
	if n == nil {
		return nil
	}
	if t.Cold {
		return eachRecord(n, (*wrapper.Record).CheckNoRequest)
	}
	if n.Engine() == transit.Kubelet {
		if err := patiently(ctx, gateTimeout, func(ctx context.Context) error { return closeGates(ctx, n) }); err != nil {
			return err
		}
		return m.quiescePod(ctx, t, n)
	}
	h := &commandHold{note: n}
	m.commandHolds.Store(t.Token, h)
	if err := patiently(ctx, gateTimeout, h.take); err != nil {
		return err
	}
	time.AfterFunc(holdLapse, h.lapse)
	return nil
}

// spareToldToStop follows a cold move's stop. It fails if a container's owner has stopped it too, and keeps the abort from
// starting that one again.
func spareToldToStop(n *transit.Note) error {
	return eachRecord(n, func(r *wrapper.Record) error {
		if r.IsToldToStop() {
			n.Container(r.ID).Spared = true
		}
		return r.CheckNoRequest()
	})
}

// A commandHold keeps a runtime's commands from the source's containers, from the end of the copy to the move's outcome. A
// small task's copy can end long before its target is ready. So a hold lapses if no freeze follows, or health checks would fail.
type commandHold struct {
	note *transit.Note

	mu     sync.Mutex
	taken  bool
	closed time.Time // just before the gates were last closed
	firm   bool      // The freeze has begun or the move has ended, so it no longer lapses.
	copies io.Closer // keeps `podman cp` waiting, and may be nil
}

// take returns once no command is under way, and fails if one has asked for something that the move would undo.
func (h *commandHold) take(ctx context.Context) (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	began := time.Now()
	if err := eachRecord(h.note, func(r *wrapper.Record) error { return h.closeGate(ctx, r) }); err != nil {
		return err
	}
	if h.taken && time.Since(h.closed) < gateLapse { // No gate has opened in between.
		return nil
	}
	h.closed = began
	if err := eachRecord(h.note, (*wrapper.Record).CheckNoRequest); err != nil {
		return err
	}
	awaitExecs(ctx, h.note)
	if h.note.Engine() == transit.Podman && !h.taken {
		h.copies, err = podman.HoldCopies(ctx, h.note)
	}
	h.taken = err == nil
	return err
}

// closeGate needs the lock.
func (h *commandHold) closeGate(ctx context.Context, r *wrapper.Record) error {
	if h.firm {
		return r.CloseGateWhileAlive(ctx)
	}
	return r.CloseGateFor(ctx, gateLapse)
}

func (h *commandHold) lapse() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.firm {
		return
	}
	h.release()
	_ = eachRecord(h.note, (*wrapper.Record).OpenGate) // or else commands wait for the outcome
}

func (h *commandHold) makeFirm() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.firm = true
}

func (h *commandHold) end() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.firm = true
	h.release()
}

// release needs the lock.
func (h *commandHold) release() {
	if h.copies != nil {
		_ = h.copies.Close()
	}
	h.copies, h.taken = nil, false
}

// confirmHold begins the freeze. It has nothing to wait for, unless the hold has lapsed.
func (m *Mover) confirmHold(ctx context.Context, t mover.Task) error {
	found, has := m.commandHolds.Load(t.Token)
	if !has {
		return nil
	}
	h := found.(*commandHold)
	h.makeFirm()
	ctx, cancel := context.WithTimeout(ctx, frozenGateTimeout)
	defer cancel()
	if err := h.take(ctx); err != nil {
		return mover.Untouched(err)
	}
	if h.note.Engine() == transit.Podman {
		go m.releaseCopiesIfLost(t, h)
	}
	return nil
}

// fixGates ends a checkpoint. Once the agent has sent the rest of the state, the move may commit though the agent dies. Until
// then it cannot, so a dead agent's gates need not keep commands from containers that run.
func (m *Mover) fixGates(t mover.Task) error {
	found, has := m.commandHolds.Load(t.Token)
	if !has {
		return nil
	}
	return eachRecord(found.(*commandHold).note, (*wrapper.Record).MakeGateFirm)
}

// releaseCopiesIfLost returns at the move's outcome. A source that keeps a lost task's checkpoint hears of none, and its lease
// would hold up `podman inspect` too. Its gates stay closed, so that no failed health check can kill the checkpoint.
func (m *Mover) releaseCopiesIfLost(t mover.Task, h *commandHold) {
	for {
		time.Sleep(lostPoll)
		if current, _ := m.commandHolds.Load(t.Token); current != h {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), gateTimeout)
		task, err := m.Store.GetTask(ctx, t.ID)
		cancel()
		if err == nil && task.State == client.TaskLost {
			h.end()
			return
		}
	}
}

// endHold follows the move's outcome, whose note has opened the gates.
func (m *Mover) endHold(t mover.Task) {
	m.exported.Delete(t.Token)
	if found, has := m.commandHolds.LoadAndDelete(t.Token); has {
		found.(*commandHold).end()
	}
}

// awaitExecs lets short ones end. The freeze refuses a container in which one still runs.
func awaitExecs(ctx context.Context, n *transit.Note) {
	ctx, cancel := context.WithTimeout(ctx, execTimeout)
	defer cancel()
	_ = eachRecord(n, func(r *wrapper.Record) error { return r.AwaitExecs(ctx) })
}

// seal comes before a copy that runs on another machine is let go, after which `podman cp` could write to its files.
func (m *Mover) seal(t mover.Task, n *transit.Note) {
	if t.Fate != mover.Moved || !n.MaySeal {
		return
	}
	if err := podman.Seal(n); err != nil { // which is no reason to keep the copy
		m.Logger.Warn("cannot keep `podman cp` from writing to containers that have left", "task", n.Task, "err", err)
	}
}

// awaitCallers lets Podman's commands hear that the gate has refused them, before such a copy is killed.
func awaitCallers(ctx context.Context, t mover.Task, n *transit.Note) {
	if t.Fate != mover.Moved || n.Engine() != transit.Podman {
		return
	}
	_ = eachRecord(n, func(r *wrapper.Record) error { // The sweep reports a record that cannot be read.
		r.AwaitCallers(ctx)
		return nil
	})
}

// unsealTimeout is how long an agent that stops waits for Podman to remove one more container that has left. That is short,
// since a restart keeps the host's other tasks off the network meanwhile.
const unsealTimeout = 5 * time.Second

// awaitUnsealing lets the sweep finish those removals, since the host's directories stay read-only until then.
func (m *Mover) awaitUnsealing() {
	left, progressed := m.countSealed(), time.Now()
	for left > 0 {
		if time.Since(progressed) > unsealTimeout {
			m.Logger.Warn("the directories of containers that have left may stay read-only until the agent has removed those, or the machine reboots")
			return
		}
		m.poke()
		time.Sleep(startEvery)
		if now := m.countSealed(); now < left {
			left, progressed = now, time.Now()
		}
	}
}

// countSealed returns how many tasks have left, and may still have some of the host's directories read-only, or a seal that the
// next agent could not undo.
func (m *Mover) countSealed() (count int) {
	sealsHost := func(c transit.Container) bool { return len(c.WritableBinds)+len(c.WritableDevices) > 0 }
	all, _ := m.ownNotes() // The sweep reports a note that cannot be read.
	for _, n := range all {
		if n.Stage == transit.Gone && n.MaySeal && n.Current && (n.MayGoBack || slices.ContainsFunc(n.Containers, sealsHost)) {
			count++
		}
	}
	return count
}

// unsealForOlderAgent leaves no seal that an agent of release 0.7 would have to undo.
func (m *Mover) unsealForOlderAgent() {
	all, _ := m.ownNotes() // The sweep reports a note that cannot be read.
	for _, n := range all {
		if !n.MayGoBack || !n.Current || n.Stage != transit.Leaving && n.Stage != transit.Gone {
			continue
		}
		if err := podman.Unseal(n); err != nil {
			m.Logger.Warn("cannot make the files of leaving containers writable again", "task", n.Task, "err", err)
		}
	}
}
