package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"perch.example/perch/internal/base/timer"
	"perch.example/perch/internal/wire"
)

const ms = time.Millisecond

// A link carries one transfer in simulated time. Chunks queue for it, and answers do not.
type link struct {
	perChunk, delay, jitter time.Duration
	buffer                  int // chunks
	loss, duplicate         float64

	rand     *rand.Rand
	now      time.Time
	timers   timer.Heap
	free     time.Time
	sender   *Sender
	receiver *Receiver
	send     timer.Timer
	probe    timer.Timer

	sent   int
	queued time.Duration // the sum over the chunks
}

func (l *link) start(seed uint64) {
	l.rand, l.now = rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
	l.sender = NewSender(func(now time.Time) { l.timers.Set(&l.send, now) })
	l.receiver = NewReceiver(func(time.Time) { l.answer() })
	l.send.Fire = func(now time.Time) {
		for m := new(wire.Handoff); l.sender.Next(now, m); {
			l.carry(*m)
		}
		l.timers.Set(&l.send, l.sender.Deadline())
	}
	l.probe.Fire = func(now time.Time) {
		if m := new(wire.Handoff); l.sender.Probe(now, m) {
			l.carry(*m)
		} else {
			l.answer()
		}
		l.awaitAnswer()
	}
	l.awaitAnswer()
}

func (l *link) awaitAnswer() {
	l.timers.Set(&l.probe, l.now.Add(max(4*ms, l.sender.RoundTrip(), 3*l.delay)))
}

func (l *link) deliver(at time.Time, f func(time.Time)) {
	for range 1 + int(l.rand.Float64()+l.duplicate) {
		if l.rand.Float64() >= l.loss {
			l.timers.Set(&timer.Timer{Fire: f}, at.Add(l.delay+time.Duration(l.rand.Int64N(int64(l.jitter)+1))))
		}
	}
}

func (l *link) carry(m wire.Handoff) {
	l.sent++
	wait := max(l.free.Sub(l.now), 0)
	if l.buffer > 0 && wait > time.Duration(l.buffer)*l.perChunk {
		return
	}
	l.queued += wait
	l.free, m.Data = l.now.Add(wait+l.perChunk), bytes.Clone(m.Data)
	l.deliver(l.free, func(now time.Time) {
		if !l.receiver.Take(now, &m) {
			panic("a sound chunk was refused")
		}
		l.answer()
	})
}

func (l *link) answer() {
	var m wire.Handoff
	l.receiver.Answer(&m)
	m.Data = bytes.Clone(m.Data)
	l.deliver(l.now, func(now time.Time) {
		if l.sender.Confirm(now, &m) {
			l.awaitAnswer()
		}
		l.timers.Set(&l.send, now)
	})
}

func (l *link) step() {
	if next := l.timers.Deadline(); next.After(l.now) {
		l.now = next
	}
	l.timers.Run(l.now)
}

func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

// move sends a state in pieces, checks what arrives, and returns how long that took.
func (l *link) move(t *testing.T, state, trailer []byte) time.Duration {
	t.Helper()
	start, arrived := l.now, false
	l.receiver.Collect(l.now, func(_ time.Time, got []byte) {
		arrived = true
		if !bytes.Equal(got, state) || !bytes.Equal(l.receiver.Trailer(), trailer) {
			t.Errorf("%d and %d bytes arrived as %d and %d, or changed", len(state), len(trailer), len(got), len(l.receiver.Trailer()))
		}
	})
	for rest := state; len(rest) > 0; {
		n := 1 + l.rand.IntN(len(rest))
		l.sender.Put(l.now, rest[:n])
		rest = rest[n:]
		l.step()
	}
	l.sender.Close(trailer)
	l.timers.Set(&l.send, l.now)
	for !arrived {
		if l.step(); l.now.Sub(start) > time.Minute {
			t.Fatalf("%d bytes have not arrived in a minute", len(state))
		}
	}
	return l.now.Sub(start)
}

