// Package tcpstate carries the part of a namespace's networking that no mover can see, since no process has a
// descriptor for it:
//
//   - packets that the peers may lack. A restored socket has measured no round trip, so it would wait a second or
//     more to resend them, and start that wait again at each move;
//   - data that came out of order, and that the peers know to have arrived;
//   - connections that have not been accepted;
//   - connections that were closed and are still sending.
//
// A [Watch] follows a task's packets. At a move it gathers the TCP state, and the target's unpacks it.
//
// The target also plays a short connection from each of the task's peers to the new namespace's kernel, which sends
// nothing and gives restored sockets a timeout of 200 ms and not 3 s. From the preparation until 5 s after the move,
// each listener gets SYNs only as its queue has room. To read a closed connection's queue the source has to empty it,
// inside the freeze, at the slowest one's pacing rate.
package tcpstate

import (
	"math"
	"net/netip"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

// State is what one move carries.
type State struct {
	// tail is what the kernel sent after the freeze, or earlier without an acknowledgement.
	tail       [][]byte
	connecting []flow // the task's own handshakes that have no answer yet
	opening    []*opening
	closing    []tcprepair.Socket
	sacked     []segment.Segment // received beyond a gap
	// rebuilt stays at the source. It is from the closed sockets that were emptied and made again there.
	rebuilt [][]byte
}

// Tail returns the packets that the source must send if the move aborts.
func (l *State) Tail() [][]byte { return slices.Concat(l.tail, l.rebuilt) }

// A flow names one of a task's TCP connections.
type flow struct {
	peer          netip.Addr
	local, remote uint16
}

// flowOf returns a flow without a peer if remote is neither a task nor beyond a gateway.
func flowOf(local, remote netip.AddrPort) flow {
	peer := remote.Addr()
	if _, isTask := addr.IDFrom(peer); !isTask && !addr.IsOutside(peer) {
		return flow{}
	}
	return flow{peer, local.Port(), remote.Port()}
}

// toward returns the header of a segment from the flow's peer.
func (f flow) toward(self addr.ID, flags segment.Flags, seq, ack uint32) segment.Header {
	return segment.Header{
		From: netip.AddrPortFrom(f.peer, f.remote), To: netip.AddrPortFrom(self.Addr(), f.local),
		Flags: flags, Seq: seq, Ack: ack, Window: math.MaxUint16,
	}
}

// from returns the header of a segment to the flow's peer.
func (f flow) from(self addr.ID, flags segment.Flags, seq, ack uint32) segment.Header {
	h := f.toward(self, flags, seq, ack)
	h.From, h.To = h.To, h.From
	return h
}

func appendAddr(b []byte, a netip.Addr) []byte {
	raw := a.As16()
	return append(b, raw[:]...)
}

// Append appends the TCP state's encoding.
func (l *State) Append(b []byte) []byte {
	b = packed.AppendUints(b, uint64(len(l.tail)))
	for _, p := range l.tail {
		b = packed.AppendBlob(b, p)
	}
	b = packed.AppendUints(b, uint64(len(l.connecting)))
	for _, f := range l.connecting {
		b = packed.AppendUints(appendAddr(b, f.peer), uint64(f.local), uint64(f.remote))
	}
	b = packed.AppendUints(b, uint64(len(l.opening)))
	for _, o := range l.opening {
		b = packed.AppendUints(packed.AppendBools(b, o.answered), uint64(o.isn), uint64(o.unread), uint64(len(o.received)))
		for _, s := range o.received {
			b = packed.AppendBlob(b, s.Packet)
		}
	}
	b = packed.AppendUints(b, uint64(len(l.closing)))
	for _, c := range l.closing {
		b = packed.AppendBlob(b, c.Append(nil))
	}
	for _, s := range l.sacked { // they end the state, so they have no count
		b = packed.AppendBlob(b, s.Packet)
	}
	return b
}

// Parse reads what Append wrote. The result takes b over.
func Parse(b []byte) (*State, error) {
	l, r := new(State), packed.NewReader(b)
	for range r.Count(1) {
		l.tail = append(l.tail, r.Blob())
	}
	for range r.Count(3) {
		var peer [16]byte
		copy(peer[:], r.Bytes(len(peer)))
		l.connecting = append(l.connecting, flow{netip.AddrFrom16(peer), uint16(r.UpTo(math.MaxUint16)), uint16(r.UpTo(math.MaxUint16))})
	}
	for range r.Count(4) {
		o := &opening{answered: r.Bool(), isn: uint32(r.UpTo(math.MaxUint32)), unread: uint32(r.UpTo(math.MaxUint32))}
		for range r.Count(1) {
			s, ok := segment.Parse(r.Blob())
			if !ok {
				r.Failf("a connection has received something other than TCP")
				break
			}
			o.flow, o.received, o.size = flowOf(s.To(), s.From()), append(o.received, s), o.size+cost(s)
		}
		if len(o.received) == 0 {
			r.Failf("a connection opens without a SYN")
		}
		l.opening = append(l.opening, o)
	}
	for range r.Count(1) {
		c, _, err := tcprepair.Parse(r.Blob())
		if err != nil {
			return nil, err
		}
		l.closing = append(l.closing, c)
	}
	for r.Len() > 0 {
		s, ok := segment.Parse(r.Blob())
		if !ok {
			r.Failf("a connection holds something other than TCP")
			break
		}
		l.sacked = append(l.sacked, s)
	}
	return l, r.Finish()
}
