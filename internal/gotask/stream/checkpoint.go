package stream

import (
	"encoding/binary"
	"fmt"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
)

// A checkpoint is varints throughout. Peers and streams come in the order of their indexes, each as its
// distance from the one before, so restoring sorts and hashes nothing. Times are distances from the
// freeze, in microseconds. The caller adds a version and a checksum.

// What a saved stream's state says beyond savedStates.
const (
	savedUnbound = (savedStates + 1) << iota // it has not yet heard the peer's epoch
	savedScars                               // it has met loss or a shrunken window
	savedFlight                              // it is not idle
	savedLenient                             // its flight is
	savedUnused                              // release 0.4 may set it
)

const (
	idleBytes = 20 // about what an idle stream and its peer take
	maxAge    = 1000 * time.Hour
)

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

// joinAge saves a cookie and an age as one number, so that a checkpoint with no ages still opens.
func joinAge(cookie, age uint32) uint64      { return uint64(age)<<32 | uint64(cookie) }
func splitAge(v uint64) (cookie, age uint32) { return uint32(v), uint32(v >> 32) }

// micros rounds up, so that no timer comes closer by being saved.
func micros(d time.Duration) uint64 {
	return uint64((min(max(d, 0), maxAge) + time.Microsecond - 1) / time.Microsecond)
}

func readMicros(r *packed.Reader) time.Duration {
	return time.Duration(r.UpTo(micros(maxAge))) * time.Microsecond
}

func (e *Endpoint) saveDeadline(at time.Duration) uint64 {
	if at == never {
		return 0
	}
	return 1 + micros(at-e.clock)
}

func readDeadline(r *packed.Reader) time.Duration {
	if v := r.UpTo(micros(maxTimeout) + 1); v > 0 {
		return time.Duration(v-1) * time.Microsecond
	}
	return never
}

// SizeHint returns about how many bytes AppendCheckpoint adds.
func (e *Endpoint) SizeHint() int {
	return 32 + idleBytes*max(e.streams.len, e.peers.len) + e.segments*segmentSize
}

// AppendCheckpoint appends the state of a halted endpoint to b. It only reads, and leaves the Host alone,
// so it may run off the loop.
func (e *Endpoint) AppendCheckpoint(b []byte) []byte {
	b = appendUints(b, uint64(e.lastID), joinAge(e.cookie, e.age()), uint64(e.unswept), uint64(e.peers.len), uint64(e.streams.len))
	var last addr.ID
	streams, seen := e.streams.from(key{}), e.seen.from(key{})
	for peers := e.peers.from(key{}); peers.more(); {
		p := peers.pop()
		id, r := p.key.peer, &p.value
		count := uint64(r.streams) << 1
		if seen.at(id) || r.holdUntil > e.clock {
			count |= 1
		}
		b = appendUints(b, uint64(id-last), uint64(r.epoch), r.floor, count)
		if count&1 != 0 {
			b = binary.AppendUvarint(b, micros(r.holdUntil-e.clock))
			for number := r.floor; seen.at(id); {
				next := seen.pop().key.number()
				b, number = binary.AppendUvarint(b, next-number), next
			}
			b = append(b, 0)
		}
		for tag := uint64(0); streams.at(id); {
			s := streams.pop()
			b, tag = s.value.appendTo(binary.AppendUvarint(b, s.key.tag-tag)), s.key.tag
		}
		last = id
	}
	return b
}

func (s *Stream) appendTo(b []byte) []byte {
	saved := s.state
	if !s.bound() {
		saved |= savedUnbound
	}
	if s.repairs|s.peerRepairs|s.patience != 0 || s.limit != s.acked+window {
		saved |= savedScars
	}
	if s.flight != nil {
		saved |= savedFlight
		if s.flight.lenient {
			saved |= savedLenient
		}
	}
	b = appendUints(b, uint64(saved), s.Label, s.acked, s.received, uint64(s.rtt.smoothed().Milliseconds()))
	if !s.Dialed() {
		b = binary.AppendUvarint(b, uint64(s.id))
	}
	if saved&savedScars != 0 {
		b = append(b, s.repairs, s.peerRepairs, s.patience)
		b = binary.AppendUvarint(b, s.limit-s.acked)
	}
	if s.flight != nil {
		b = s.appendFlight(b)
	}
	return b
}

