package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A relay joins a workload's pipes to the supervisor's own input and output.
type relay struct {
	output sync.WaitGroup
	log    taskLog
	lost   atomic.Bool // some input could not be read, or some output written
	settle func()      // advances the input's offset by what was read, if it is a file

	readAhead bool // input that cannot be put back is passed on all the same
}

// Pipes implements criu.Stdio.
func (r *relay) Pipes() (theirs [3]*os.File, err error) {
	if theirs[0], err = r.input(); err != nil {
		return theirs, err
	}
	if theirs[1], err = r.outputTo(os.Stdout); err != nil {
		return theirs, err
	}
	out, outErr := os.Stdout.Stat()
	other, otherErr := os.Stderr.Stat()
	if err := errors.Join(outErr, otherErr); err != nil || os.SameFile(out, other) { // two pipes would reorder its lines
		theirs[2] = theirs[1]
		return theirs, err
	}
	theirs[2], err = r.outputTo(os.Stderr)
	return theirs, err
}

// outputTo returns a pipe that is copied to a file until its reader has gone. Closing the pipe then shows the workload that.
func (r *relay) outputTo(to *os.File) (*os.File, error) {
	from, theirs, err := os.Pipe()
	if err == nil {
		r.output.Go(func() {
			_, _ = io.Copy(&outlet{to: to, lost: &r.lost, log: &r.log}, struct{ io.Reader }{from})
			_ = from.Close()
		})
	}
	return theirs, err
}

// An outlet drops what cannot be written, as on a full disk. A pipe cannot pass that error on, and closing it would kill the workload.
type outlet struct {
	to      *os.File
	log     *taskLog
	lost    *atomic.Bool
	failing bool
	untold  error // the notice may have met the same disk
}

func (o *outlet) Write(b []byte) (int, error) {
	o.log.follow(time.Now(), unix.Stdout, unix.Stderr)
	n, err := patient{o.to}.Write(b)
	if errors.Is(err, unix.EPIPE) {
		return n, err
	} else if err != nil && !o.failing {
		o.lost.Store(true)
		o.untold = err
	}
	if o.failing = err != nil; o.untold != nil {
		if _, err := fmt.Fprintf(os.Stderr, "perch: some of the program's output is lost: %v\n", o.untold); err == nil {
			o.untold = nil
		}
	}
	return len(b), nil
}

// wait returns once the workload's last output has been passed on.
func (r *relay) wait() {
	r.output.Wait()
	if r.settle != nil {
		r.settle()
	}
}

// A patient file waits until it is ready, even if another process that shares it has made it non-blocking.
type patient struct{ file *os.File }

func (p patient) await(event int16) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(p.file.Fd()), Events: event}}, -1) // the next try tells
}

func (p patient) Write(b []byte) (written int, err error) {
	for {
		n, err := p.file.Write(b[written:])
		if written += n; !errors.Is(err, unix.EAGAIN) {
			return written, err
		}
		p.await(unix.POLLOUT)
	}
}

func (p patient) Read(b []byte) (int, error) {
	for {
		if n, err := p.file.Read(b); !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
		p.await(unix.POLLIN)
	}
}
