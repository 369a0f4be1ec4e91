package store_test

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/testkit/testcluster"
	"perch.example/perch/internal/wire"
)

// detours is a host that keeps the changes of the first reply.
type detours chan []feed.Change

func (d detours) Receive(_ time.Time, _ addr.Locator, m wire.Message) {
	if reply, ok := m.(*wire.Detour); ok && len(d) == 0 {
		changes, _ := feed.DecodeChanges(nil, reply.Changes)
		d <- changes
	}
}

func (detours) Tick(time.Time)      {}
func (detours) Deadline() time.Time { return time.Time{} }

// The simulation plays a Core, and so misses the way from the socket to it.
func TestDetourIsAnsweredOnTheSocket(t *testing.T) {
	c := testcluster.Start(t.Context(), testcluster.Config{})
	defer c.Close()
	keys, err := c.Keys.DatagramKeys()
	if err != nil {
		t.Fatal(err)
	}
	host, err := loop.Listen(nil, c.Locator(), keys)
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	replies, replica, router := make(detours, 1), c.Keys.Replicas[0], c.RouterLocators[0]
	host.Start(replies)
	host.Do(func(time.Time) { host.Send(replica, &wire.Detour{Router: router, Source: replica}) })
	select {
	case changes := <-replies:
		if len(changes) != 1 || changes[0].Kind != feed.RouterAdded || changes[0].Locator != router {
			t.Errorf("the reply has %+v", changes)
		}
	case <-time.After(30 * time.Second):
		t.Error("no reply")
	}
}
