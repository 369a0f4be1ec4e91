package tcpstate

import (
	"slices"
	"testing"
	"time"

	"perch.example/perch/internal/net/segment"
)

// takeWire waits until the task has sent a segment with just these flags, and returns it. It discards the rest.
func (k *task) takeWire(t *testing.T, flags segment.Flags) (found segment.Segment) {
	t.Helper()
	eventually(t, "the segment has left", func() bool {
		k.emit()
		for _, packet := range k.wire {
			if s, ok := segment.Parse(packet); ok && s.Flags()&(segment.SYN|segment.ACK|segment.RST) == flags {
				found = s
			}
		}
		k.wire = nil
		return found.Packet != nil
	})
	return found
}

// offerLate reports whether the Watch lets the kernel have a late segment.
func (k *task) offerLate(s segment.Segment) bool {
	packet := slices.Clone(s.Packet)
	if !k.watch.ReceivedLateOpening(packet) {
		return false
	}
	must(0, k.Inject(packet))
	return true
}

func TestASocketTimesASlowHandshakeAgain(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.pathWaits.Store(true)
	began := time.Now()
	c := client.dial(server)
	must(0, server.Inject(client.takeWire(t, segment.SYN).Packet))
	answer := server.takeWire(t, segment.SYN|segment.ACK)
	time.Sleep(slowHandshake + 50*time.Millisecond)

	if client.watch.Received(answer.Packet) {
		must(0, client.Inject(answer.Packet))
	}
	if time.Since(began) >= promptBefore {
		return // this machine has stalled for so long that the socket repeats its SYN unasked
	}
	eventually(t, "the socket has connected", func() bool { client.emit(); return info(c).State != stateSynSent })
	rtt := time.Duration(info(c).Rtt) * time.Microsecond
	if info(c).Total_retrans == 0 || rtt == 0 || rtt > time.Since(began)-100*time.Millisecond {
		t.Errorf("the socket has repeated %d SYNs, and has a round trip of %v", info(c).Total_retrans, rtt)
	}
	for _, packet := range client.wire {
		if s, ok := segment.Parse(packet); ok && s.Has(segment.SYN|segment.RST) {
			t.Errorf("the peer was sent the flags %#x", s.Flags())
		}
	}
}

func TestAClientWhoseSYNIsLateIsMadeToSendAnother(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.pathWaits.Store(true)
	c := client.dial(server)
	syn := client.takeWire(t, segment.SYN)
	for copies := range 2 {
		if server.offerLate(syn) {
			t.Fatalf("the late SYN was delivered, after %d copies", copies)
		}
	}
	must(0, client.Inject(server.takeWire(t, segment.ACK).Packet))
	if !server.offerLate(client.takeWire(t, segment.SYN)) {
		t.Fatal("the repeat was dropped too")
	}
	eventually(t, "the client has connected", func() bool {
		exchange(client, server)
		return info(c).State != stateSynSent && server.accept() != nil
	})
}

func TestAServerWhoseAnswerIsLateIsMadeToSendAnother(t *testing.T) {
	t.Parallel()
	client, server := newTasks(t, 1)
	client.pathWaits.Store(true)
	c := client.dial(server)
	must(0, server.Inject(client.takeWire(t, segment.SYN).Packet))
	if client.offerLate(server.takeWire(t, segment.SYN|segment.ACK)) {
		t.Fatal("the late answer was delivered")
	}
	var s *int
	eventually(t, "the server has accepted", func() bool {
		exchange(client, server)
		s = server.accept()
		return s != nil
	})
	if info(c).State == stateSynSent || info(s).Total_retrans == 0 {
		t.Errorf("the client is in state %d, and the server has repeated %d answers", info(c).State, info(s).Total_retrans)
	}
}
