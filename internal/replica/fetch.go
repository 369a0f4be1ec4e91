package replica

import (
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/replica/wal"
)

const (
	// chunkSize keeps a heartbeat from waiting long behind a chunk.
	chunkSize = 512 << 10
	// A request is repeated after chunkRetry, and the source given up after fetchPatience.
	chunkRetry    = 250 * time.Millisecond
	fetchPatience = 3 * time.Second
	maxChunkReads = 16
)

// A fetch pulls another replica's snapshot into a file, a chunk at a time.
type fetch struct {
	from         addr.Locator
	remote       wal.SnapshotID // 0 until the first chunk
	offset       int64
	local        wal.SnapshotID
	file         *wal.SnapshotFile
	busy         bool // a job is using the file
	asked, heard time.Duration
}

func (c *Core) startFetch(from addr.Locator) {
	if c.fetch != nil && c.fetch.from != from && c.fresh(c.fetch.from) == nil {
		c.abandonFetch()
	}
	if c.fetch == nil && c.clock >= c.snapshots.nextFetch {
		c.newFetch(from)
		c.askChunk()
	}
}

func (c *Core) newFetch(from addr.Locator) {
	id := wal.SnapshotID(c.freshID())
	c.fetch = &fetch{from: from, local: id, file: wal.NewSnapshotFile(c.cfg.Data, id), heard: c.clock}
}

func (c *Core) askChunk() {
	f := c.fetch
	f.asked = c.clock
	c.send(f.from, &chunkRequest{file: f.remote, offset: f.offset})
}

func (c *Core) retryFetch() {
	switch f := c.fetch; {
	case f == nil || f.busy:
	case c.clock-f.heard >= fetchPatience:
		c.abandonFetch()
	case c.clock-f.asked >= chunkRetry:
		c.askChunk()
	}
}

func (c *Core) abandonFetch() {
	if f := c.fetch; f != nil && !f.busy {
		c.discard(f.file)
	}
	c.fetch = nil
}

func (c *Core) serveChunk(to addr.Locator, r *chunkRequest) {
	s, base, offset := &c.snapshots, c.base, r.offset
	if r.damaged {
		s.damaged = s.damaged || r.file == base.ID
		return
	}
	if r.file != base.ID {
		offset = 0
	}
	if offset >= base.Size || s.reading >= maxChunkReads {
		return
	}
	s.reading++
	s.inUse = c.clock + fetchPatience
	var data []byte
	c.background(func() (err error) {
		data, err = base.Chunk(c.cfg.Data, offset, chunkSize)
		return err
	}, func(err error) {
		s.reading--
		if err == nil {
			c.send(to, &chunk{file: base.ID, offset: offset, size: base.Size, data: data})
		} else if base.ID == c.base.ID {
			c.logger.Warn("could not read the snapshot; taking another", "error", err)
			s.damaged = true
		}
	})
}

func (c *Core) receiveChunk(from addr.Locator, m *chunk) {
	f := c.fetch
	if f == nil || f.busy || f.from != from || len(m.data) == 0 {
		return
	}
	if m.file != f.remote && m.offset == 0 {
		if f.remote != 0 { // the source has moved on
			c.abandonFetch()
			c.newFetch(from)
			f = c.fetch
		}
		f.remote = m.file
	}
	if m.file != f.remote || m.offset != f.offset {
		return
	}
	f.busy, f.offset = true, f.offset+int64(len(m.data))
	last := f.offset >= m.size
	var s wal.Snapshot
	var install func()
	c.background(func() (err error) {
		if _, err = f.file.Write(m.data); err != nil || !last {
			return err
		}
		if err = f.file.Finish(); err != nil {
			return err
		}
		if s, err = wal.CheckSnapshot(c.cfg.Data, f.local); err == nil {
			install, err = c.decode(s)
		}
		return err
	}, func(err error) {
		f.busy, f.heard = false, c.clock
		switch {
		case c.fetch != f:
			c.discard(f.file)
		case err != nil:
			c.fetchFailed(err)
		case !last:
			c.askChunk()
		case !c.wants(s):
			c.abandonFetch()
		default:
			c.logger.Info("fetched a snapshot", "from", from, "index", s.Index, "bytes", s.Size)
			c.counters.Fetches++
			c.fetch = nil
			c.restartFrom(s, install)
		}
	})
}

func (c *Core) fetchFailed(err error) {
	f := c.fetch
	c.logger.Warn("could not fetch a snapshot", "from", f.from, "error", err)
	if errors.Is(err, wal.ErrDamaged) {
		c.send(f.from, &chunkRequest{file: f.remote, damaged: true})
	}
	c.abandonFetch()
	c.snapshots.nextFetch = c.clock + snapshotRetry
}

// wants reports whether a snapshot may replace the log. Within an era it may not
// if the log has its last entry: entries after that one may have been acknowledged.
func (c *Core) wants(s wal.Snapshot) bool {
	switch {
	case c.phase == stopped:
		return s.Era == c.saved.Promise && s.Era > c.base.Era && c.recovery.founder != 0
	case c.phase != running:
		return false
	case s.Era != c.base.Era || c.base.ID == 0:
		return s.Era > c.base.Era
	}
	return !c.holds(s.Index, s.Term)
}
