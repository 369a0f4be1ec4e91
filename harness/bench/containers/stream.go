package containers

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// A stream is one connection to a container. Each of its writes first reads the value that it replaces, so a lost one
// cannot hide behind the next.
type stream struct {
	*container
	index int // its keys are those that leave this remainder
	conn  net.Conn

	// These are complete once play has returned.
	scheduled int
	answered  []write
	failure   error
}

// A write has its times on the traffic's clock.
type write struct{ due, answered time.Duration }

func (w write) delay() time.Duration { return w.answered - w.due }

// play sends writes when they are due, and waits for their answers. Once ctx has ended, end says when that was.
func (s *stream) play(ctx context.Context, plan *scenario.Plan, began time.Time, end func() time.Duration) {
	type pending struct {
		old value
		due time.Duration
	}
	unanswered := make(chan pending, 1<<12) // if it fills, later writes are late, which counts in their delay
	var reading sync.WaitGroup
	reading.Go(func() {
		var want []byte
		answers := bufio.NewReaderSize(s.conn, 16<<10)
		for p := range unanswered {
			if s.failure != nil {
				continue
			}
			want = p.old.in(p.old.in(want[:0], s.got), s.stored)
			if s.failure = expect(answers, want); s.failure == nil {
				s.answered = append(s.answered, write{p.due, time.Since(began)})
			} else {
				_ = s.conn.Close()
			}
		}
	})
	defer reading.Wait()
	defer close(unanswered)
	connections := s.Group.Connections
	var request []byte
	for due := time.Duration(0); ; s.scheduled++ {
		gap, n := plan.Write(s.Container, s.index, len(s.versions)/connections, s.scheduled)
		if due += gap; !wait.For(ctx, due-time.Since(began)) && due > end() {
			return
		}
		v := value{seed: s.seed, key: n*connections + s.index}
		v.version = s.versions[v.key]
		unanswered <- pending{v, due}
		request = v.in(request[:0], s.get)
		read := len(request)
		v.version++
		request, s.versions[v.key] = v.in(request, s.put), v.version
		s.logged.Add(checksum(request[read:]))
		_, _ = s.conn.Write(request) // the reader meets any failure
	}
}
