package stream

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"perch.example/perch/addr"
)

// model is what each end has sent.
type model struct {
	net  *network
	rng  *rand.Rand
	sent map[*end][][]byte
	cut  map[*end]bool // reset by its own task
}

func (m *model) send(x *node, s *Stream, size int) {
	msg := make([]byte, size)
	for i := 0; i < size; i += 1 + i/64 {
		msg[i] = byte(m.rng.Uint32())
	}
	if s.Send(msg) == nil {
		m.sent[x.ends[s.id]] = append(m.sent[x.ends[s.id]], msg)
	}
}

// other returns the far end of e, and fails if there are two.
func (m *model) other(x *node, e *end) (found *end) {
	for _, o := range m.net.nodes[e.key.peer-1].order {
		if o.key == (key{x.id, e.key.tag ^ 1}) {
			if found != nil {
				m.net.t.Fatalf("stream %v was opened twice", e.key)
			}
			found = o
		}
	}
	return found
}

// check compares what arrived with what was sent. Once settled, only a reset excuses a missing message.
func (m *model) check(settled bool) {
	for _, x := range m.net.nodes {
		for _, e := range x.order {
			o := m.other(x, e)
			want := m.sent[o]
			for i, got := range e.messages {
				if i >= len(want) || !bytes.Equal(got, want[i]) {
					m.net.t.Fatalf("task %d, stream %d: message %d is not the one that was sent", x.id, e.id, i)
				}
			}
			if e.eof && len(e.messages) != len(want) {
				m.net.t.Fatalf("task %d, stream %d: ended after %d of %d messages", x.id, e.id, len(e.messages), len(want))
			}
			if settled && !m.cut[e] && e.err == nil && !e.delivered {
				m.net.t.Fatalf("task %d, stream %d: ended with no error, and with no acknowledgement of its close", x.id, e.id)
			}
			if !m.cut[e] && !m.cut[o] && (e.err != nil || settled && !e.eof) {
				m.net.t.Fatalf("task %d, stream %d: eof %v, error %v, %d of %d messages", x.id, e.id, e.eof, e.err, len(e.messages), len(want))
			}
		}
	}
}

// wantProgress checks that on a sound network, however congested, only a shut window holds anything back.
func (m *model) wantProgress() {
	m.net.run(2 * time.Minute)
	for _, x := range m.net.nodes {
		for s := range x.ep.Streams() {
			if s.flight != nil && s.flight.out.len() > 0 && s.acked < s.limit {
				m.net.t.Fatalf("task %d, stream %d: %d segments wait at an open window", x.id, s.id, s.flight.out.len())
			}
			if s.Full() && s.Buffered() <= sendBuffer/2 {
				m.net.t.Fatalf("task %d, stream %d: it is full with %d bytes", x.id, s.id, s.Buffered())
			}
		}
	}
}

// settle heals the network and closes every stream, after which nothing may be left. Congestion goes on.
func (m *model) settle() {
	m.net.heal()
	for _, x := range m.net.nodes {
		if x.onMessage, x.onPacket = nil, nil; !x.ep.running {
			x.thaw()
		}
	}
	m.wantProgress()
	for range 3 {
		for _, x := range m.net.nodes {
			x.do(func() {
				for s := range x.ep.Streams() {
					s.Unpause()
					s.Close()
				}
			})
		}
		m.net.run(time.Minute)
	}
	m.check(true)
	m.net.replay()
	m.check(true)
	for _, x := range m.net.nodes {
		if x.wantIdle(); x.ep.streams.len+x.ep.opening.len > 0 {
			m.net.t.Fatalf("task %d still has %d streams", x.id, x.ep.streams.len)
		}
	}
}

func (m *model) disturb(loss, duplicate float64, jitter time.Duration) {
	m.net.route = func(datagram) (delays []time.Duration) {
		for again := m.rng.Float64() >= loss; again; again = m.rng.Float64() < duplicate {
			delays = append(delays, ms+time.Duration(m.rng.Int64N(int64(jitter)+1)))
		}
		return delays
	}
}

