package replica

import (
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/internal/store/replica/wal"
)

const (
	// diskTimeout is how long one write may take. What waits for it grows meanwhile.
	diskTimeout = time.Minute
	// An idle disk is probed every probeEvery, or one that has frozen would pass for sound until it was needed.
	probeEvery = 2 * time.Second
)

var errDiskHung = fmt.Errorf("write the log: the disk has not answered for %v", diskTimeout)

// diskQueue gathers what the next write will hold. One write runs at a time, so
// all that arrives meanwhile shares one fsync.
type diskQueue struct {
	writer  *wal.Writer
	follows wal.SnapshotID // what the log on disk follows
	commit  uint64         // the commit index on disk
	busy    bool
	since   time.Duration // when the running write began
	// took is the time of the last write or probe. slowFor is that of the leader's last slow writes in a row.
	took, slowFor time.Duration
	probe         diskProbe
	// unusable says why the files that were found are not in use, until the first write sets them aside.
	unusable error
	// full says that the log could not be written at the start, and that the id on the disk was unproven. After a power cut the
	// others need to compare that log, but not its vote. So until it starts Raft the replica keeps its promises in memory.
	// If it forgets them, it returns under yet another id, and no era that it agreed to end can count on it.
	full bool
	// noRoom is the same failure under a proven id, until reviewProof has decided.
	noRoom error

	dirty   bool // Core.saved or the entries must be written
	rewrite bool // Core.base has changed
	renew   bool // the log's header has changed
	// setAside: the log that the rewrite replaces must be kept.
	setAside bool
	entries  []*pb.Entry
	waiting  []func()
}

type diskProbe struct {
	since time.Duration // when the last one began
	busy  bool
	err   error
}

func (c *Core) probeDisk() {
	p := &c.disk.probe
	if p.busy || c.disk.busy || c.clock-p.since < probeEvery || c.clock-c.disk.since < probeEvery && p.err == nil {
		return
	}
	p.busy, p.since = true, c.clock
	// A write that finds the files gone stops the replica. It is not left to the next commit to find that out.
	follows := c.disk.follows
	var missing bool
	c.background(func() error {
		missing = follows != 0 && wal.Missing(c.cfg.Data, follows)
		return wal.Probe(c.cfg.Data)
	}, func(err error) {
		p.busy, p.err = false, err
		c.disk.took, c.disk.dirty = c.clock-p.since, c.disk.dirty || missing
	})
}

// diskTrouble says why the disk could not take a commit now, or returns "".
func (c *Core) diskTrouble() string {
	switch d := &c.disk; {
	case d.busy && c.clock-d.since >= diskPatience, d.probe.busy && c.clock-d.probe.since >= diskPatience:
		return fmt.Sprintf("the disk has not answered for over %v", diskPatience)
	case d.probe.err != nil:
		return fmt.Sprintf("the disk takes no writes: %v", d.probe.err)
	}
	return ""
}

// whenSaved runs f once all that has been queued so far is durable.
func (c *Core) whenSaved(f func()) { c.disk.waiting = append(c.disk.waiting, f) }

func (d *diskQueue) ready() bool {
	return !d.busy && (d.dirty || d.rewrite || d.renew || len(d.waiting) > 0)
}

func (c *Core) flushDisk() {
	d := &c.disk
	if d.busy && c.clock-d.since >= diskTimeout {
		c.fail(errDiskHung)
	}
	if c.phase == failed || !d.ready() {
		return
	}
	writer, base, state, entries, waiting := d.writer, c.base, c.saved, d.entries, d.waiting
	write := func() error { return writer.Append(state, entries) }
	if d.rewrite || d.renew || d.unusable != nil || d.full {
		entries = c.log.after(base.Index)
		setAside, old := d.setAside, d.follows
		write = func() error {
			if setAside {
				if err := wal.SetAside(c.cfg.Data, old); err != nil {
					return err
				}
			}
			return writer.Rewrite(base, state, entries)
		}
	}
	idle := (!d.dirty || d.full && state.Reserved) && !d.rewrite && !d.renew
	d.dirty, d.rewrite, d.renew, d.setAside, d.entries, d.waiting = false, false, false, false, nil, nil
	if idle {
		c.runSaved(waiting)
		return
	}
	d.busy, d.since, d.unusable, d.full = true, c.clock, nil, false
	c.background(write, func(err error) {
		d.busy = false
		if err != nil {
			// What a failed write or sync left on the disk is unknown, so it is not retried.
			c.fail(fmt.Errorf("write the log: %w", err))
			return
		}
		c.noteWrite(c.clock - d.since)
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
