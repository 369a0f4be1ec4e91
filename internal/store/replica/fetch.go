package replica

import (
	"errors"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/wal"
)

const (
	// A chunk takes 50 ms at 10 Mbit/s, and a window of them fills 400 Mbit/s over a round trip of 20 ms.
	chunkSize   = 64 << 10
	fetchWindow = 16 * chunkSize
	// What has not arrived is asked for again after a silence of chunkRetry. That doubles each time, or a link
	// that is slower still would fill with copies.
	chunkRetry   = 250 * time.Millisecond
	slowestRetry = time.Second
	// After fetchPatience another source will do. Until one is named, what has arrived is kept.
	fetchPatience = 3 * time.Second
	// A snapshot counts as being fetched for so long after the last request, which outlasts a short cut.
	fetchMemory   = 10 * time.Second
	maxChunkReads = 8 * fetchWindow / chunkSize
)

// A fetch pulls another replica's snapshot into a file.
type fetch struct {
	from   addr.Locator
	remote wal.SnapshotID // 0 until the first chunk
	local  wal.SnapshotID
	file   *wal.SnapshotFile
	busy   bool // a job is using the file

	// Of size bytes, those before written have gone to the file, and those before requested have been asked for.
	size, written, requested int64
	arrived                  map[int64][]byte // the chunks between the two, by offset

	asked, heard, retry time.Duration
}

// fetching reports whether a fetch is getting anywhere.
func (c *Core) fetching() bool {
	return c.fetch != nil && (c.fetch.busy || c.clock-c.fetch.heard < fetchPatience)
}

func (c *Core) startFetch(from addr.Locator) {
	switch f := c.fetch; {
	case f == nil:
	case f.from != from && (c.fresh(f.from) == nil || !c.fetching()):
		c.abandonFetch()
	case !c.fetching():
		f.heard, f.retry = c.clock, chunkRetry
		c.askAgain()
	}
	if c.fetch == nil && c.clock >= c.snapshots.nextFetch {
		c.newFetch(from)
		c.askChunks()
	}
}

func (c *Core) newFetch(from addr.Locator) {
	id := wal.SnapshotID(c.freshID())
	c.fetch = &fetch{from: from, local: id, file: wal.NewSnapshotFile(c.cfg.Data, id), size: 1,
		arrived: map[int64][]byte{}, heard: c.clock, retry: chunkRetry}
}

// askChunks fills the window.
func (c *Core) askChunks() {
	f := c.fetch
	for f.asked = c.clock; f.requested < min(f.size, f.written+fetchWindow); f.requested += chunkSize {
		if f.arrived[f.requested] == nil {
			c.send(f.from, &chunkRequest{file: f.remote, offset: f.requested})
		}
	}
}

func (c *Core) askAgain() {
	c.fetch.requested = c.fetch.written
	c.askChunks()
}

func (c *Core) retryFetch() {
	switch f := c.fetch; {
	case f == nil || f.busy:
	case !c.fetching():
		if c.clock-f.heard >= diskTimeout { // it has caught up in some other way, or the source is gone
			c.abandonFetch()
		}
	case c.clock-max(f.asked, f.heard) >= f.retry:
		f.retry = min(2*f.retry, slowestRetry)
		c.askAgain()
	}
}

func (c *Core) abandonFetch() {
	if f := c.fetch; f != nil && !f.busy {
		c.discard(f.file)
	}
	c.fetch = nil
}

func (c *Core) serveChunk(to addr.Locator, r *chunkRequest) {
	s, base, dir, offset := &c.snapshots, c.base, c.cfg.Data, r.offset
	if c.offering() {
		base, dir = c.recovery.offer.Snapshot, c.recovery.offer.dir
	}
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
	s.inUse = c.clock + fetchMemory
	var data []byte
	c.background(func() (err error) {
		data, err = base.Chunk(dir, offset, chunkSize)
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
	if f == nil || f.from != from || len(m.data) == 0 || f.written >= f.size {
		return
	}
	if m.file != f.remote && m.offset == 0 {
		if f.remote != 0 { // the source has moved on
			c.abandonFetch()
			c.newFetch(from)
			f = c.fetch
		}
		f.remote, f.size, f.requested = m.file, m.size, chunkSize
	}
	if m.file != f.remote || m.offset < f.written || m.offset >= f.written+fetchWindow {
		return
	}
	f.arrived[m.offset], f.heard = m.data, c.clock
	c.writeChunks()
}

// writeChunks writes what has arrived in order, and takes the snapshot once that is all of it.
func (c *Core) writeChunks() {
	f := c.fetch
	if f.busy || f.arrived[f.written] == nil {
		return
	}
	var data []byte
	for next := f.arrived[f.written]; next != nil; next = f.arrived[f.written] {
		delete(f.arrived, f.written)
		data, f.written = append(data, next...), f.written+int64(len(next))
	}
	f.busy = true
	c.askChunks()
	last := f.written >= f.size
	var s wal.Snapshot
	var install func()
	c.background(func() (err error) {
		if _, err = f.file.Write(data); err != nil || !last {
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
			c.writeChunks()
		case !c.wants(s):
			c.abandonFetch()
		default:
			c.logger.Info("fetched a snapshot", "from", f.from, "index", s.Index, "bytes", s.Size)
			c.counters.Fetches++
			c.fetch = nil
			c.restartFrom(s, install)
		}
	})
}

func (c *Core) fetchFailed(err error) {
	f := c.fetch
	c.logger.Warn("could not fetch a snapshot", "from", f.from, "error", err)
	c.snapshots.fetchErr = err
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
		return s.Era > c.base.Era && (c.base.Index <= firstIndex || s.Era&originMask == c.base.Era&originMask)
	}
	return !c.holds(s.Index, s.Term)
}
