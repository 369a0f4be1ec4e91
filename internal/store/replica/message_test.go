package replica

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/replica/roster"
)

var someRoster = roster.Roster{{ID: 7, Address: 9, Voter: true}}

var pinnedMessages = []struct {
	message message
	bytes   string
}{
	{&raftMessage{era: 5, Message: &pb.Message{Type: pb.MsgHeartbeat.Enum(), To: new(uint64(1)), From: new(uint64(2)), Term: new(uint64(3))}},
		"020105080808100118022003"},
	{&report{run: 1, serial: 2, id: 3, phase: stopped, role: RoleLearner, term: 4, era: 5, lastTerm: 6, lastIndex: 7, applied: 8, appliedTerm: 16, eras: []uint64{17}, digest: 9,
		revision: 10, promise: 11, founder: 12, witness: 13, plan: plan{14, 15, someRoster}, roster: someRoster, suspect: true, waiting: "why",
		heard: []position{{21, 22}}, pace: 18, seatedAt: 23, undialable: []addr.Locator{19}, forks: []addr.Locator{20}, offers: true},
		"02020102030201040506070810090a0b0c0d0e0f121701110113011401151600010709000100010709000100010000010003776879"},
	{&chunkRequest{file: 1, offset: 2, damaged: true}, "0203010201"},
	{&chunk{file: 1, offset: 2, size: 3, data: []byte{4}}, "02040102030104"},
}

func TestMessageBytesArePinned(t *testing.T) {
	for _, p := range pinnedMessages {
		b := encodeMessage(p.message)
		if hex.EncodeToString(b) != p.bytes {
			t.Errorf("%T is encoded as %x", p.message, b)
		}
		m, err := parseMessage(b)
		if err != nil || !bytes.Equal(encodeMessage(m), b) {
			t.Errorf("%T comes back as %v, %v", p.message, m, err)
		}
		for n := range b {
			if _, err := parseMessage(b[:n]); err == nil {
				t.Errorf("%T is accepted when cut to %d bytes", p.message, n)
			}
		}
	}
	if _, err := parseMessage([]byte{3, kindChunk}); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("another version gives %v", err)
	}
}

func TestMalformedMessagesAreCounted(t *testing.T) {
	w, leader, followers := runningWorld(t, 3)
	proposal := &pb.Message{Type: pb.MsgProp.Enum(), To: new(leader.Core.saved.ID), From: new(uint64(1)), Term: new(uint64(9))}
	for _, b := range [][]byte{nil, {messageVersion, 99}, encodeMessage(&raftMessage{era: leader.base.Era, Message: proposal})} {
		leader.Receive(w.now, followers[0].address, b)
	}
	if s := leader.Status(); s.Malformed != 3 || s.Role != "leader" {
		t.Fatalf("status is %+v", s)
	}
}

func FuzzParseMessage(f *testing.F) {
	for _, p := range pinnedMessages {
		f.Add(encodeMessage(p.message))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := parseMessage(b)
		if err != nil {
			return
		}
		canonical := encodeMessage(m)
		again, err := parseMessage(canonical)
		if err != nil || !bytes.Equal(encodeMessage(again), canonical) {
			t.Fatalf("%x does not survive a round trip: %v", b, err)
		}
	})
}