func (s *Stream) appendFlight(b []byte) []byte {
	e, f := s.ep, s.flight
	ackAt := f.ackAt
	if f.wanted > 0 {
		ackAt = e.clock // the line is not saved, and this has the stream join it again
	}
	b = appendUints(b, uint64(s.cwnd), uint64(s.threshold), micros(e.clock-s.quietSince), joinAge(f.cookie, f.peerAge),
		e.saveDeadline(f.retryAt), e.saveDeadline(ackAt), uint64(f.retries), uint64(f.silence), uint64(min(f.unacked, 2)),
		f.order, uint64(f.out.len()), uint64(f.sent), max(f.recovery.until, s.acked)-s.acked)
	for i := range f.out.len() {
		seg := f.out.at(i)
		b = appendBlob(append(b, uint8(seg.marks)), seg.bytes())
		if i < f.sent {
			b = appendUints(b, f.order-seg.order, micros(e.clock-seg.sentAt))
		}
	}
	b = appendBlob(binary.AppendUvarint(b, uint64(f.missing)), f.partial)
	b = binary.AppendUvarint(b, uint64(f.in.len()))
	for i := range f.in.len() {
		if seg := f.in.at(i); seg == nil {
			b = append(b, 0)
		} else {
			b = appendBlob(append(b, 1+uint8(seg.marks)), seg.bytes())
		}
	}
	return b
}

// Restore rebuilds an endpoint, which does nothing until Resume. It keeps no reference to checkpoint and
// leaves host alone, so it may run off the loop.
func Restore(host *Host, link Link, epoch uint32, checkpoint []byte) (*Endpoint, error) {
	e := New(host, link, epoch)
	r := packed.NewReader(checkpoint)
	e.lastID = ID(r.UpTo(maxNumber / 2))
	cookie, age := splitAge(r.Uint())
	e.cookie, e.unswept = cookie, int(r.UpTo(sweepEvery))
	e.restoreAge(age)
	peers := make([]entry[peer], r.Count(4))
	slab := make([]Stream, r.Count(6)) // one allocation for all, which lives as long as any of them
	streams := make([]entry[*Stream], 0, len(slab))
	var id addr.ID
	for i := 0; i < len(peers) && r.Err() == nil; i++ {
		id += addr.ID(readStep(r, ^uint64(id)))
		p := &peers[i].value
		peers[i].key, p.epoch, p.floor = peerKey(id), uint32(r.UpTo(maxUint32)), r.UpTo(maxNumber+1)
		count := r.UpTo(uint64(len(slab)-len(streams))<<1 | 1)
		if count&1 != 0 {
			p.holdUntil = readMicros(r)
			e.restoreSeen(r, id, min(p.floor, maxNumber))
		}
		p.streams = uint32(count >> 1)
		k := key{peer: id}
		for j := uint32(0); j < p.streams && r.Err() == nil; j++ {
			k.tag += readStep(r, maxNumber<<1|1-k.tag)
			s := &slab[len(streams)]
			s.ep, s.key, s.peerEpoch = e, k, p.epoch
			s.restore(r)
			streams = append(streams, entry[*Stream]{s, k})
		}
	}
	if len(streams) != len(slab) {
		r.Failf("%d streams in place of %d", len(streams), len(slab))
	}
	e.peers, e.streams = indexOf(peers), indexOf(streams)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("restore streams: %w", err)
	}
	return e, nil
}

func (e *Endpoint) restoreSeen(r *packed.Reader, id addr.ID, number uint64) {
	for step := r.UpTo(maxNumber - number); step > 0; step = r.UpTo(maxNumber - number) {
		number += step
		e.seen.insert(makeKey(id, number, false), struct{}{})
	}
}

// readStep reads the distance between two keys in order.
func readStep(r *packed.Reader, limit uint64) uint64 {
	step := r.UpTo(limit)
	if step == 0 {
		r.Failf("keys out of order")
	}
	return step
}

