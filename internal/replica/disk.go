package replica

import (
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/replica/wal"
)

// diskTimeout is how long one write may take. What waits for it grows meanwhile.
const diskTimeout = time.Minute

// diskQueue gathers what the next write will hold. One write runs at a time, so
// all that arrives meanwhile shares one fsync.
type diskQueue struct {
	writer  *wal.Writer
	follows wal.SnapshotID // what the log on disk follows
	commit  uint64         // the commit index on disk
	busy    bool
	since   time.Duration // when the running write began

	dirty   bool // Core.saved or the entries must be written
	rewrite bool // Core.base has changed
	entries []*pb.Entry
	waiting []func()
}

// whenSaved runs f once all that has been queued so far is durable.
func (c *Core) whenSaved(f func()) { c.disk.waiting = append(c.disk.waiting, f) }

func (d *diskQueue) ready() bool {
	return !d.busy && (d.dirty || d.rewrite || len(d.waiting) > 0)
}

func (c *Core) flushDisk() {
	d := &c.disk
	if d.busy && c.clock-d.since >= diskTimeout {
		c.fail(fmt.Errorf("write the log: the disk has not answered for %v", diskTimeout))
	}
	if c.phase == failed || !d.ready() {
		return
	}
	writer, base, state, entries, waiting := d.writer, c.base, c.saved, d.entries, d.waiting
	write := func() error { return writer.Append(state, entries) }
	if d.rewrite {
		entries = c.log.after(base.Index)
		write = func() error { return writer.Rewrite(base, state, entries) }
	}
	idle := !d.dirty && !d.rewrite
	d.dirty, d.rewrite, d.entries, d.waiting = false, false, nil, nil
	if idle {
		c.runSaved(waiting)
		return
	}
	d.busy, d.since = true, c.clock
	c.background(write, func(err error) {
		d.busy = false
		if err != nil {
			// What a failed write or sync left on the disk is unknown, so it is not retried.
			c.fail(fmt.Errorf("write the log: %w", err))
			return
		}
		d.commit = state.Commit
		if d.follows != base.ID {
			c.removeSnapshot(d.follows)
			d.follows = base.ID
		}
		c.runSaved(waiting)
	})
}

func (c *Core) runSaved(waiting []func()) {
	for _, f := range waiting {
		if c.phase != failed {
			f()
		}
	}
}

// background runs work off the Core's thread, and then done on it, unless the Core
// has stopped for good.
func (c *Core) background(work func() error, done func(error)) {
	var err error
	c.jobs++
	c.env.Go(func() { err = work() }, func(now time.Time) {
		c.jobs--
		c.advance(now)
		if c.phase != failed {
			done(err)
		}
		c.release()
	})
}

// release unlocks the directories once the Core is closed and no job uses them.
func (c *Core) release() {
	if c.closed.Load() && c.jobs == 0 {
		if err := c.disk.writer.Close(); err != nil {
			c.logger.Warn("closing the log", "error", err)
		}
	}
}
