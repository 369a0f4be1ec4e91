package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/gotask/guest"
	"perch.example/perch/internal/gotask/stream"
)

const kindName = "sim"

var errFlaky = errors.New("the task fails on purpose")

// A habit is how a task behaves. The zero habit only echoes.
type habit struct {
	pace    time.Duration // the mean time between its messages
	streams int           // how many it keeps open to random peers
	closes  float64       // the chance that a message is its stream's last
	message int           // the largest padding of a message
	state   int           // the padding of its checkpoint
	freeze  time.Duration // how long a checkpoint takes
	restore time.Duration
	flaky   float64 // the chance that a checkpoint or a restore fails
}

// A task is one copy of a task, on one host. It sends numbered messages on the streams that it dials, and
// echoes those on the streams that it accepts.
type task struct {
	*life
	host  *hostNode
	env   *guest.Env
	timer *guest.Timer
	// steps is the copy's state. It counts callbacks, so a copy that runs from an old checkpoint shows.
	steps uint64
	// extra is the memory that its move takes on this host.
	extra uint64
	// whole says that the copy is frozen, and that its host has released it or called it restored.
	whole bool
	// oldStreams were in the checkpoint from which it was revived.
	oldStreams map[*stream.Stream]bool
}

func (h *hostNode) newTask(env *guest.Env, _ []byte) (guest.Task, error) {
	t := &task{life: h.w.lifeOf(env.ID(), env.Epoch()), host: h, env: env}
	t.timer = env.NewTimer(t.act)
	h.copies = append(h.copies, t)
	return t, nil
}

func (h *hostNode) restoreTask(env *guest.Env, state []byte) (guest.Task, error) {
	l := h.w.lifeOf(env.ID(), env.Epoch())
	if l.occupy(h, l.restore); l.fails() {
		return nil, errFlaky
	}
	steps := binary.BigEndian.Uint64(state)
	if !bytes.Equal(state, l.checkpoint(steps)) {
		h.w.fail(OneCopy, "%v arrives at %v with a damaged state", l, h)
	}
	t, err := h.newTask(env, nil)
	t.(*task).steps = steps
	h.takeForMove(t.(*task), false)
	return t, err
}

// occupy makes the runtime's work on the task take some time.
func (l *life) occupy(h *hostNode, d time.Duration) {
	if h.inline {
		return
	}
	l.w.auditFlows()
	h.busyFor, l.busyUntil = d, max(l.busyUntil, l.w.now+d)
}

func (l *life) fails() bool { return !l.w.healed && l.w.chance(l.flaky) }

func (l *life) checkpoint(steps uint64) []byte {
	return pad(binary.BigEndian.AppendUint64(nil, steps), l.state, uint64(l.id)+steps)
}

// pad appends n bytes that depend on their place and on salt.
func pad(b []byte, n int, salt uint64) []byte {
	end := len(b) + n
	for b = slices.Grow(b, n+8); len(b) < end; {
		b = binary.LittleEndian.AppendUint64(b, addr.Mix(salt, uint64(len(b))))
	}
	return b[:end]
}

// Resume implements guest.Task.
func (t *task) Resume() {
	if t.env.Epoch() != t.epoch {
		t.revive()
	}
	t.extra, t.whole = 0, false
	t.w.resumed(t)
	t.step()
	t.rest()
}

// Suspend implements guest.Task.
func (t *task) Suspend() {
	t.step()
	t.w.note(t.host.node, "freezes %v", t.life)
	t.frozen = true
	t.host.takeForMove(t, true)
}

// Checkpoint implements guest.Task.
func (t *task) Checkpoint() ([]byte, error) {
	if t.occupy(t.host, t.freeze); t.fails() {
		return nil, errFlaky
	}
	return t.checkpoint(t.steps), nil
}

// Stop implements guest.Task.
func (t *task) Stop(reason error) { t.w.stopped(t, reason) }

// Accept implements guest.Task.
func (t *task) Accept(*stream.Stream) { t.step() }

// Writable implements guest.Task.
func (t *task) Writable(*stream.Stream) {}

// Message implements guest.Task.
func (t *task) Message(s *stream.Stream, message []byte) {
	t.step()
	if !t.oldStreams[s] && t.w.received(t, s, message) && !s.Dialed() {
		binary.BigEndian.PutUint32(t.w.message[epochAt:], t.epoch)
		_ = s.Send(t.w.message) // a failure shows as a missing echo
	}
}

// Closed implements guest.Task.
func (t *task) Closed(s *stream.Stream, err error) {
	t.step()
	if t.oldStreams[s] {
		t.closedOld(err)
	} else {
		t.w.closed(t, s, err)
	}
	s.Close()
}

// call runs f as one of the task's callbacks, unless it is frozen or stopped by then.
func (t *task) call(f func(*task)) {
	t.host.do(func(time.Time) { _ = t.env.Do(func() { f(t) }) })
}

func (t *task) rest() {
	if t.pace > 0 {
		t.timer.Set(t.env.Now().Add(t.w.upTo(2 * t.pace)))
	}
}

// act sends one message, on a new stream if the task has too few.
func (t *task) act() {
	w := t.w
	if w.hushed {
		return
	}
	t.step()
	t.rest()
	if len(t.open) < t.streams {
		if peer := w.anyTask(); peer != t.id {
			w.newFlow(t.life, peer)
		}
	}
	if len(t.open) > 0 {
		f := pick(w, t.open...)
		t.send(f, w.chance(t.closes))
	}
}

func (t *task) send(f *flow, last bool) {
	t.checkOldStreams()
	s := t.env.Stream(f.stream)
	if len(f.sent) == 0 {
		var err error
		s, err = t.env.Dial(f.to)
		must(err)
		s.Label, f.stream = uint64(f.number), s.ID()
	}
	if s == nil {
		t.w.fail(Streams, "%v has vanished from its dialer", f)
		return
	}
	if s.Buffered() == 0 {
		f.acked = len(f.sent)
	}
	err := s.Send(t.w.compose(f, len(f.sent), 0))
	if errors.Is(err, stream.ErrFull) && t.w.unechoed(f) > 1<<20 {
		return // the buffer holds 2 MiB, and the wait for these messages is checked by itself
	}
	if err != nil {
		t.w.fail(Streams, "%v: %v", f, err)
	}
	f.sent = append(f.sent, t.w.now)
	if last {
		s.Close()
		f.retire()
	}
}
