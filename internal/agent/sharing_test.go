package agent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// A fanOut is a rig in which the peer on C calls many servers on A. It records what C sends to them.
type fanOut struct {
	*rig
	servers []addr.ID
	sent    []sentPacket
	// blocked, if set, picks the channels whose packets vanish.
	blocked func(wire.Steer) bool
}

type sentPacket struct {
	channel wire.Channel
	to      addr.ID
	payload string
}

// Send implements wire.Sender for C.
func (f *fanOut) Send(to addr.Locator, m wire.Message) {
	channel := wire.ChannelOf(to, m)
	if data, ok := m.(*wire.Data); ok && to == hostA {
		f.sent = append(f.sent, sentPacket{channel, data.Dst, string(data.Payload)})
		if f.blocked != nil && f.blocked(channel.Steer) {
			return
		}
	}
	link{f.hosts[hostC]}.Send(to, m)
}

// newFanOut returns one whose caller has just called every server, and has had the receipts.
func newFanOut(t *testing.T) *fanOut {
	f := &fanOut{rig: newRig(t)}
	f.hosts[hostC].sender = f
	for id := addr.ID(100); id < 120; id++ {
		server := addr.Mapping{ID: id, Locator: hostA, Version: 9, Epoch: 1}
		f.order(hostA, wire.Order{Op: wire.OpStart, Task: server})
		f.hosts[hostC].Learn(f.now, server)
		f.servers = append(f.servers, id)
	}
	f.callAll()
	f.run(time.Second) // a pair joins the shared channel after its first pause
	f.sent = nil
	f.callAll()
	f.run(10 * time.Millisecond)
	return f
}

// plainSegment returns the payload of a segment as a kernel leaves it to its device.
func plainSegment(ack uint32, text string) string {
	return string([]byte{0: 0x08, 4: tcp, 5: 64}) + tcpSegment(7, flagACK, 1, ack, text)
}

func (f *fanOut) call(server addr.ID, payload string) {
	f.hosts[hostC].guests[peer.ID].port.Send(f.now, server, []byte(payload))
}

func (f *fanOut) callAll() {
	for _, server := range f.servers {
		f.call(server, plainSegment(1, "request"))
	}
}

// answer has a server send a segment, and returns once the caller has it.
func (f *fanOut) answer(server addr.ID, payload string) {
	f.hosts[hostA].guests[server].port.Send(f.now, peer.ID, []byte(payload))
	f.run(3 * latency)
}

func (f *fanOut) channels() (all []wire.Channel) {
	for _, p := range f.sent {
		if !slices.Contains(all, p.channel) {
			all = append(all, p.channel)
		}
	}
	return all
}

func (f *fanOut) payloads() (all []string) {
	for _, p := range f.sent {
		all = append(all, p.payload)
	}
	return all
}

func TestQuietPairsShareOneChannelToAHost(t *testing.T) {
	if channels := newFanOut(t).channels(); len(channels) != 1 {
		t.Errorf("they took %d", len(channels))
	}
}

func TestABusyPairHasItsChannelToItself(t *testing.T) {
	for i := range 20 {
		f := newFanOut(t)
		busy := f.servers[i]
		for range 100 {
			f.call(busy, plainSegment(1, "bulk"))
		}
		f.run(time.Second)
		f.sent = nil
		f.callAll()
		own := f.sent[i].channel
		if own.Steer.Bucket() != wire.Partner(wire.Bucket(busy)) {
			t.Errorf("the busy server %d is sent its packets by bucket %d", i, own.Steer.Bucket())
		}
		f.run(time.Second) // the busy pair may have come to its own channel just as the others did
		for range 100 {
			f.call(busy, plainSegment(1, "bulk"))
		}
		f.sent = nil
		f.callAll()
		f.sent = slices.Delete(f.sent, i, i+1)
		if others := f.channels(); len(others) != 1 || others[0] == own {
			t.Errorf("the busy server %d has the channel %v, and the others %v", i, own, others)
		}
	}
}

func TestAPairChangesToASharedChannelOnlyAfterAPause(t *testing.T) {
	f := newFanOut(t)
	f.sent = nil
	for i := range 100 {
		f.call(f.servers[1], plainSegment(1, "steady"))
		if i == 50 { // the first server's channel is the shared one, which must now change
			for range 100 {
				f.call(f.servers[0], plainSegment(1, "bulk"))
			}
		}
		f.run(time.Millisecond)
	}
	f.sent = slices.DeleteFunc(f.sent, func(p sentPacket) bool { return p.to != f.servers[1] })
	if channels := f.channels(); len(channels) != 1 {
		t.Errorf("its packets took %v", channels)
	}
}