func TestEverySizeArrivesThroughLossAndReordering(t *testing.T) {
	sizes := []int{0, 1, wire.MaxChunk - 1, wire.MaxChunk, wire.MaxChunk + 1, 3 * wire.MaxChunk, 100_000, blockSize + 1}
	for seed := range uint64(400) {
		l := link{perChunk: time.Microsecond, delay: ms / 10, jitter: time.Duration(seed%3) * ms, loss: float64(seed%5) / 16, duplicate: 0.05}
		l.start(seed)
		l.move(t, noise(seed, sizes[l.rand.IntN(len(sizes))]), noise(seed+1, sizes[l.rand.IntN(6)]))
	}
}

func TestATransferFillsALinkAndNotItsBuffer(t *testing.T) {
	const gigabit = 11 * time.Microsecond
	for name, c := range map[string]struct {
		link
		size  int
		share float64 // of the link, at least
	}{
		"10 Gbit/s":           {link{perChunk: gigabit / 10, delay: ms / 20}, 32 << 20, 0.9},
		"10 Gbit/s, far":      {link{perChunk: gigabit / 10, delay: ms}, 32 << 20, 0.65},
		"1 Gbit/s":            {link{perChunk: gigabit, delay: ms / 10}, 8 << 20, 0.9},
		"1 Gbit/s, 1% lost":   {link{perChunk: gigabit, delay: ms / 2, loss: 0.01}, 8 << 20, 0.8},
		"1 Gbit/s, jitter":    {link{perChunk: gigabit, delay: ms / 2, jitter: ms / 2}, 8 << 20, 0.8},
		"1 Gbit/s, no buffer": {link{perChunk: gigabit, delay: ms / 10, buffer: 20}, 8 << 20, 0.8},
		"100 Mbit/s":          {link{perChunk: 10 * gigabit, delay: ms / 10}, 4 << 20, 0.9},
	} {
		l := c.link
		l.start(1)
		took := l.move(t, make([]byte, c.size), nil)
		chunks := c.size / wire.MaxChunk
		share, queue := float64(chunks)*float64(l.perChunk)/float64(took), l.queued/time.Duration(l.sent)
		t.Logf("%s: %.2f of the link, a queue of %v, and %d sent for %d chunks", name, share, queue, l.sent, chunks)
		if share < c.share || queue > 3*maxQueue || l.sent > chunks*5/4 {
			t.Errorf("%s: want %.2f of the link, a short queue and few repeats", name, c.share)
		}
	}
}

// loop runs a link for goroutines that enter it, until stop is closed.
func (l *link) loop(stop <-chan struct{}, check func()) (enter func(func(time.Time)) bool) {
	calls := make(chan func())
	go func() {
		for {
			select {
			case f := <-calls:
				f()
			case <-stop:
				return
			default:
				l.step()
				check()
			}
		}
	}()
	return func(f func(time.Time)) bool {
		done := make(chan struct{})
		select {
		case calls <- func() { f(l.now); close(done) }:
			<-done
			return true
		case <-stop:
			return false
		}
	}
}

func TestAStreamOutgrowsItsBuffers(t *testing.T) {
	const size = 6*maxBuffered + 17
	l := link{perChunk: time.Microsecond, delay: ms / 10, loss: 0.01}
	l.start(1)
	most, full := 0, make(chan struct{}, 1)
	enter := l.loop(t.Context().Done(), func() {
		held := l.receiver.Buffered()
		l.sender.mu.Lock()
		defer l.sender.mu.Unlock()
		l.receiver.mu.Lock()
		defer l.receiver.mu.Unlock()
		for _, b := range l.sender.blocks {
			held += len(b.data)
		}
		if most = max(most, held); !l.sender.hasRoom() && l.receiver.limit() == l.receiver.next() {
			signal(full)
		}
	})
	var w io.Writer
	var r io.Reader
	enter(func(time.Time) { w, r = l.sender.Writer(t.Context(), enter), l.receiver.Reader(t.Context(), enter) })
	sent, got := sha256.New(), sha256.New()
	var writing sync.WaitGroup
	writing.Go(func() {
		if _, err := io.CopyN(io.MultiWriter(w, sent), rand.NewChaCha8([32]byte{}), size); err != nil {
			t.Error(err)
		}
		enter(func(now time.Time) { l.sender.Close([]byte("end")); l.timers.Set(&l.send, now) })
	})
	<-full
	n, err := io.Copy(got, r)
	writing.Wait()
	enter(func(time.Time) {
		if err != nil || n != size || !bytes.Equal(got.Sum(nil), sent.Sum(nil)) || most > 2*(maxBuffered+2*blockSize) {
			t.Errorf("read %d bytes, with error %v; the ends held up to %d", n, err, most)
		}
	})
}

