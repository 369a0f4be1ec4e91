package store

import (
	"reflect"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

type recorder struct {
	wire.Node
	hear func(wire.Message)
}

func (r recorder) Receive(_ time.Time, _ addr.Locator, m wire.Message) { r.hear(m) }

func TestTheInboxKeepsItsOwnCopyOfWhatTheFleetSaysOfOtherStores(t *testing.T) {
	in, buffer := newInbox(), []addr.Locator{7}
	in.Receive(time.Time{}, 1, &wire.Superseded{Token: 3})
	in.Receive(time.Time{}, 1, &wire.Holdings{Replicas: buffer, Routers: buffer})
	buffer[0] = 8 // as the next datagram would
	want := []wire.Message{&wire.Superseded{Token: 3}, &wire.Holdings{Replicas: []addr.Locator{7}, Routers: []addr.Locator{7}}}
	in.drain(time.Time{}, recorder{hear: func(m wire.Message) {
		if !reflect.DeepEqual(m, want[0]) {
			t.Fatalf("got %+v, want %+v", m, want[0])
		}
		want = want[1:]
	}})
	if len(want) > 0 {
		t.Errorf("%+v never came", want[0])
	}
}
