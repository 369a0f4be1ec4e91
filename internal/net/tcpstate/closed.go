package tcpstate

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/internal/net/segment"
	"perch.example/perch/mover/tcprepair"
)

// emptyPatience bounds the wait for a closed socket's next packet, which pacing or a timeout may delay. It is long,
// since giving up breaks the connection.
const emptyPatience = 10 * time.Second

// This many first flights, or windows, fit the device's queue.
const rebuildBatch, emptyBatch = 32, 64

// A Journal keeps, for the agent's next process, the data that Gather takes out of closed sockets. It holds a series
// of sockets. A connection's first describes it, and each later one adds data. The last is Closed.
type Journal interface {
	io.Writer
	// Clear follows once the kernel has all that data again.
	Clear() error
}

// describe returns a socket that has no descriptor, as far as it has sent. It is Closed if that includes its FIN.
func (s *still) describe(k socket, state segment.Segment) (tcprepair.Socket, error) {
	if k.beyondWindow() > 0 { // Its answer does not show how far it has sent.
		return tcprepair.Socket{}, errUnseenData
	}
	c := tcprepair.Socket{
		Local: netip.AddrPortFrom(s.self.Addr(), k.local), Remote: netip.AddrPortFrom(k.peer, k.remote),
		Finished: k.state == stateFinWait2, PeerClosed: k.state == stateLastAck || k.state == stateClosing,
		ReceiveSeq: state.Ack(), SendScale: k.scales & 15, ReceiveScale: k.scales >> 4, SACK: k.info.Options&infoHasSACK != 0,
		Closed: k.info.Notsent_bytes == 0,
	}
	if c.PeerClosed {
		c.ReceiveSeq--
	}
	end := state.Seq()
	for _, t := range s.segments[k.flow] { // it may have sent more since it answered
		if !t.Bare() && segment.Before(end, t.End()) {
			end = t.End()
		}
		c.Closed = c.Closed || t.Has(segment.FIN)
	}
	dataEnd, unacked := end, end-k.inFlight()
	if c.Closed {
		dataEnd, unacked = end-1, end-k.queued
	}
	// Nothing can make it send again what it has sent, and the peer may lack any of that.
	if c.SendSeq, c.Unacked = join(s.segments[k.flow], dataEnd); segment.Before(unacked, c.SendSeq) {
		return c, errUnseenData
	}
	c.Sent = end - c.SendSeq
	window := unacked + k.info.Snd_wnd - c.SendSeq
	c.Window = tcprepair.Window{UpdateSeq: c.ReceiveSeq - 1, Send: window, MaxSend: max(window, 1<<16), Receive: 1 << 16, ReceiveFrom: c.ReceiveSeq}
	return c, nil
}

// join works back from a sequence number through segments, and returns the data that has no gap.
func join(segments []segment.Segment, end uint32) (seq uint32, data []byte) {
	segments = slices.DeleteFunc(slices.Clone(segments), func(t segment.Segment) bool { return len(t.Data()) == 0 })
	slices.SortFunc(segments, func(a, b segment.Segment) int { return cmp.Compare(end-a.DataEnd(), end-b.DataEnd()) })
	var parts [][]byte
	seq = end
	for _, t := range segments {
		if segment.Before(t.Seq(), seq) && !segment.Before(t.DataEnd(), seq) {
			parts, seq = append(parts, t.Data()[:seq-t.Seq()]), t.Seq()
		}
	}
	slices.Reverse(parts)
	return seq, slices.Concat(parts...)
}

// empty makes closed sockets send the rest of their data, by acknowledging it, and then ends them. There is no other way
// to read their queues. They go together, since each waits for its pacing. Nothing is acknowledged before the journal
// has it. What they send is not kept with the other packets, since the peers may have no room for it.
func (s *still) empty(sockets []*tcprepair.Socket, journal io.Writer) (emptied []tcprepair.Socket, err error) {
	talk := newStill(s.kernel, s.self)
	tell := func(c *tcprepair.Socket, flags segment.Flags) {
		peerSeq := c.ReceiveSeq
		if c.PeerClosed {
			peerSeq++
		}
		talk.give(flowOf(c.Local, c.Remote).toward(s.self, flags, peerSeq, c.SendSeq+uint32(len(c.Unacked))).Build())
	}
	// advance reports whether a socket is done with.
	advance := func(c *tcprepair.Socket) bool {
		if !c.Closed {
			tell(c, segment.ACK)
			return false
		}
		tell(c, segment.RST)
		emptied = append(emptied, *c)
		return true
	}
	var active []*tcprepair.Socket
	for waiting, deadline := sockets, time.Now().Add(emptyPatience); len(waiting)+len(active) > 0; {
		for ; len(waiting) > 0 && len(active) < emptyBatch; waiting = waiting[1:] {
			// It may have sent more since it was described.
			c, f := waiting[0], flowOf(waiting[0].Local, waiting[0].Remote)
			talk.segments[f] = append(talk.segments[f], s.segments[f]...)
			s.segments[f] = slices.DeleteFunc(s.segments[f], func(t segment.Segment) bool { return segment.Before(c.SendSeq+c.Sent, t.End()) })
			if talk.extend(c, journal); !advance(c) {
				active = append(active, c)
			}
		}
		if len(active) > 0 && (!talk.drain(time.Until(deadline)) || talk.err != nil || time.Now().After(deadline)) {
			err = errors.New("a closed connection does not give up its data")
			break
		}
		active = slices.DeleteFunc(active, func(c *tcprepair.Socket) bool {
			if !talk.extend(c, journal) {
				return false
			}
			deadline = time.Now().Add(emptyPatience)
			return advance(c)
		})
	}
	talk.drain(0)
	for _, c := range sockets {
		delete(talk.segments, flowOf(c.Local, c.Remote))
	}
	for _, p := range talk.packets() {
		s.add(p)
	}
	return emptied, cmp.Or(talk.err, err)
}

