package stream

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

func TestPacketFormat(t *testing.T) {
	for want, p := range map[string]packet{
		"89" + "07" + "01" + "02" + "03" + "00" + "026869": {
			kind: kindOpen, flags: flagDialer | flagData, number: 7, epoch: 1, oldest: 5, cookie: 3, data: []byte("\x02hi")},
		"3a" + "07" + "01" + "ac02" + "04" + "09" + "0106" + "05" + "00": {
			kind: kindFlow, flags: flagData | flagFinal | flagAgain, number: 7, epoch: 1,
			ack: 300, unread: 4, repairs: 9, sacks: []byte{6}, seq: 5, data: []byte{0}},
		"0307010209": {kind: kindChallenge, number: 7, epoch: 1, cookie: 2, age: 9},
		"840701":     {kind: kindReset, flags: flagDialer, number: 7, epoch: 1},
		"860700":     {kind: kindHello, flags: flagDialer, number: 7},
		"070701":     {kind: kindDone, number: 7, epoch: 1},
		"050701":     {kind: kindGone, number: 7, epoch: 1},
	} {
		b := p.appendTo(nil)
		var back packet
		if got := hex.EncodeToString(b); got != want || !back.parse(b) || !reflect.DeepEqual(back, p) {
			t.Errorf("%+v is %s, want %s; it reads back as %+v", p, got, want, back)
		}
	}
}

func TestLargestPacketsFit(t *testing.T) {
	for _, k := range []kind{kindOpen, kindFlow} {
		p := packet{kind: k, flags: flagData, number: maxNumber, epoch: maxUint32, cookie: maxUint32,
			ack: maxNumber, unread: window, seq: maxNumber, data: make([]byte, segmentSize)}
		if n := len(p.appendTo(nil)); n > wire.MaxPayload {
			t.Errorf("kind %d takes %d bytes", k, n)
		}
	}
}

// midway returns a pair in the midst of a lossy exchange.
func midway(t fataler) (*network, *node, *node) {
	n, a, b := pair(t)
	n.dropIf(func(d datagram) bool { return d.packet.seq == 2 })
	b.onMessage = func(s *Stream, msg []byte) { _ = s.Send(msg) }
	a.dial(b.id, "idle")
	n.run(time.Second)
	a.dial(b.id, "hello", strings.Repeat("x", 5000))
	b.dial(a.id, "back")
	b.dial(9)
	n.run(7 * ms)
	n.heal()
	return n, a, b
}

func FuzzPacket(f *testing.F) {
	n, _, _ := midway(f)
	for i, d := range n.log {
		f.Add(d.payload[:min(len(d.payload), 40)], n.log[i/2].payload[:3], uint8(1))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, epoch uint8) {
		var p, q packet
		if p.parse(first) && (!q.parse(p.appendTo(nil)) || !reflect.DeepEqual(p, q)) {
			t.Fatalf("%+v reads back as %+v", p, q)
		}
		n, a, b := midway(t)
		b.receive(datagram{from: a.id, epoch: uint32(epoch), payload: first})
		b.receive(datagram{from: a.id, epoch: 1, payload: second})
		b.move()
		n.run(2 * time.Second)
		b.move()
	})
}

func FuzzCheckpoint(f *testing.F) {
	_, a, b := midway(f)
	f.Add(a.ep.AppendCheckpoint(nil))
	f.Add(b.ep.AppendCheckpoint(nil))
	n, a, b, ea, _ := opened(f)
	n.dropIf(func(d datagram) bool { return d.packet.seq == 1 })
	a.send(ea, "1")
	a.send(ea, "2")
	n.run(300 * ms)
	f.Add(a.ep.AppendCheckpoint(nil))
	f.Add(b.ep.AppendCheckpoint(nil))
	f.Fuzz(func(t *testing.T, saved []byte) {
		ep, err := Restore(new(Host), quiet{}, 1, saved)
		if err != nil {
			return
		}
		// Whatever is accepted must run.
		now := time.Unix(1e9, 0)
		ep.Resume(now)
		for range 5 {
			for s := range ep.Streams() {
				s.Unpause()
				_ = s.Send([]byte("more"))
				p := packet{kind: kindFlow, flags: flagData, number: s.key.number(), epoch: 1, ack: s.acked + 1, seq: s.received}
				if ep.Flush(); !s.Dialed() {
					p.flags |= flagDialer
				}
				ep.Receive(s.Peer(), max(s.peerEpoch, 1), p.appendTo(nil))
				ep.Flush()
			}
			now = now.Add(time.Second)
			ep.Advance(now)
			ep.Tick()
		}
		ep.Halt()
		ep.AppendCheckpoint(nil)
	})
}
