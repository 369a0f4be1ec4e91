package cli

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	queuedLines = 4096
	// flushPatience is how long a node that is ending waits for its log.
	flushPatience = time.Second
)

// A logQueue keeps a node's threads from ever waiting for its log, or ending with it. It takes one line at each Write.
type logQueue struct {
	lines   chan []byte // nil asks for flushed
	flushed chan struct{}
	lost    atomic.Uint64
}

func newLogQueue(to io.Writer) *logQueue {
	// Go ends a process whose standard error is a broken pipe. Ignoring the signal instead would pass to its children.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	q := &logQueue{lines: make(chan []byte, queuedLines), flushed: make(chan struct{})}
	go func() {
		defer close(q.flushed)
		for line := <-q.lines; line != nil; line = <-q.lines {
			if _, err := to.Write(line); err != nil {
				q.lost.Add(1)
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	if len(line) == 0 {
		return 0, nil
	}
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.lost.Add(1)
	}
	return len(line), nil
}

// flush writes what is queued, and nothing after it.
func (q *logQueue) flush() {
	late := time.After(flushPatience)
	select {
	case q.lines <- nil:
	case <-late:
		return
	}
	select {
	case <-q.flushed:
	case <-late:
	}
}
