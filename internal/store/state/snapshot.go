package state

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/mapping/feed"
)

// A snapshot is the magic, a format byte, the body that image.code lays out, and the CRC-32C of
// all that in four big-endian bytes.
const (
	snapshotMagic = "perchstore"
	// formatLead is how far a snapshot's format is above the edition of its layouts.
	formatLead     = 2
	snapshotFormat = byte(latestEdition) + formatLead
)

// recentChanges go into each snapshot. Without them, a leader that was restored from one could not
// resume a watch, or a router's feed, that was even one change behind it.
const recentChanges = 1 << 14

// An image is the stored part of a machine, frozen.
type image struct {
	feed     *feed.State
	recent   []feed.Change
	clock    time.Duration
	recovery recovery
	hosts    []Host
	lastHost HostID
	kinds    kindIndex
	moves    []Move
	drains   []Drain
	records  paged[record]
	edition  edition // of the last entry, which may be older than the snapshot's layouts
	sections []section
}

func (im *image) code(c *codec) {
	im.codeFeed(c)
	im.codeRecent(c)
	number(c, &im.clock)
	codeRecovery(c, &im.recovery)
	list(c, &im.hosts, func(c *codec, h *Host) {
		codeHost(c, h)
		added(c, edition2, func() { number(c, &h.ID) }) // edition 1 numbered them in order
		list(c, &h.orders, codeOrder)
		c.spill(feed.SnapshotPart)
	})
	list(c, &im.kinds.runs, codeKindRun)
	number(c, &im.kinds.pruned)
	list(c, &im.moves, codeMove)
	list(c, &im.drains, codeDrain)
	for i := range length(c, im.records.len()) {
		if c.in != nil {
			im.records.push(record{})
		}
		codeRecord(c, im.records.at(im.records.first+i))
		c.spill(feed.SnapshotPart)
	}
	if c.edition >= edition2 {
		number(c, &im.edition)
		number(c, &im.lastHost)
		im.codeSections(c)
	}
}

// codeFeed embeds the feed's own snapshot, after its length in eight bytes.
func (im *image) codeFeed(c *codec) {
	if c.in == nil {
		// Encoding it twice costs less than holding it: the collector doubles whatever the heap has held.
		var size byteCount
		_ = im.feed.WriteSnapshot(&size) // neither writer fails
		c.out = binary.BigEndian.AppendUint64(c.out, uint64(size))
		c.spill(0)
		_ = im.feed.WriteSnapshot(c.sink)
		return
	}
	var size [8]byte
	copy(size[:], c.in.Bytes(len(size)))
	var err error
	if im.feed, err = feed.DecodeSnapshot(c.in.Bytes(int(min(binary.BigEndian.Uint64(size[:]), uint64(c.in.Len()))))); err != nil {
		c.in.Failf("%v", err)
	}
}

func (im *image) codeRecent(c *codec) {
	encoded := string(feed.AppendChanges(nil, im.recent))
	if text(c, &encoded); c.in != nil {
		var err error
		if im.recent, err = feed.DecodeChanges(nil, []byte(encoded)); err != nil {
			c.in.Failf("%v", err)
		}
	}
}

// Snapshot implements replica.StateMachine. It copies the hosts and the open moves, and shares the
// tasks, orders, events and outcomes.
func (m *Machine) Snapshot() func(io.Writer) error {
	im, layouts := m.freeze(), m.layouts()
	return func(w io.Writer) error {
		sink := &summingWriter{to: w}
		c := codec{out: append([]byte(snapshotMagic), byte(layouts)+formatLead), sink: sink, edition: layouts}
		im.code(&c)
		c.spill(0)
		_, _ = sink.Write(binary.BigEndian.AppendUint32(nil, sink.sum))
		return sink.err
	}
}

// A summingWriter checksums what passes through it, and keeps the first error instead of returning it.
type summingWriter struct {
	to  io.Writer
	sum uint32
	err error
}

func (w *summingWriter) Write(b []byte) (int, error) {
	if w.err == nil {
		w.sum = crc32.Update(w.sum, packed.Castagnoli, b)
		_, w.err = w.to.Write(b)
	}
	return len(b), nil
}

type byteCount int

func (n *byteCount) Write(b []byte) (int, error) {
	*n += byteCount(len(b))
	return len(b), nil
}

func (m *Machine) freeze() *image {
	im := &image{feed: m.feed.Clone(), clock: m.clock, recovery: m.recovery, kinds: m.kinds, records: m.records.freeze(), hosts: make([]Host, len(m.hosts))}
	im.edition, im.sections, im.lastHost = m.edition, freezeSections(m), m.lastHost
	recent := min(m.log.Last()-m.log.Base(), recentChanges)
	im.recent, _ = m.log.Read(make([]feed.Change, 0, recent), m.log.Last()-recent, recentChanges)
	for i, h := range m.hosts {
		im.hosts[i] = *h
	}
	for _, mv := range m.Moves() {
		im.moves = append(im.moves, *mv)
	}
	for _, d := range m.Drains() {
		im.drains = append(im.drains, d.freeze())
	}
	return im
}

// Restore implements replica.StateMachine. Damage is reported as packed.ErrCorrupt.
func (m *Machine) Restore(r io.Reader) (install func(), err error) {
	b, err := io.ReadAll(r)
	if err != nil {
		return nil, fmt.Errorf("state: read snapshot: %w", err)
	}
	body, format, err := packed.OpenFormats(b, snapshotMagic, byte(edition1)+formatLead, snapshotFormat)
	if err != nil {
		return nil, fmt.Errorf("state: %w", err)
	}
	im := image{edition: edition1, sections: freezeSections(New(1))}
	c := reader(body)
	c.edition = edition(format - formatLead)
	im.code(c)
	if err := c.in.Finish(); err != nil {
		return nil, fmt.Errorf("state: snapshot: %w", err)
	}
	restored, err := im.rebuild(m.logSize)
	if err != nil {
		return nil, fmt.Errorf("state: snapshot: %w: %w", packed.ErrCorrupt, err)
	}
	return func() { *m = *restored }, nil
}
