package trace

import (
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/internal/wire"
)

// A play has a follower, a leader and three hosts answer a tracer from a script. Task 1 stays on hostA, and task 2
// goes back and forth between hostB and hostC.
type play struct {
	follower, leader phase
	hosts            phase
	// before runs as each question about task 2 reaches a node.
	before func(node addr.Locator)
}

// A phase counts the steps of task 2's moves: begun, released, running on the target, committed.
type phase int

const steps = 4

func (p phase) places() (home, other addr.Locator) {
	if p/steps%2 == 0 {
		return hostB, hostC
	}
	return hostC, hostB
}

func (p *play) account(node addr.Locator, id addr.ID) *wire.Account {
	at := p.hosts
	a := &wire.Account{Standing: wire.Current, Presence: wire.TaskAbsent, Routers: []addr.Locator{router}}
	switch node {
	case replica1, router:
		at = p.follower
	case replica2:
		at, a.Standing = p.leader, wire.Leading
	}
	home, other := at.places()
	m := addr.Mapping{ID: 2, Locator: home, Version: addr.Revision(10 + at - at%steps), Epoch: 1}
	if id == 1 {
		m, at = addr.Mapping{ID: 1, Locator: hostA, Version: 5, Epoch: 1}, at-at%steps
	}
	switch step := at % steps; {
	case node < hostA:
		if a.Known, a.Revision = m, addr.Revision(10+at); step > 0 {
			a.Target = other
		}
	case node == m.Locator && step < 2, id == 2 && node == other && step == 3:
		a.Presence, a.Copy = wire.TaskRunning, m
	case node == m.Locator:
		a.Presence, a.Copy = wire.TaskReleased, m
	case id == 2 && node == other && step > 0:
		a.Presence, a.Copy = wire.TaskArriving, m
	}
	return a
}

func (p *play) trace(t *testing.T) (*perchv1.TraceResponse, error) {
	tracer := New(Config{Self: replica1, Replicas: func() []addr.Locator { return []addr.Locator{replica1, replica2} }})
	tracer.send = func(to addr.Locator, m wire.Message) {
		switch m := m.(type) {
		case *wire.Query:
			if m.Task == 2 {
				time.Sleep(time.Millisecond)
				p.before(to)
			}
			a := p.account(to, m.Task)
			if a.Nonce = m.Nonce; to < hostA {
				a.Revision = p.account(to, 2).Revision
			}
			tracer.Receive(to, a)
		case *wire.Probe:
			tracer.Receive(to, &wire.Sighting{Nonce: m.Nonce, Fate: wire.Arrived})
		}
	}
	res, err := tracer.Trace(t.Context(), connect.NewRequest(&perchv1.TraceRequest{From: addr.ID(1).String(), To: addr.ID(2).String()}))
	if err != nil {
		return nil, err
	}
	return res.Msg, nil
}

func (p *play) wantReachable(t *testing.T) {
	t.Helper()
	if r, err := p.trace(t); err != nil || !r.Reachable {
		t.Fatal(r.GetFindings(), err)
	}
}

// dodge completes a move just before the task's host is asked, so many times.
func (p *play) dodge(times int) {
	p.before = func(node addr.Locator) {
		if home, _ := p.hosts.places(); node == home && times > 0 {
			times--
			p.hosts += steps
			p.leader, p.follower = p.hosts, p.hosts
		}
	}
}

func TestMoveThatOnlyTheLeaderHasAppliedRaisesNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(play)
		p.before = func(node addr.Locator) {
			if node == hostB {
				p.leader, p.hosts = steps, steps
			}
		}
		p.wantReachable(t)
	})
}

func TestTaskThatMovesInManyRoundsRaisesNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(play)
		p.dodge(20)
		p.wantReachable(t)
	})
}

func TestTaskThatNeverStandsStillGetsNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(play)
		p.dodge(1 << 30)
		if r, err := p.trace(t); connect.CodeOf(err) != connect.CodeAborted {
			t.Fatal(r.GetFindings(), err)
		}
	})
}

func TestHandoffIsStuckOnlyAfterASecond(t *testing.T) {
	// The tables may not show the move either, if they lag.
	for _, tables := range []phase{0, 2} {
		for _, takes := range []time.Duration{900 * time.Millisecond, 2 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				p, start := &play{follower: tables, leader: tables, hosts: 2}, time.Now()
				p.before = func(addr.Locator) {
					if time.Since(start) > takes {
						p.follower, p.leader, p.hosts = 3, 3, 3
					}
				}
				if r, err := p.trace(t); err != nil || r.Reachable != (takes < time.Second) {
					t.Errorf("tables at step %d, and a handoff of %v: %v, %v", tables, takes, r.GetFindings(), err)
				}
			})
		}
	}
}
