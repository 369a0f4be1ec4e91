package netguest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent"
	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/move/bypass"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A way is how a move takes a task.
type way uint8

const (
	bare    way = iota + 1 // it has no namespace
	lent                   // the target is on this machine, and asks the source for the device
	carried                // the mover takes its processes to another machine
)

// A preface is this version, the way, and for carried the task's peers and the mover's preface. Its checkpoint
// has the peers that it has gained since, the mover's state in chunks, and then the TCP state. For lent it has TCP state alone, if any.
// Its new IPv4 aliases come before each list of peers, and before the TCP state.
const prefaceVersion = 4

// version returns that of a preface.
func (w way) version() byte {
	if w == carried {
		return prefaceVersion + 1
	}
	return prefaceVersion
}

// coldBit marks the way in the preface of a cold move, whose TCP state is empty.
const coldBit = 0x80

// checksumBit marks it if each of the agent's parts ends with a checksum, starting with these two bytes.
const checksumBit = 0x40

var errNoMover = errors.New("the other host is on another machine, and this agent has no mover")

// begin returns the context of a step, which Stop ends.
func (g *guest) begin(ctx context.Context) context.Context {
	g.cancel()
	ctx, g.cancel = context.WithCancel(ctx)
	return mover.WithProgress(version.NewContext(ctx, g.port.Version()), g.port.Progress)
}

// PrepareOut implements agent.Guest.
func (g *guest) PrepareOut(ctx context.Context, _ time.Time, preface agent.StateWriter, done agent.Done) {
	r, peer := g.runtime, g.port.Peer()
	ctx, g.peer = g.begin(ctx), peer
	w := preface.Writer(ctx, r.cfg.Enter)
	copier := g.port.Copier(ctx, r.cfg.Enter)
	ctx = mover.WithRounds(ctx, g.newRounds(ctx, copier))
	ctx = bypass.WithAgent(ctx, bypassAgent{g.port.Junction(), copier})
	var err error
	task := r.taskFor(g.port.ID(), peer)
	task.Cold = g.port.Cold()
	r.later(g.port.ID(), func() { err = g.prepareOut(ctx, task, w) }, func(now time.Time) { done(now, err) })
}

func (g *guest) prepareOut(ctx context.Context, task mover.Task, preface io.Writer) error {
	r, how := g.runtime, carried
	a, err := g.connect()
	local, unknown := r.cfg.Machine.Runs(task.Peer)
	switch {
	case unknown != nil:
		return unknown
	case local && (err == nil || errors.Is(err, netns.ErrBusy)):
		how = lent
	case err != nil:
		return err
	case a == nil:
		if err := r.cfg.Machine.CheckSettled(task.ID); err != nil {
			return err
		}
		how = bare
	case r.cfg.Mover == nil:
		return errNoMover
	}
	head := []byte{how.version(), byte(how)}
	if task.Cold && how == carried {
		if err := g.checkCold(ctx); err != nil {
			return err
		}
		head[1] |= coldBit
	}
	g.format = partFormat{hasChecksums: version.FromContext(ctx) >= version.V8}
	if g.format.hasChecksums {
		head[1] |= checksumBit
	}
	r.cfg.Enter(func(time.Time) { g.way, g.cold = how, task.Cold })
	if _, err := preface.Write(g.format.seal(head)); err != nil || how != carried {
		return err
	}
	if err = g.openEnding(task, a); err == nil && !task.Cold {
		err = g.tap.Prepare(ctx)
	}
	if err != nil {
		return err
	}
	g.told = 0
	if _, err := preface.Write(g.newPeers()); err != nil {
		return err
	}
	return g.ending.call(func(task mover.Task) error {
		task.Version = uint8(version.FromContext(ctx))
		return r.cfg.Mover.PrepareCheckpoint(ctx, task, preface)
	})
}

// Stay implements agent.Guest.
func (g *guest) Stay(time.Time) {
	if g.way == carried {
		g.tap.Stay()
		g.noteFallback()
		g.runtime.later(g.port.ID(), func() {
			_ = g.resumeProcesses() // it has logged a failure, and they never stopped
			g.closeEnding()
		}, nil)
	}
	g.way = 0
	g.wake()
}