func TestABurstKeepsToOneChannel(t *testing.T) {
	f := newFanOut(t)
	f.run(time.Second)
	f.sent = nil
	for range 200 {
		f.call(f.servers[1], plainSegment(1, "burst"))
	}
	if channels := f.channels(); len(channels) != 1 {
		t.Errorf("it took %v", channels)
	}
}

func TestDatagramsNeverTakeASharedChannel(t *testing.T) {
	const udp = 17
	f := newFanOut(t)
	for _, server := range f.servers {
		f.run(20 * time.Millisecond)
		f.sent = nil
		f.call(server, string([]byte{4: udp, 5: 64})+"datagram")
		if bucket := f.sent[0].channel.Steer.Bucket(); bucket != wire.Partner(wire.Bucket(server)) {
			t.Errorf("one for %v took bucket %d", server, bucket)
		}
	}
}

func TestOnePairsSearchTakesTheSharedChannelOffABadWay(t *testing.T) {
	for name, wayOf := range map[string]func(wire.Steer) int{
		"a path that fails":     func(s wire.Steer) int { return int(s.Port()) },
		"a socket that is full": wire.Steer.Bucket,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFanOut(t)
			bad := wayOf(f.sent[0].channel.Steer)
			f.blocked = func(s wire.Steer) bool { return wayOf(s) == bad }
			f.run(time.Second)
			f.call(f.servers[3], plainSegment(1, "scout"))
			f.run(time.Second)
			f.sent = nil
			f.callAll()
			if channels := f.channels(); len(channels) != 1 || f.blocked(channels[0].Steer) {
				t.Errorf("the pairs took %v", channels)
			}
		})
	}
}

func TestAnAcknowledgementThatNobodyAwaitsSharesASend(t *testing.T) {
	ack, request := plainSegment(6, ""), plainSegment(6, "request")
	for name, c := range map[string]struct {
		then func(f *fanOut)
		want []string
	}{
		"with a packet for a neighbour": {func(f *fanOut) { f.call(f.servers[1], request) }, []string{request, ack}},
		"or is left out before its own": {func(f *fanOut) { f.call(f.servers[0], request) }, []string{request}},
		"but keeps its place in line":   {func(f *fanOut) { f.call(f.servers[0], plainSegment(6, "")) }, []string{ack, ack}},
		"or goes alone with a receipt":  {func(f *fanOut) { f.run(4 * time.Millisecond) }, []string{ack}},
		"and before its task is frozen": {func(f *fanOut) {
			f.order(hostC, wire.Order{Op: wire.OpMoveOut, Task: peer, Move: moveID, Peer: hostB})
			f.order(hostB, wire.Order{Op: wire.OpMoveIn, Task: peer, Move: moveID, Peer: hostC})
			f.run(2 * time.Millisecond)
		}, []string{ack}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFanOut(t)
			f.answer(f.servers[0], plainSegment(1, "reply"))
			f.sent = nil
			f.call(f.servers[0], ack)
			if len(f.sent) > 0 {
				t.Fatal("it left at once")
			}
			c.then(f)
			if sent := f.payloads(); !slices.Equal(sent, c.want) {
				t.Errorf("%q left", sent)
			}
			f.run(time.Second)
			if repaired := f.hosts[hostA].Stats().Repairs; repaired > 0 {
				t.Errorf("the reply was sent again %d times", repaired)
			}
		})
	}
}

func TestAnAcknowledgementThatMayBeAwaitedLeavesAtOnce(t *testing.T) {
	accepts := strings.Replace(plainSegment(1, ""), tcpSegment(7, flagACK, 1, 1, ""), tcpSegment(7, flagSYN|flagACK, 0, 1, ""), 1)
	for name, before := range map[string]func(f *fanOut){
		"of a SYN": func(f *fanOut) { f.answer(f.servers[0], accepts) },
		"of two segments": func(f *fanOut) {
			f.answer(f.servers[0], plainSegment(1, "first"))
			f.answer(f.servers[0], plainSegment(1, "second"))
		},
		"on a quiet lane": func(f *fanOut) {
			f.run(time.Second)
			f.answer(f.servers[0], plainSegment(1, "reply"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFanOut(t)
			before(f)
			ack := plainSegment(6, "")
			f.call(f.servers[0], ack)
			if !slices.Contains(f.payloads(), ack) {
				t.Error("it waits")
			}
		})
	}
}

func TestAReceiptRidesWithAPacketForANeighbour(t *testing.T) {
	f := newFanOut(t)
	f.answer(f.servers[0], plainSegment(1, "reply"))
	f.run(2 * time.Millisecond)
	f.sent = nil
	f.call(f.servers[1], plainSegment(1, "request"))
	if len(f.sent) != 2 || len(f.channels()) != 1 {
		t.Errorf("%v left", f.sent)
	}
}
