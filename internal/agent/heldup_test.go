package agent

import (
	"context"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/agent/handoff"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// A hungHost's targets read nothing of a preface, and its sources write more than a target buffers.
type hungHost struct{ copierHost }

type hungGuest struct{ Guest }

func (h hungHost) Create(now time.Time, port *Port, kind, args []byte) (Guest, error) {
	g, err := h.copierHost.Create(now, port, kind, args)
	return hungGuest{g}, err
}

func (h hungHost) Expect(now time.Time, port *Port, _ string) (Guest, error) {
	return h.Create(now, port, nil, nil)
}

func (hungGuest) PrepareOut(_ context.Context, now time.Time, preface StateWriter, _ Done) {
	preface.Put(now, make([]byte, 16*mib))
}

func (hungGuest) PrepareIn(context.Context, time.Time, StateReader, Done) {}

func TestASourcesEmptyRoundsDoNotHideAHungTarget(t *testing.T) {
	c := newCopiers(t)
	for _, h := range c.hosts {
		cfg := h.config(h.journal)
		cfg.Incarnation, cfg.Replicas, cfg.Runtime, cfg.Conduits = 5, []addr.Locator{store}, hungHost{copierHost{c, h}}, noConduits{}
		h.Agent = New(c.now, cfg)
	}
	c.inject(store, hostA, &wire.Orders{Incarnation: 5, First: 1, Version: version.Latest})
	c.move(100, mib, hostA, hostB)
	c.run(100 * time.Millisecond)
	isNamedAfter := func(d time.Duration) bool {
		for end := c.now.Add(d); c.now.Before(end); c.run(time.Second / 2) {
			c.hosts[hostA].guests[100].port.Progress()
		}
		return slices.ContainsFunc(c.outside, func(e envelope) bool {
			room, is := e.m.(*wire.Room)
			return is && len(room.HeldUp) == 1
		})
	}
	if isNamedAfter(4*time.Second) || !isNamedAfter(4*time.Second) {
		t.Error("the leader heard of the move too soon, or not at all")
	}
	isNamedAfter(handoff.StepPatience)
	if word := c.report(hostA); word.Cause != wire.CauseTargetSlow {
		t.Errorf("the source says %+v", word)
	}
}
