package supervisor

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/mover"
)

// A drain checks each container twice before its move. A mover for each check would start the binary, parse the kernel's
// types and load its BPF each time. So one process makes all of an agent's checks of containers, many at once. A check
// changes nothing, and so needs neither mounts of its own nor notes. See journal/resident-mover.md.

// checkerCommand follows Command in the arguments of that process.
const checkerCommand = "check"

// checkerIdleTimeout spans the gaps between the checks of small containers in a drain. Larger ones cost far more than a
// start. It also bounds the age of what the process remembers of its machine.
const checkerIdleTimeout = 2 * time.Second

// runChecker is the process. It ends with its input, which the agent holds open.
func runChecker() error {
	listener, err := beginMover()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // however that ends
		cancel()
	}()
	mover.Serve(ctx, listener, checks{})
	return nil
}

// checks is a mover that is given no other step.
type checks struct{ mover.Mover }

func (checks) Check(ctx context.Context, t mover.Task) (mover.Report, error) {
	stamp.At("mover: check")
	s := &steps{moverSpec: moverSpec{Kind: containerKind, Task: t}}
	pipeline, err := s.newPipeline(nil)
	if err != nil {
		return mover.Report{}, err
	}
	return pipeline.Check(ctx, t)
}

// A checker is the agent's end of that process, which it starts when there is need.
type checker struct {
	mu      sync.Mutex
	present *checkerProcess // or nil
}

type checkerProcess struct {
	socket string
	input  *os.File    // whose closing ends it
	checks int         // under way
	idle   *time.Timer // runs while there is none
}

// check fails with [mover.ErrUnreachable] if the process dies, which another container's check may have caused.
func (c *checker) check(ctx context.Context, d *dispatcher, t mover.Task) (mover.Report, error) {
	p, err := c.acquire(d, t)
	if err != nil {
		return mover.Report{}, fmt.Errorf("%w: start the process that checks containers: %w", mover.ErrUnreachable, err)
	}
	report, err := mover.Check(ctx, mover.Socket(p.socket), t)
	c.release(p, errors.Is(err, mover.ErrUnreachable))
	return report, err
}

func (c *checker) acquire(d *dispatcher, t mover.Task) (*checkerProcess, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.present == nil {
		p, err := startChecker(d, t)
		if err != nil {
			return nil, err
		}
		p.idle = time.AfterFunc(checkerIdleTimeout, func() { c.endIfIdle(p) })
		c.present = p
	}
	c.present.idle.Stop()
	c.present.checks++
	return c.present, nil
}

func (c *checker) release(p *checkerProcess, failed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.checks--
	if failed {
		c.end(p)
	} else if p.checks == 0 {
		p.idle.Reset(checkerIdleTimeout)
	}
}

func (c *checker) endIfIdle(p *checkerProcess) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.checks == 0 {
		c.end(p)
	}
}

// end needs mu, and may be repeated.
func (c *checker) end(p *checkerProcess) {
	if c.present == p {
		c.present = nil
		_, _ = os.Remove(p.socket), p.input.Close() // or the next one replaces the socket
	}
}

// startChecker takes the task whose check needs it, for the names of the machine and the agent.
func startChecker(d *dispatcher, t mover.Task) (*checkerProcess, error) {
	// No token has small letters, and the last agent's process may have yet to end.
	p := &checkerProcess{socket: filepath.Join(moverDir(t.Dir), fmt.Sprintf("c%07x", crc32.ChecksumIEEE([]byte(t.Agent.String()))>>4))}
	if err := os.RemoveAll(p.socket); err != nil {
		return nil, err
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer func() { _ = theirs.Close() }()
	p.input = ours
	cmd := helperCommand(checkerCommand)
	cmd.Stdin = theirs
	if err := spare.Thread(func() error { return d.start(cmd, p.socket, mover.Task{}, nil) }); err != nil {
		return nil, errors.Join(err, ours.Close())
	}
	return p, nil
}