// Freeze implements agent.Guest. From here on the kernel gets no packet for the task, and what it sends stays
// queued in the device, until the TCP state takes that along.
func (g *guest) Freeze(ctx context.Context, now time.Time, state agent.StateWriter, done agent.Done) {
	stamp.At("agent: freeze")
	r, d := g.runtime, g.device
	g.running = false
	g.port.Timers().Stop(&g.reconnect)
	cold := g.cold && g.way == carried && d != nil
	if d != nil && !cold {
		d.pause()
	}
	if !cold {
		g.port.CutOff(now)
	}
	if g.way != lent && (d != nil) != (g.way == carried) {
		done(now, errors.New("the task's namespace has come or gone since the move began"))
		return
	} else if g.way != carried {
		g.passStalled(ctx, now, state, done)
		return
	}
	if cold {
		g.stopCold(ctx, state, done)
		return
	}
	g.tap.Freeze()
	ctx, g.frozenAt = g.begin(ctx), now
	var packed atomic.Pointer[tcpstate.State]
	pack := sync.OnceValues(func() (*tcpstate.State, error) {
		l, err := g.tap.Gather(r.closingLog(g.port.ID()))
		if packed.Store(l); err != nil && d.exists() {
			return nil, fmt.Errorf("gather the connections: %w", err)
		}
		return l, nil
	})
	g.pack = pack
	w := state.Writer(ctx, r.cfg.Enter)
	var err error
	r.later(g.port.ID(), func() {
		err = g.checkpoint(ctx, w, pack)
		if l := packed.Load(); l != nil {
			g.outbox = l.Tail()
		}
	}, func(now time.Time) { done(now, err) })
}

// stopCold lets packets pass until the processes have ended, since they may need the network to save their work.
func (g *guest) stopCold(ctx context.Context, state agent.StateWriter, done agent.Done) {
	r, d := g.runtime, g.device
	pack := func() (*tcpstate.State, error) { return new(tcpstate.State), nil }
	ctx, g.pack = g.begin(ctx), pack
	w := state.Writer(ctx, r.cfg.Enter)
	var err error
	r.later(g.port.ID(), func() {
		if err = g.checkpoint(ctx, w, pack); err == nil {
			brief, cancel := context.WithTimeout(ctx, lastWords)
			defer cancel()
			_ = d.Linger(brief) // a peer that is slower sees a reset
		}
	}, func(now time.Time) {
		if !g.stopped {
			g.port.CutOff(now)
			d.pause()
			g.tap.Freeze()
			g.frozenAt = now
		}
		done(now, err)
	})
}

// lastWords is how long a stopped task's closed connections may go on sending.
const lastWords = 2 * time.Second

// passStalled is the checkpoint of a task that stays on its machine.
func (g *guest) passStalled(ctx context.Context, now time.Time, state agent.StateWriter, done agent.Done) {
	l := g.tap.Stalled()
	if l == nil {
		done(now, nil)
		return
	}
	w := state.Writer(g.begin(ctx), g.runtime.cfg.Enter)
	var err error
	g.runtime.later(g.port.ID(), func() { _, err = w.Write(g.format.seal(l.Append(nil))) }, func(now time.Time) { done(now, err) })
}

// takeOver is the restore of such a task.
func (g *guest) takeOver(in io.Reader, how way) error {
	stalled, err := io.ReadAll(in) // its end says that the task is frozen
	if err != nil || how != lent {
		return err
	}
	var l *tcpstate.State
	if err = g.borrow(); err == nil && len(stalled) > 0 {
		l, err = g.parseStalled(stalled)
	}
	if err == nil {
		g.outbox = g.tap.Inherit(l)
	}
	return err
}

func (g *guest) parseStalled(sealed []byte) (*tcpstate.State, error) {
	stalled, err := g.format.open(sealed)
	if err != nil {
		return nil, err
	}
	return tcpstate.Parse(stalled)
}

// closingLog is a task's tcpstate.Journal.
func (r *Runtime) closingLog(id addr.ID) *records.Log {
	return records.LogOf(r.cfg.Machine, r.cfg.Self, fmt.Sprintf("closing-%x", uint64(id)))
}

