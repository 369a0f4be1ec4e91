package replica

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/wal"
)

const (
	defaultSnapshotBytes = 16 << 20
	// snapshotRetry is the pause after a snapshot could not be written or fetched.
	snapshotRetry = time.Second
	// A snapshot that is being fetched is replaced only when the log has grown this
	// many times more than usual, or a slow fetch might start over for ever.
	fetchAllowance = 4
)

type snapshots struct {
	growth    int64 // of the applied log, since the last snapshot began
	writing   bool
	damaged   bool // the present file failed another replica's check
	notBefore time.Duration
	inUse     time.Duration // until then, another replica is taken to be fetching
	reading   int           // jobs that read chunks
	nextFetch time.Duration
	fetchErr  error // of the last fetch, if none has succeeded since
}

// maybeSnapshot takes a snapshot when the log has grown by half the size of the last one.
// That bounds both the log's share of memory and the snapshots' share of the writing.
func (c *Core) maybeSnapshot() {
	s := &c.snapshots
	limit := max(c.cfg.SnapshotBytes, c.base.Size/2)
	if c.clock < s.inUse {
		limit *= fetchAllowance
	}
	if c.node == nil || s.writing || c.clock < s.notBefore || s.growth < limit && !s.damaged {
		return
	}
	growth := s.growth
	s.writing, s.growth = true, 0
	c.writeSnapshot(c.cfg.Data, wal.Snapshot{Era: c.base.Era, Index: c.applied, Term: c.appliedTerm, Roster: c.roster}, func(next wal.Snapshot, err error) {
		s.writing = false
		switch {
		case err != nil:
			c.logger.Warn("could not write a snapshot; the log keeps growing", "error", err)
			s.growth, s.notBefore = s.growth+growth, c.clock+snapshotRetry
		case next.Era != c.base.Era || next.Index < c.base.Index:
			c.removeSnapshot(next.ID)
		default:
			c.counters.Snapshots++
			c.setBase(next)
			c.log.compact(next.Index, max(c.cfg.SnapshotBytes/4, c.owed(next)))
		}
	})
}

// owed returns the most bytes of log, up to a new snapshot, that a running follower lacks and would get sooner
// than that snapshot.
func (c *Core) owed(s wal.Snapshot) (most int64) {
	if !c.stillLeads() {
		return 0
	}
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if m, _ := c.roster.Find(id); !c.alive(m) || p.Match < c.log.prevIndex || p.Match >= s.Index {
			return
		}
		var lacks int64
		for _, e := range c.log.after(p.Match)[:s.Index-p.Match] {
			lacks += entrySize(e)
		}
		if lacks <= s.Size+maxInflightBytes { // what is on its way would arrive before the snapshot in any case
			most = max(most, lacks)
		}
	})
	return most
}

// writeSnapshot saves the state machine as it is now.
func (c *Core) writeSnapshot(dir vfs.FS, s wal.Snapshot, done func(wal.Snapshot, error)) {
	s.ID, s.Digest = wal.SnapshotID(c.freshID()), c.cfg.Machine.Digest()
	s.Changes, s.SeatedAt, s.Pin = c.changes, c.seatedAt, c.pinning.applied
	write := c.cfg.Machine.Snapshot()
	c.background(func() (err error) {
		s, err = wal.WriteSnapshot(dir, s, func(w io.Writer) error { return write(untilClosed{w, c}) })
		return err
	}, func(err error) { done(s, err) })
}

// untilClosed keeps Close from waiting for a long snapshot.
type untilClosed struct {
	io.Writer
	core *Core
}

func (w untilClosed) Write(p []byte) (int, error) {
	if w.core.closed.Load() {
		return 0, ErrClosed
	}
	return w.Writer.Write(p)
}

// setBase makes the log follow a synced snapshot, from the next write on.
func (c *Core) setBase(s wal.Snapshot) {
	if c.disk.rewrite {
		c.removeSnapshot(c.base.ID) // no log ever followed it
	}
	c.base, c.disk.rewrite, c.snapshots.damaged = s, true, false
}

func (c *Core) removeSnapshot(id wal.SnapshotID) {
	if id != 0 { // if this fails, the next start does it
		c.background(func() error { return wal.DropSnapshot(c.cfg.Data, id) }, func(error) {})
	}
}

func (c *Core) discard(f *wal.SnapshotFile) {
	c.background(func() error { f.Discard(); return nil }, func(error) {})
}

// decode reads a checked snapshot. It blocks, and touches nothing that changes.
func (c *Core) decode(s wal.Snapshot) (install func(), err error) {
	install = func() {}
	err = s.Load(c.cfg.Data, func(r io.Reader) (err error) {
		install, err = c.cfg.Machine.Restore(r)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("restore %v: %w", s.ID, err)
	}
	return install, nil
}

// adopt replaces the state machine, and the log in memory, with a snapshot.
func (c *Core) adopt(s wal.Snapshot, install func()) error {
	install()
	digest := c.cfg.Machine.Digest()
	if s.Index > firstIndex && digest != s.Digest {
		return fmt.Errorf("%w: %v restores to digest %016x, but was taken at %016x", ErrDiverged, s.ID, digest, s.Digest)
	}
	c.base, c.log = s, memLog{prevIndex: s.Index, prevTerm: s.Term}
	c.applied, c.appliedTerm, c.roster, c.rosterIndex = s.Index, s.Term, s.Roster, s.Index
	c.changes, c.seatedAt = s.Changes, cmp.Or(s.SeatedAt, s.Index)
	c.pinning.applied, c.pinning.pending = s.Pin, true // entries may be put back after it
	c.digests.reset(s.Index, digest)
	c.snapshots.growth, c.snapshots.fetchErr = 0, nil
	return nil
}

// restartFrom replaces all that the replica has with a snapshot. The old log stays on the disk until
// the new one takes its place, and is set aside unless the snapshot is known to have its commits.
func (c *Core) restartFrom(s wal.Snapshot, install func()) {
	c.stopRaft()
	if s.Era != c.base.Era {
		covered := c.recovery.covered && s.Era == c.saved.Promise
		c.disk.setAside = c.disk.setAside || !covered && c.base.Index > firstIndex
		c.serving, c.recovery = false, recovery{witness: c.recovery.witness}
		for _, p := range c.gossip.peers {
			p.comparison = comparison{}
		}
		c.announce()
	}
	c.setBase(s)
	if err := c.adopt(s, install); err != nil {
		c.fail(err)
		return
	}
	if c.saved.Term < s.Term {
		c.saved.Term, c.saved.Vote = s.Term, 0
	}
	if c.saved.Promise&originMask != s.Era&originMask { // it was made to another history, by a disk that is gone
		c.saved.Promise = 0
	}
	c.saved.Commit, c.saved.Reserved = s.Index, false
	if _, added := s.Roster.Find(c.saved.ID); added {
		c.saved.Suspect = false
	}
	c.phase = changing
	c.whenSaved(c.startRaft)
}
