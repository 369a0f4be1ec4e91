package containers

import (
	"bufio"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"perch.example/perch/internal/base/wait"
)

// A stream is one connection to a container. Each of its writes first reads the value that it replaces, so a lost one
// cannot hide behind the next. It is open-loop: no answer changes when a write is due, and delays count from that time.
type stream struct {
	container *container
	conn      net.Conn
	// streamLog is complete once play has returned.
	streamLog
}

// A streamLog is what happened on a stream.
type streamLog struct {
	Container, Connection int
	Scheduled             int
	Answered              []write
	Ending                ending
	// Failure explains an ending other than allAnswered.
	Failure string
	// Overslept has the most by which the client woke late for a write, in each window of the length of an aftermath.
	Overslept []time.Duration
}

// An ending is how a stream ended.
type ending int

const (
	allAnswered ending = iota
	wrongAnswer
	stoppedAnswering
	connectionBroke
)

// A write has its times on the traffic's clock.
type write struct{ Due, Answered time.Duration }

func (w write) delay() time.Duration { return w.Answered - w.Due }

// A pending write waits for its answer.
type pending struct {
	old value
	due time.Duration
}

// play sends writes when they are due, and waits for their answers. Once ctx has ended, end says when that was.
func (s *stream) play(ctx context.Context, began time.Time, end func() time.Duration) {
	unanswered := make(chan pending, 1<<12) // if it fills, later writes are late, which counts in their delay
	var reading sync.WaitGroup
	reading.Go(func() { s.readAnswers(unanswered, began) })
	defer reading.Wait()
	defer close(unanswered)
	var request []byte
	for due, old := range s.container.writes(s.Connection) {
		if !s.sleepUntil(ctx, began, due) && due > end() {
			return
		}
		s.Scheduled++
		unanswered <- pending{old, due}
		request = old.next().in(old.in(request[:0], s.container.get), s.container.put)
		_, _ = s.conn.Write(request) // the reader meets any failure
	}
}

// sleepUntil reports whether ctx is still live. A write that is overdue already was held up by its connection, and not
// by this process's timers.
func (s *stream) sleepUntil(ctx context.Context, began time.Time, due time.Duration) bool {
	early := due - time.Since(began)
	live := wait.For(ctx, early)
	if live && early > 0 {
		window := int(due / aftermath)
		for len(s.Overslept) <= window {
			s.Overslept = append(s.Overslept, 0)
		}
		s.Overslept[window] = max(s.Overslept[window], time.Since(began)-due)
	}
	return live
}

func (s *stream) readAnswers(unanswered <-chan pending, began time.Time) {
	var want []byte
	answers := bufio.NewReaderSize(s.conn, 16<<10)
	for p := range unanswered {
		if s.Ending != allAnswered {
			continue
		}
		want = p.old.in(p.old.in(want[:0], s.container.got), s.container.stored)
		if err := expect(answers, want); err != nil {
			s.fail(err)
			continue
		}
		s.Answered = append(s.Answered, write{p.due, time.Since(began)})
	}
}

func (s *stream) fail(err error) {
	switch {
	case errors.Is(err, errWrong):
		s.Ending = wrongAnswer
	case errors.Is(err, net.ErrClosed):
		s.Ending = stoppedAnswering
	default:
		s.Ending = connectionBroke
	}
	s.Failure = err.Error()
	_ = s.conn.Close() // The first failure is the one that counts.
}