func TestATargetReadsWhileTheSourceStillWrites(t *testing.T) {
	for _, size := range []int{40 << 10, 200 << 10, 3 << 20} {
		l := link{perChunk: time.Microsecond, delay: ms / 10}
		l.start(1)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		enter := l.loop(ctx.Done(), func() {})
		var w io.Writer
		var r io.Reader
		enter(func(time.Time) { w, r = l.sender.Writer(ctx, enter), l.receiver.Reader(ctx, enter) })
		state := noise(1, size)
		_, err := w.Write(state)
		got := make([]byte, size*3/4-2*firstBlockSize)
		if _, failed := io.ReadFull(r, got); err != nil || failed != nil || !bytes.HasPrefix(state, got) {
			t.Errorf("of %d bytes written, the first %d did not arrive: %v, %v", size, len(got), err, failed)
		}
		cancel()
	}
}

func TestBothEndsOfAStreamFailWhenItsMoveEnds(t *testing.T) {
	l := link{loss: 1}
	l.start(1)
	enter := l.loop(t.Context().Done(), func() {})
	ctx, cancel := context.WithTimeout(t.Context(), 20*ms)
	defer cancel()
	var w io.Writer
	var r io.Reader
	enter(func(time.Time) { w, r = l.sender.Writer(ctx, enter), l.receiver.Reader(ctx, enter) })
	var ends sync.WaitGroup
	var wrote, read error
	ends.Go(func() { _, wrote = w.Write(make([]byte, 2*maxBuffered)) })
	ends.Go(func() { _, read = io.ReadAll(r) })
	if ends.Wait(); !errors.Is(wrote, ctx.Err()) || !errors.Is(read, ctx.Err()) {
		t.Errorf("Write: %v; Read: %v", wrote, read)
	}
}

// Whatever its peer says, neither end panics.
func FuzzMessages(f *testing.F) {
	f.Add([]byte{0, 1, 1, 9, 2, 0, 1, 1, 0, 0, 0, 255})
	f.Fuzz(func(_ *testing.T, script []byte) {
		var now time.Time
		s, r := NewSender(func(time.Time) {}), NewReceiver(func(time.Time) {})
		s.Put(now, make([]byte, 5*wire.MaxChunk))
		r.Collect(now, func(time.Time, []byte) {})
		for ; len(script) >= 6; script = script[6:] {
			b := script
			m := wire.Handoff{
				Index: uint64(b[0]), Limit: uint64(b[1]), Serial: uint32(b[1]), Final: b[2]&1 != 0,
				Total: uint64(b[2]/2)*wire.MaxChunk + uint64(b[3]), Trailer: 8 * uint32(b[4]),
				Data: bytes.Repeat(b[4:5], []int{int(b[5]), wire.MaxChunk}[b[5]/255]),
			}
			now = now.Add(ms)
			r.Take(now, &m)
			s.Confirm(now, &m)
			r.Answer(&m)
			s.Next(now, &m)
		}
	})
}

func TestAStarvedHostsDelaysDoNotShrinkTheWindow(t *testing.T) {
	took := func(excused time.Duration) time.Duration {
		l := link{perChunk: time.Microsecond, delay: ms / 10}
		l.start(1)
		l.sender.Excuse(excused)
		l.timers.Set(&timer.Timer{Fire: func(time.Time) { l.delay = 20 * ms }}, l.now.Add(ms/2))
		return l.move(t, make([]byte, 8<<20), nil)
	}
	if plain, excused := took(0), took(80*ms); excused > time.Second || plain < 3*excused {
		t.Errorf("8 MiB took %v, and %v with the delay excused", plain, excused)
	}
}
