package stream

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"perch.example/perch/addr"
)

// quiet is a task that ignores everything, on a network that loses everything.
type quiet struct{}

func (quiet) Transmit(addr.ID, []byte)         {}
func (quiet) Congestion(addr.ID) time.Duration { return 0 }
func (quiet) NextTimer() time.Time             { return time.Time{} }
func (quiet) Accept(*Stream)                   {}
func (quiet) Message(*Stream, []byte)          {}
func (quiet) Writable(*Stream)                 {}
func (quiet) Closed(*Stream, error)            {}
func (quiet) Established(*Stream)              {}
func (quiet) Delivered(*Stream)                {}
func (quiet) Retransmitted(*Stream)            {}

// hotTask returns an endpoint with one idle stream from each of many peers.
func hotTask(t fataler, peers int) *Endpoint {
	e := New(new(Host), quiet{}, 1)
	e.Resume(time.Unix(1e9, 0))
	open := (&packet{kind: kindOpen, flags: flagDialer | flagData, number: 1, epoch: 1, oldest: 1}).appendTo(nil)
	for i := range peers {
		e.Receive(addr.ID(50*(i+1)), 1, open)
		e.Flush()
		e.Tick()
	}
	for s := range e.Streams() {
		s.Label, s.acked, s.limit, s.received = uint64(s.id), 1000, 1000+window, 1000
	}
	if e.streams.len != peers || e.segments != 0 {
		t.Fatalf("%d streams and %d segments", e.streams.len, e.segments)
	}
	return e
}

// side is one end of a wire that allocates nothing.
type side struct {
	quiet
	ep       *Endpoint
	echo     bool
	received int
	buf      []byte
	ends     []int
}

func (x *side) Transmit(_ addr.ID, p []byte) {
	x.buf = append(x.buf, p...)
	x.ends = append(x.ends, len(x.buf))
}

func (x *side) Message(s *Stream, msg []byte) {
	if x.received++; x.echo {
		_ = s.Send(msg)
	}
}

func (x *side) deliver(from addr.ID, to *side, now time.Time) {
	to.ep.Advance(now)
	start := 0
	for _, end := range x.ends {
		to.ep.Receive(from, 1, x.buf[start:end])
		to.ep.Flush()
		start = end
	}
	to.ep.Tick()
	x.buf, x.ends = x.buf[:0], x.ends[:0]
}

// echoer returns a function that sends a message and waits for its echo.
func echoer(t fataler, size int) func() {
	now, a, b := time.Unix(1e9, 0), &side{}, &side{echo: true}
	for _, x := range []*side{a, b} {
		x.ep = New(new(Host), x, 1)
		x.ep.Resume(now)
	}
	s, _ := a.ep.Dial(2)
	msg := make([]byte, size)
	return func() {
		if err := s.Send(msg); err != nil {
			t.Fatalf("%v", err)
		}
		a.ep.Flush()
		for want := a.received + 1; a.received < want; {
			now = now.Add(100 * time.Microsecond)
			a.deliver(1, b, now)
			b.deliver(2, a, now)
		}
	}
}

func TestSteadyStateAllocatesNothing(t *testing.T) {
	for _, size := range []int{200, 8000, MaxMessage} {
		echo := echoer(t, size)
		for range 10 {
			echo()
		}
		if n := testing.AllocsPerRun(20, echo); n != 0 {
			t.Errorf("%v allocations for each echo of %d bytes", n, size)
		}
	}
}

func TestIdleStreamsAreSmall(t *testing.T) {
	if size := unsafe.Sizeof(Stream{}); size > 128 {
		t.Errorf("a stream takes %d bytes", size)
	}
	if size := len(hotTask(t, 40_000).AppendCheckpoint(nil)); size > 40_000*idleBytes {
		t.Errorf("40,000 streams are saved in %d bytes", size)
	}
}

func BenchmarkEcho(b *testing.B) {
	for _, size := range []int{200, 8000, MaxMessage} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			echo := echoer(b, size)
			b.SetBytes(2 * int64(size))
			b.ReportAllocs()
			for b.Loop() {
				echo()
			}
		})
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	for _, streams := range []int{4, 40_000} {
		e := hotTask(b, streams)
		saved := e.AppendCheckpoint(nil)
		b.Run(fmt.Sprint("save/", streams), func(b *testing.B) {
			for b.Loop() {
				e.AppendCheckpoint(make([]byte, 0, e.SizeHint()))
			}
			b.ReportMetric(float64(len(saved))/float64(streams), "B/stream")
		})
		b.Run(fmt.Sprint("restore/", streams), func(b *testing.B) {
			for b.Loop() {
				if _, err := Restore(e.host, quiet{}, 1, saved); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkOpenAndReset is a short stream among a hot task's others, which its indexes must make room for.
func BenchmarkOpenAndReset(b *testing.B) {
	e := hotTask(b, 40_000)
	for b.Loop() {
		s, _ := e.Dial(1_000_001)
		e.Flush()
		s.Reset()
		e.Flush()
	}
}