func (s *Stream) restore(r *packed.Reader) {
	e := s.ep
	saved := state(r.UpTo(uint64(savedUnused<<1 - 1)))
	s.state, s.Label, s.acked, s.received = saved&savedStates, r.Uint(), r.UpTo(maxNumber), r.UpTo(maxNumber)
	mean := int32(r.UpTo(uint64(maxTimeout.Milliseconds()))) * 1000
	s.rtt = estimator{mean, mean / 2}
	s.limit, s.cwnd, s.threshold = s.acked+window, initialWindow, window
	if s.id = ID(s.key.number()); !s.Dialed() {
		s.id = ID(r.Uint())
	}
	if saved&savedUnbound != 0 {
		s.peerEpoch = 0
	}
	if saved&savedScars != 0 {
		s.repairs, s.peerRepairs, s.patience = r.Byte(), r.Byte(), min(r.Byte(), maxPatience)
		s.limit = s.acked + r.UpTo(window)
	}
	if saved&savedFlight != 0 && r.Err() == nil {
		s.restoreFlight(r)
		s.flight.lenient = saved&savedLenient != 0
	}
	if s.opening() {
		e.opening.insert(s.key, struct{}{})
	}
	if s.id == 0 || s.id > e.lastID || s.key.number() == 0 || !s.bound() && !s.opening() {
		r.Failf("stream %d is inconsistent", s.id)
	}
}

func (s *Stream) restoreFlight(r *packed.Reader) {
	f := newFlight()
	s.flight, f.stream = f, s
	s.cwnd, s.threshold = uint16(max(r.UpTo(window), 1)), uint16(max(r.UpTo(window), 2))
	s.quietSince = -readMicros(r)
	f.cookie, f.peerAge = splitAge(r.Uint())
	f.retryAt, f.ackAt = readDeadline(r), readDeadline(r)
	f.retries, f.silence, f.unacked = int(r.UpTo(maxSilence)), int(r.UpTo(maxSilence)), int(r.UpTo(2))
	f.order = r.UpTo(maxNumber)
	queued := int(r.UpTo(window + 2*(sendBuffer+MaxMessage)/segmentSize))
	f.sent = int(r.UpTo(min(uint64(queued), s.limit-s.acked)))
	f.recovery.until = s.acked + r.UpTo(uint64(f.sent))
	for i := 0; i < queued && r.Err() == nil; i++ {
		seg := s.readSegment(r, marks(r.UpTo(uint64(allMarks))))
		f.out.set(i, seg)
		f.buffered += int(seg.end)
		if i >= f.sent {
			seg.marks &= final
			continue
		}
		seg.order, seg.sentAt = f.order-r.UpTo(f.order), -readMicros(r)
		switch seg.marks & (sacked | lost) {
		case 0:
			f.inPipe++
		case lost:
			f.lost++
		case sacked | lost:
			r.Failf("a segment both arrived and was lost")
		}
	}
	f.limited = f.inPipe >= int(s.cwnd)

	f.missing = int(r.UpTo(MaxMessage))
	f.partial = append(f.partial, r.Bytes(int(r.UpTo(uint64(MaxMessage-f.missing))))...)
	if size := len(f.partial) + f.missing; f.missing > 0 && size > largeMessage {
		s.admit(size)
	}
	for i := range int(r.UpTo(window)) {
		var seg *segment
		if present := r.UpTo(1 + uint64(final)); present > 0 {
			seg = s.readSegment(r, marks(present-1))
			if f.unread == i {
				f.unread++
			}
		}
		f.in.set(i, seg)
	}
	if uint64(f.unread) > s.received || f.retryAt != never && queued == 0 && !s.finished() {
		r.Failf("stream %d has an inconsistent flight", s.id)
	}
	s.arm()
}

func (s *Stream) readSegment(r *packed.Reader, m marks) *segment {
	s.ep.segments++
	seg := new(segment)
	seg.marks, seg.end = m, uint16(copy(seg.buf[:], r.Bytes(int(r.UpTo(maxSegment)))))
	return seg
}