// extend moves what a socket has sent to the end of its description and to the journal, and reports whether any was new.
func (s *still) extend(c *tcprepair.Socket, journal io.Writer) bool {
	f, had := flowOf(c.Local, c.Remote), len(c.Unacked)
	if c.Closed || len(s.segments[f]) == 0 {
		return false
	}
	slices.SortStableFunc(s.segments[f], func(a, b segment.Segment) int { return cmp.Compare(int32(a.Seq()-b.Seq()), 0) })
	s.segments[f] = slices.DeleteFunc(s.segments[f], func(t segment.Segment) bool {
		next := c.SendSeq + uint32(len(c.Unacked))
		if t.Bare() || segment.Before(next, t.Seq()) { // what came before it was lost with the last process
			return t.Bare()
		}
		c.Unacked = append(c.Unacked, t.Data()[min(int(next-t.Seq()), len(t.Data())):]...)
		c.Closed = c.Closed || t.Has(segment.FIN) && !segment.Before(t.DataEnd(), next)
		return true
	})
	if len(c.Unacked) == had && !c.Closed {
		return false
	}
	more := tcprepair.Socket{Local: c.Local, Remote: c.Remote, Unacked: c.Unacked[had:], Closed: c.Closed}
	_, _ = journal.Write(more.Append(nil)) // to stop now would break the connection for certain
	return true
}

// closeAgain rebuilds connections that were closed. The task's firewall may have seen the reset with which empty ends them.
func (s *still) closeAgain(sockets []tcprepair.Socket) error {
	if len(sockets) == 0 {
		return nil
	}
	var ends [][2]netip.AddrPort
	for _, c := range sockets {
		local, remote := s.pinned(flowOf(c.Local, c.Remote))
		ends = append(ends, [2]netip.AddrPort{local, remote})
	}
	// The sockets are rebuilt even if the firewall cannot be told, since nothing else has their data.
	return errors.Join(s.kernel.Inside(func() error { return netrules.Revive(ends) }), s.rebuild(sockets, s.pinned))
}

// rebuild makes sockets with ends of their own, leaves them to the kernel, and takes what they send.
func (s *still) rebuild(sockets []tcprepair.Socket, ends func(flow) (local, remote netip.AddrPort)) error {
	return s.kernel.Inside(func() (failed error) {
		defer s.drain(0)
		for i, c := range sockets {
			if i%rebuildBatch == rebuildBatch-1 {
				s.drain(0)
			}
			f := flowOf(c.Local, c.Remote)
			c.Local, c.Remote = ends(f)
			fd, err := c.RestoreBy(func(packet []byte) error {
				t, _ := segment.Parse(packet)
				h := f.toward(s.self, t.Flags(), t.Seq(), t.Ack())
				h.Window = t.Window()
				return s.kernel.Inject(h.Build().Packet)
			})
			if err == nil {
				err = unix.Close(fd)
			}
			if err != nil {
				failed = cmp.Or(failed, fmt.Errorf("rebuild a connection with %v: %w", c.Remote, err))
			}
		}
		return failed
	})
}

// Mend puts back the closed connections that a Journal holds, after the agent died in Gather. The device must not have
// been read or written since. It returns the packets to send.
func (w *Watch) Mend(journal []byte) ([][]byte, error) {
	s := w.still()
	if s.kernel == nil {
		return nil, errNoDevice
	}
	var sockets []*tcprepair.Socket
	for {
		entry, rest, err := tcprepair.Parse(journal)
		if err != nil { // the end, or a write that was cut short, whose data the kernel still has
			break
		}
		journal = rest
		if at := slices.IndexFunc(sockets, func(c *tcprepair.Socket) bool { return c.Local == entry.Local && c.Remote == entry.Remote }); at < 0 {
			sockets = append(sockets, &entry)
		} else {
			sockets[at].Unacked, sockets[at].Closed = append(sockets[at].Unacked, entry.Unacked...), entry.Closed
		}
	}
	emptied, failed := s.empty(sockets, io.Discard)
	failed = errors.Join(s.closeAgain(emptied), failed) // What was emptied must be put back whatever has failed.
	return s.packets(), failed
}
