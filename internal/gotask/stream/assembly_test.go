package stream

import (
	"strings"
	"testing"
	"time"
)

// crowd has x send one largest message on each of many streams.
func crowd(x, to *node, streams int) {
	for range streams {
		x.dial(to.id, strings.Repeat("x", MaxMessage))
	}
}

func (x *node) incomplete() (bytes int) {
	for s := range x.ep.Streams() {
		if s.flight != nil {
			bytes += len(s.flight.partial)
		}
	}
	return bytes
}

func (x *node) messages() (n int) {
	for _, e := range x.order {
		n += len(e.messages)
	}
	return n
}

func TestIncompleteMessagesCountAgainstTheTasksBudget(t *testing.T) {
	const streams = 80
	n, a, b := pair(t)
	crowd(a, b, streams)
	for b.messages() < streams {
		if n.run(ms); n.elapsed == 8*ms {
			b.move()
		}
		if n.log = nil; b.incomplete() > assemblyBytes || n.elapsed > time.Minute {
			t.Fatalf("after %v, the task has %d messages and holds %d MiB of others", n.elapsed, b.messages(), b.incomplete()>>20)
		}
	}
	n.run(time.Minute)
	if b.wantIdle(); b.ep.assembly.reserved != 0 {
		t.Errorf("%d bytes stay reserved", b.ep.assembly.reserved)
	}
}

// stalledCrowd returns a reader whose room is all held by a sender that has been cut off, and another sender.
func stalledCrowd(t *testing.T) (n *network, reader, sender *node) {
	n = newNetwork(t, 3)
	reader, sender, dead := n.nodes[0], n.nodes[1], n.nodes[2]
	crowd(dead, reader, assemblyBytes/MaxMessage)
	n.run(4 * ms)
	n.dropIf(func(d datagram) bool { return d.from == dead.id })
	return n, reader, sender
}

func TestDeadSendersDoNotKeepOthersWaiting(t *testing.T) {
	n, reader, sender := stalledCrowd(t)
	crowd(sender, reader, 5)
	sender.dial(reader.id, strings.Repeat("x", largeMessage))
	if n.run(time.Second); reader.messages() != 1 {
		t.Fatalf("%d messages have come, want only the one that needs no room", reader.messages())
	}
	if n.run(stalledAfter); reader.messages() != 6 {
		t.Fatalf("%d of 6 messages have come", reader.messages())
	}
}

func TestAMessageThatWaitsForRoomComesBeforeAnError(t *testing.T) {
	n, reader, sender := stalledCrowd(t)
	crowd(sender, reader, 1)
	n.run(time.Second)
	reader.ep.PeerDeleted(sender.id)
	if reader.do(reader.ep.Tick); reader.messages() != 1 {
		t.Fatal("an acknowledged message was dropped")
	}
	n.run(time.Minute)
}