// mend undoes what the last process did to closed connections, if it died while it gathered them. It runs in a chore.
func (g *guest) mend() {
	journal, err := g.runtime.closingLog(g.port.ID()).Take()
	if len(journal) > 0 {
		g.outbox, err = g.tap.Mend(journal)
	}
	if err != nil {
		g.runtime.cfg.Logger.Warn("cannot put back the task's closed connections", "task", g.port.ID(), "error", err)
	}
}

func (g *guest) checkpoint(ctx context.Context, w io.Writer, pack func() (*tcpstate.State, error)) error {
	if _, err := w.Write(g.newPeers()); err != nil {
		return err
	}
	e := g.ending
	e.Task.Untouched = false
	awaitNote := g.noteFreeze()
	if e.Task.Cold { // The next process must know that the copy may have ended.
		awaitNote()
	}
	err := run(ctx, e, g.runtime.cfg.Mover.Checkpoint, io.Writer(chunkWriter{w}))
	awaitNote()
	if err != nil {
		if ctx.Err() != nil || errors.Is(err, mover.ErrUnreachable) {
			return err
		}
		return g.undoCheckpoint(err)
	}
	stamp.At("agent: checkpointed")
	l, err := pack()
	stamp.At("agent: gathered")
	if err != nil {
		return err
	}
	if _, err := w.Write(lastChunk()); err != nil {
		return err
	}
	_, err = w.Write(g.format.seal(l.Append(g.aliases.Tell(nil, &g.told))))
	return err
}

// Expect implements agent.Runtime.
func (r *Runtime) Expect(_ time.Time, port *agent.Port, _ string) (agent.Guest, error) {
	g := r.newGuest(port)
	g.unclaimed = true
	return g, nil
}

// PrepareIn implements agent.Guest.
func (g *guest) PrepareIn(ctx context.Context, _ time.Time, preface agent.StateReader, done agent.Done) {
	r, peer := g.runtime, g.port.Peer()
	ctx, g.peer = g.begin(ctx), peer
	in := preface.Reader(ctx, r.cfg.Enter)
	ctx = bypass.WithAgent(ctx, bypassAgent{Junction: g.port.Junction()})
	var err error
	r.later(g.port.ID(), func() { err = g.prepareIn(ctx, r.taskFor(g.port.ID(), peer), in) }, func(now time.Time) { done(now, err) })
}

// prepareIn opens the device as soon as a namespace is attached, so that what the new sockets send is queued. It is
// not read before the release.
func (g *guest) prepareIn(ctx context.Context, task mover.Task, preface io.Reader) error {
	r := g.runtime
	head, err := g.readHead(preface)
	if err != nil {
		return err
	}
	how := way(head[1] &^ (coldBit | checksumBit))
	task.Cold = head[1]&coldBit != 0
	switch {
	case head[0] != how.version() || how < bare || how > carried:
		return errors.New("the source's checkpoint is not in a format that this build reads")
	case how == carried && r.cfg.Mover == nil:
		return errNoMover
	case how == carried:
		// The source takes this agent for another machine's if it looked while this one was starting.
		if a, err := r.cfg.Machine.Find(task.ID); err == nil && a.Agent == task.Peer && a.Epoch == g.port.Epoch() {
			return errors.New("the source is on this machine, and did not find this agent")
		}
		if err := g.openEnding(task, nil); err != nil {
			return err
		}
	}
	r.cfg.Enter(func(time.Time) {
		if g.way, g.unclaimed, g.newcomer = how, how != carried, how != lent; how != carried {
			g.port.ArrivesUnstopped()
		}
	})
	if how != carried {
		return nil
	}
	if err := g.learnAttachment(); err != nil {
		return err
	}
	if err := g.learnPeers(preface); err != nil {
		return err
	}
	if err := run(g.hearingEngine(ctx), g.ending, r.cfg.Mover.PrepareRestore, preface); err != nil {
		return err
	}
	return g.learnAttachment()
}

