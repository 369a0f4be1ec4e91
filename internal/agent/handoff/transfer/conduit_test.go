package transfer

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"perch.example/perch/internal/wire"
)

func TestAStateMayOvertakeItsFirstDatagram(t *testing.T) {
	now := time.Unix(1e9, 0)
	state := make([]byte, 3*MaxPiece+firstWindow*wire.MaxChunk)
	_, _ = rand.NewChaCha8([32]byte{}).Read(state)
	var out Outlet
	sender := NewSender(func(time.Time) {})
	sender.Early = true
	out.Serve(sender, true)
	out.Open(func() {})
	var in Inlet
	in.Serve(NewReceiver(func(time.Time) {}), false)
	in.Open(func() {})
	pipe := func() (pieces int) {
		for ; in.HasRoom(); pieces++ {
			p, ok := out.Next()
			if !ok {
				break
			}
			if _, ok := in.Add(p); !ok {
				t.Fatalf("the piece at %d was refused", p.Offset)
			}
		}
		return pieces
	}

	sender.Put(now, state)
	sender.Close(nil)
	var m wire.Handoff
	for sender.Next(now, &m) { // These are all lost.
	}
	if pieces := pipe(); pieces != 1 {
		t.Fatalf("the target has taken %d pieces ahead of the state's start, want 1", pieces)
	}
	if !sender.Probe(now, &m) {
		t.Fatal("no datagram is sent again, so the state would never begin")
	}
	receiver := NewReceiver(func(time.Time) {})
	in.Serve(receiver, true)
	if !receiver.Take(now, &m) {
		t.Fatal("the first datagram was refused")
	}
	pipe()
	var got []byte
	receiver.Collect(now, func(_ time.Time, whole []byte) { got = whole })
	if !bytes.Equal(got, state) {
		t.Errorf("%d bytes have arrived, which are not the state's %d", len(got), len(state))
	}
}