func newModel(t fataler, tasks int, seed uint64) *model {
	return &model{net: newNetwork(t, tasks), rng: rand.New(rand.NewPCG(seed, 0)), sent: map[*end][][]byte{}, cut: map[*end]bool{}}
}

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	sizes := rapid.OneOf(rapid.IntRange(0, 200), rapid.IntRange(segmentSize-6, segmentSize+2), rapid.IntRange(0, 40_000),
		rapid.SampledFrom([]int{0, 127, 128, 16383, 16384, 300_000, MaxMessage}))
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, 3, rapid.Uint64().Draw(t, "seed"))
		m.disturb(rapid.SampledFrom([]float64{0, 0.01, 0.1, 0.4}).Draw(t, "loss"),
			rapid.SampledFrom([]float64{0, 0.05, 0.3}).Draw(t, "duplicate"),
			rapid.SampledFrom([]time.Duration{0, ms, 30 * ms, 700 * ms}).Draw(t, "jitter"))
		for _, x := range m.net.nodes {
			if rapid.Bool().Draw(t, "restarted") {
				x.restart(2)
			}
			x.onPacket = func() {
				for s := range x.ep.Streams() {
					if s.opening() && m.rng.IntN(10) == 0 {
						m.send(x, s, 10)
					}
				}
			}
			x.onMessage = func(s *Stream, msg []byte) {
				switch n := m.rng.IntN(100); {
				case n < 30:
					m.send(x, s, len(msg)%5000)
				case n < 35:
					s.Pause()
				case n < 36:
					s.Reset()
					m.cut[x.ends[s.id]] = true
				}
			}
		}
		anyNode := func(t *rapid.T) *node { return m.net.nodes[rapid.IntRange(0, 2).Draw(t, "task")] }
		onStream := func(f func(t *rapid.T, x *node, s *Stream)) func(*rapid.T) {
			return func(t *rapid.T) {
				if x := anyNode(t); x.ep.running && x.ep.streams.len > 0 {
					s := slices.Collect(x.ep.Streams())[rapid.IntRange(0, x.ep.streams.len-1).Draw(t, "stream")]
					x.do(func() { f(t, x, s) })
				}
			}
		}
		send := onStream(func(t *rapid.T, x *node, s *Stream) { m.send(x, s, sizes.Draw(t, "size")) })
		wait := func(t *rapid.T) {
			m.net.run(rapid.SampledFrom([]time.Duration{ms, 3 * ms, 50 * ms, 300 * ms, 3 * time.Second}).Draw(t, "wait"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"dial": func(t *rapid.T) {
				if x := anyNode(t); x.ep.running {
					x.do(func() {
						s, _ := x.ep.Dial(anyNode(t).id)
						x.track(s)
						m.send(x, s, sizes.Draw(t, "size"))
					})
				}
			},
			"send": send, "send more": send, "wait": wait, "wait more": wait,
			"pause":   onStream(func(_ *rapid.T, _ *node, s *Stream) { s.Pause() }),
			"unpause": onStream(func(_ *rapid.T, _ *node, s *Stream) { s.Unpause() }),
			"end": onStream(func(t *rapid.T, x *node, s *Stream) {
				if rapid.IntRange(0, 3).Draw(t, "how") < 3 {
					s.Close()
					return
				}
				s.Reset()
				m.cut[x.ends[s.id]] = true
			}),
			"congest": func(t *rapid.T) {
				anyNode(t).congestion = rapid.SampledFrom([]time.Duration{0, ms, longQueue}).Draw(t, "delay")
			},
			"move": func(t *rapid.T) { anyNode(t).move() },
			"freeze": func(t *rapid.T) {
				if x := anyNode(t); x.ep.running {
					x.freeze()
				} else {
					x.thaw()
				}
			},
			"replay": func(t *rapid.T) {
				for range min(len(m.net.log), 20) {
					m.net.inject(m.net.log[m.rng.IntN(len(m.net.log))], 0)
				}
			},
		})
		m.check(false)
		m.settle()
	})
}

// Both ends move every millisecond, so a checkpoint falls at every stage of opening, recovery and closing.
func TestCheckpointAtEveryPoint(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, 2, seed)
			m.disturb(0.1, 0.1, 5*ms)
			a, b := m.net.nodes[0], m.net.nodes[1]
			b.restart(uint32(1 + seed%2))
			b.onMessage = func(s *Stream, msg []byte) {
				if m.send(b, s, len(msg)); len(b.ends[s.id].messages) == 6 {
					s.Close()
				}
			}
			e := a.dial(b.id)
			a.with(e, func(s *Stream) {
				for _, size := range []int{5, 0, 9000, 1, 30_000, 700} {
					m.send(a, s, size)
				}
				s.Close()
			})
			for a.ep.streams.len+b.ep.streams.len > 0 {
				if m.net.elapsed > time.Minute {
					t.Fatal("the stream is stuck")
				}
				a.move()
				b.move()
				m.net.run(ms)
			}
			if m.settle(); len(e.messages) != 6 {
				t.Fatalf("%d replies, want 6", len(e.messages))
			}
		})
	}
}

// Stream numbers start again with each epoch, while packets of the epochs before keep arriving.
func TestEarlierEpochsCannotTouchNewStreams(t *testing.T) {
	for seed := range uint64(50) {
		m := newModel(t, 2, seed)
		m.disturb(0.05, 0.05, 10*ms)
		n := m.net
		for range 4 {
			x := n.nodes[m.rng.IntN(2)]
			x.restart(x.ep.epoch + 1)
			old := slices.Clone(n.log)
			dialed := map[*node]*end{}
			for i, x := range n.nodes {
				x.echo()
				dialed[x] = x.dial(n.nodes[1-i].id, "first")
			}
			for _, d := range old {
				n.inject(d, time.Duration(m.rng.Int64N(int64(time.Second))))
			}
			n.run(10 * time.Second)
			for _, x := range n.nodes {
				if e := dialed[x]; e.err != nil {
					t.Fatalf("seed %d: a stream of the current epochs ended with %v", seed, e.err)
				}
				x.send(dialed[x], "second")
			}
			n.run(10 * time.Second)
			for _, x := range n.nodes {
				x.want(dialed[x], "first", "second")
			}
		}
	}
}

func TestIndexAgreesWithMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var x index[int]
	want := map[key]int{}
	for step := 1; step <= 60_000; step++ {
		k := key{addr.ID(1 + rng.IntN(40)), rng.Uint64N(50)}
		growing := step/15_000%2 == 0
		switch got := x.find(k); {
		case got == nil && want[k] != 0 || got != nil && *got != want[k]:
			t.Fatalf("find(%v) = %v, want %d", k, got, want[k])
		case got == nil && growing:
			want[k] = *x.insert(k, step)
		case !growing || step%3 == 0:
			x.remove(k)
			delete(want, k)
		}
		if step%7000 == 0 {
			x.filter(func(entry[int]) bool { return false })
		}
		if step%100 == 0 {
			n, last := 0, key{}
			for c := x.from(key{}); c.more(); n++ {
				e := c.pop()
				if !last.less(e.key) || e.value != want[e.key] {
					t.Fatalf("%v follows %v", e, last)
				}
				last = e.key
			}
			if n != len(want) || x.len != n {
				t.Fatalf("%d entries, counted as %d, want %d", n, x.len, len(want))
			}
		}
	}
}
