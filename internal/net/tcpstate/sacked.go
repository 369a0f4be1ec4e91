package tcpstate

import (
	"bytes"
	"slices"

	"perch.example/perch/internal/net/segment"
)

// No mover can read what a socket holds beyond a gap, so a restored one would renege on its selective acknowledgements.
// Linux takes no samples of the rate while it sends such data again, and BBR then keeps a window of one segment. So the
// Watch copies what arrives while a move is prepared, and the TCP state carries the blocks that the peer was told of.

// The bounds of one task's copies, and of one connection's. A socket reneges on what is past them.
const maxReassembly, maxSegments, maxBlocks = 16 << 20, 4096, 256

// reassemblies are a task's, from the preparation of a move. Their methods do nothing if they are nil.
type reassemblies struct {
	flows map[flow]*reassembly
	size  int
}

// A reassembly is what one connection has received past its acknowledgement. Only the socket knows where the gaps are,
// since it refuses some segments.
type reassembly struct {
	header   segment.Header    // the peer's latest, since a restored socket drops a segment with an old acknowledgement
	segments []segment.Segment // in order
	blocks   []segment.Block   // that the peer has been told of
}

func (all *reassemblies) received(f flow, s segment.Segment) {
	if all == nil || !s.Has(segment.ACK) || s.Has(segment.SYN|segment.RST) {
		return
	}
	r := all.flows[f]
	if r == nil {
		r = &reassembly{header: segment.Header{From: s.From(), To: s.To(), Flags: segment.ACK, Ack: s.Ack()}}
	}
	if !segment.Before(s.Ack(), r.header.Ack) {
		r.header.Ack, r.header.Window = s.Ack(), s.Window()
	}
	switch {
	case len(s.Data()) == 0:
	case s.Has(segment.URG) || len(r.segments) == maxSegments || all.size >= maxReassembly:
		all.release(f, len(r.segments)) // the socket may take this copy, and have refused another
	default:
		at, _ := slices.BinarySearchFunc(r.segments, s, bySeq)
		r.segments = slices.Insert(r.segments, at, s.Clone())
		all.size += cost(s)
		put(&all.flows, f, r)
	}
}

func (all *reassemblies) sent(f flow, s segment.Segment) {
	if all == nil || all.flows[f] == nil {
		return
	}
	r := all.flows[f]
	if !s.Has(segment.ACK) || s.Has(segment.SYN|segment.RST) {
		all.release(f, len(r.segments))
		return
	}
	for _, b := range s.SACK() {
		if !slices.ContainsFunc(r.blocks, b.Within) {
			r.blocks = slices.DeleteFunc(r.blocks, func(old segment.Block) bool { return old.Within(b) })
			r.blocks = append(r.blocks[:min(len(r.blocks), maxBlocks-1)], b)
		}
	}
	r.blocks = slices.DeleteFunc(r.blocks, func(b segment.Block) bool { return !segment.Before(s.Ack(), b.Start) })
	acked := 0
	for acked < len(r.segments) && !segment.Before(s.Ack(), r.segments[acked].DataEnd()) {
		acked++
	}
	all.release(f, acked)
}

// release frees a connection's first segments.
func (all *reassemblies) release(f flow, n int) {
	if n == 0 {
		return
	}
	r := all.flows[f]
	for _, s := range r.segments[:n] {
		all.size -= cost(s)
	}
	clear(r.segments[:n])
	if r.segments = r.segments[n:]; len(r.segments) == 0 {
		delete(all.flows, f)
	}
}

// sacked returns the data that sockets have acknowledged only selectively.
func (all *reassemblies) sacked() (segments []segment.Segment) {
	if all == nil {
		return nil
	}
	for _, r := range all.flows {
		for _, b := range r.blocks {
			if data, ok := r.contents(b); ok {
				h := r.header
				h.Seq = b.Start
				segments = append(segments, h.Build().Parts(data, replayChunk)...)
			}
		}
	}
	return segments
}

// contents reports false if part of a block was not seen. It also does if two copies differ, since the socket
// refused one, as for a bad checksum.
func (r *reassembly) contents(b segment.Block) (data []byte, ok bool) {
	size := int(int32(b.End - b.Start))
	for _, s := range r.segments {
		at := int(int32(s.Seq() - b.Start))
		from, to := max(at, 0), min(at+len(s.Data()), size)
		if from >= to {
			continue
		}
		part, had := s.Data()[from-at:to-at], min(len(data), to)-from
		if had < 0 || !bytes.Equal(data[from:][:had], part[:had]) {
			return nil, false
		}
		data = append(data, part[had:]...)
	}
	return data, size > 0 && len(data) == size
}

func bySeq(a, b segment.Segment) int { return int(int32(a.Seq() - b.Seq())) }