// readHead reads the start of a preface, and learns from it the format of the move's other parts.
func (g *guest) readHead(preface io.Reader) (head [2]byte, _ error) {
	if _, err := io.ReadFull(preface, head[:]); err != nil {
		return head, err
	}
	g.format = partFormat{hasChecksums: head[1]&checksumBit != 0}
	return head, g.format.read(io.MultiReader(bytes.NewReader(head[:]), preface), func(from io.Reader) error {
		_, err := io.ReadFull(from, make([]byte, len(head)))
		return err
	})
}

// learnAttachment connects, and gives the result to the steps that follow.
func (g *guest) learnAttachment() error {
	a, err := g.connect()
	if e := g.ending; a != nil && (e.Attachment == nil || *e.Attachment != *a) {
		e.attach(a)
		return errors.Join(err, g.runtime.saveEnding(e))
	}
	return err
}

// newPeers encodes those that the move has yet to send, and their aliases.
func (g *guest) newPeers() []byte {
	return g.format.seal(g.tap.NewPeers().Append(g.aliases.Tell(nil, &g.told)))
}

// learnPeers reads some of an arriving task's peers, and introduces them to its kernel if it has one yet.
func (g *guest) learnPeers(from io.Reader) error {
	var peers tcpstate.Peers
	err := g.format.read(from, func(part io.Reader) (err error) {
		if err := g.aliases.Learn(part); err != nil {
			return err
		}
		peers, err = tcpstate.ReadPeers(part)
		return err
	})
	if err != nil || len(peers) == 0 {
		return err
	}
	g.connecting.Lock()
	defer g.connecting.Unlock()
	g.peers = append(g.peers, peers...)
	g.introduce(peers)
	return nil
}

func (g *guest) introduce(peers tcpstate.Peers) {
	if err := g.tap.Introduce(peers); err != nil {
		g.runtime.cfg.Logger.Warn("the task's connections will start with timeouts of 3 s", "task", g.port.ID(), "error", err)
	}
}

// Restore implements agent.Guest.
func (g *guest) Restore(ctx context.Context, now time.Time, state agent.StateReader, done agent.Done) {
	r, how := g.runtime, g.way
	ctx, g.frozenAt = g.begin(ctx), now
	in := state.Reader(ctx, r.cfg.Enter)
	var err error
	r.later(g.port.ID(), func() {
		if how == carried {
			err = g.restore(ctx, in)
		} else {
			err = g.takeOver(in, how)
		}
	}, func(now time.Time) { done(now, err) })
}

func (g *guest) restore(ctx context.Context, in io.Reader) error {
	e, state := g.ending, &chunkReader{from: in}
	prepared := e.Attachment != nil
	if !prepared {
		if err := g.learnAttachment(); err != nil {
			return err
		}
	}
	if err := g.learnPeers(in); err != nil {
		return err
	}
	e.Task.Untouched = false
	awaitNote := g.noteFreeze()
	err := run(ctx, e, g.runtime.cfg.Mover.Restore, io.Reader(state))
	awaitNote()
	if err != nil {
		return err
	}
	stamp.At("agent: restored")
	g.connecting.Lock()
	g.peers = nil
	g.connecting.Unlock()
	var open bool
	g.runtime.cfg.Enter(func(time.Time) { open = prepared && g.device != nil && g.device.Token == e.Attachment.Token })
	if !open {
		if err := g.learnAttachment(); err != nil {
			return err
		} else if e.Attachment == nil {
			return fmt.Errorf("the mover attached no namespace to %v", g.port.ID())
		}
	}
	l, err := g.readConnections(state)
	if err == nil {
		g.outbox, err = g.tap.Unpack(l)
	}
	stamp.At("agent: unpacked")
	if err != nil {
		return fmt.Errorf("unpack the connections: %w", err)
	}
	return nil
}

// readConnections reads what follows the mover's state.
func (g *guest) readConnections(state *chunkReader) (*tcpstate.State, error) {
	sealed, err := state.rest()
	if err != nil {
		return nil, err
	}
	encoded, err := g.format.open(sealed)
	if err != nil {
		return nil, err
	}
	rest := bytes.NewBuffer(encoded)
	if err := g.aliases.Learn(rest); err != nil {
		return nil, err
	}
	return tcpstate.Parse(rest.Bytes())
}
