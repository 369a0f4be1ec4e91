package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// starve runs the rig with a task's host behind its input, by 50 ms or more. The host stays so.
func starve(r *rig, task addr.Mapping, lag, d time.Duration, each func()) {
	const step = 50 * time.Millisecond
	r.hosts[task.Locator].lag = max(lag, step)
	for ; d > 0; d -= step {
		each()
		r.run(step)
	}
}

func TestAStarvedHostTellsItsTasksHowLongPacketsWait(t *testing.T) {
	r := newRig(t)
	congestion := func() time.Duration { return r.hosts[hostC].guests[peer.ID].port.Congestion(r.now, mover.ID) }
	catchUp := func() {
		r.hosts[hostC].lag = 0
		r.run(latency)
	}
	starve(r, peer, 3*time.Second, time.Millisecond, func() {})
	if catchUp(); congestion() != 0 {
		t.Error("one pause counts")
	}
	if starve(r, peer, 3*time.Second, time.Second, func() {}); congestion() != 3*time.Second {
		t.Errorf("behind a queue of 3 s, the congestion is %v", congestion())
	}
	if catchUp(); congestion() != 0 {
		t.Errorf("once the host has caught up it is still %v", congestion())
	}
}

func TestAStarvedHostsCopiesAreASmallShare(t *testing.T) {
	const peers = 20
	r := newRig(t)
	c := r.hosts[hostC]
	for i := range addr.ID(peers) {
		c.Learn(r.now, addr.Mapping{ID: 100 + i, Locator: hostA, Version: 12, Epoch: 1})
	}
	delete(r.hosts, hostA)
	send := func() {
		for i := range addr.ID(peers) {
			c.guests[peer.ID].port.Send(r.now, 100+i, nil)
		}
	}
	starve(r, peer, 0, 3*time.Second, send) // which spends its savings
	before := c.Stats().DataPackets
	r.outside = nil
	starve(r, peer, 0, 3*time.Second, send)
	if copies, packets := len(sentOutside[*wire.Data](r)), int(c.Stats().DataPackets-before); copies == 0 || copies > packets/16 {
		t.Errorf("%d copies went through routers, for %d packets", copies, packets)
	}
}

func TestOnlyAnOverrunSourceFreezesManyTasksAtOnce(t *testing.T) {
	for took, want := range map[time.Duration]int{0: 1, time.Second: 8} {
		r := newRig(t)
		starve(r, mover, took, time.Second, func() {})
		r.perChunk = time.Millisecond
		ids := drainA(r, 20, 4*largeState)
		r.run(20 * time.Millisecond)
		if frozen, _ := countTasks(r, ids); frozen < want || frozen > 8 || took == 0 && frozen > 2 {
			t.Errorf("with packets that wait %v, %d tasks are frozen, want %d", took, frozen, want)
		}
		r.perChunk = 0
		r.run(5 * time.Second)
		if _, arrived := countTasks(r, ids); arrived != len(ids) {
			t.Errorf("%d of %d tasks have arrived", arrived, len(ids))
		}
	}
}
