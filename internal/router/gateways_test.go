package router

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// gatewayAnswers counts the parts that it is sent, and the gateways in them.
type gatewayAnswers struct{ parts, final, listed, largest int }

func (a *gatewayAnswers) Send(_ addr.Locator, m wire.Message) {
	part, size := m.(*wire.Gateways), 0
	for _, g := range part.List {
		size += g.Size()
	}
	if a.parts++; !part.More {
		a.final++
	}
	a.listed, a.largest = a.listed+len(part.List), max(a.largest, size)
}

func TestRouterListsTheGatewaysThatItHears(t *testing.T) {
	now := time.Unix(1e9, 0)
	g := gateways{since: now}
	ask := func() (a gatewayAnswers) {
		g.expire(now)
		g.answer(now, &a, 1)
		return a
	}
	if a := ask(); a.parts > 0 {
		t.Error("a new router said that there is none")
	}
	for i := range addr.Locator(4 * maxGateways) {
		g.hear(now, i/2, &wire.Gateway{At: i / 2, Tasks: make([]addr.ID, 8)})
	}
	if a := ask(); a.parts > 0 {
		t.Error("a new router said that it has heard them all")
	}
	now = now.Add(gatewayWarmUp)
	if a := ask(); a.listed != maxGateways || a.final != 1 || a.largest > wire.MaxGateways {
		t.Errorf("it answered with %+v", a)
	}
	for range 4 {
		now = now.Add(wire.GatewayLife/4 + 1)
		g.expire(now)
	}
	g.hear(now, 1, &wire.Gateway{Age: wire.Age{Old: true}, At: 1})
	if a := ask(); a != (gatewayAnswers{parts: 1, final: 1}) {
		t.Errorf("after they fell silent it answered with %+v", a)
	}
}

func TestARouterThatHasStalledCallsNoGatewayGone(t *testing.T) {
	var g gateways
	var a gatewayAnswers
	now := time.Unix(1e9, 0)
	g.expire(now)
	g.hear(now, 1, &wire.Gateway{At: 1})
	now = now.Add(2 * wire.GatewayLife)
	g.expire(now)
	if g.answer(now, &a, 1); a.parts > 0 {
		t.Errorf("it answered with %+v", a)
	}
}
