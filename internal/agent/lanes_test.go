package agent

import (
	"sync"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// For the race detector. Each lane delivers, holds, passes on, echoes and retries, beside all the others.
func TestLanesShareNothingThatTheyWrite(t *testing.T) {
	const lanes, tasks, rounds = 4, 32, 300
	r := newRig(t)
	h := r.hosts[hostA]
	cfg := h.config(h.journal)
	cfg.Incarnation, cfg.Routers = 5, []addr.Locator{router1, router2}
	for range lanes {
		cfg.Lanes = append(cfg.Lanes, senderFunc(func() {}))
	}
	h.Agent, h.orders = New(r.now, cfg), 0
	h.Learn(r.now, peer)
	const first, arriving, absent addr.ID = 100, 200, 300
	for i := range addr.ID(tasks) {
		r.order(hostA, wire.Order{Op: wire.OpStart, Task: addr.Mapping{ID: first + i, Locator: hostA, Version: 12, Epoch: 1}})
		r.order(hostA, wire.Order{Op: wire.OpMoveIn, Task: addr.Mapping{ID: arriving + i, Locator: hostB, Epoch: 1}, Move: moveID + addr.Revision(i), Peer: hostB})
	}

	var running sync.WaitGroup
	for index, lane := range h.Lanes() {
		running.Go(func() {
			for round := range rounds {
				now := r.now.Add(time.Duration(round) * time.Millisecond)
				for id := first; id < absent+tasks; id++ {
					if wire.Bucket(id)%lanes != index || id%100 >= tasks {
						continue
					}
					m := &wire.Data{Flags: wire.FlagAsk, Origin: hostC, Src: peer, Dst: id, Number: uint64(now.UnixNano()), Payload: []byte("x")}
					if !lane.Handle(now, hostC, m) {
						t.Errorf("lane %d declined a packet for task %d", index, id)
						return
					}
					if id < arriving {
						h.guests[id].port.Send(now, absent, nil)
					}
				}
				lane.Tick(now)
			}
		})
	}
	running.Wait()
	for i := range addr.ID(tasks) {
		if got := len(h.guests[first+i].state); got != rounds {
			t.Errorf("task %d got %d of %d packets", first+i, got, rounds)
		}
	}
	if s := h.Stats(); s.PassedOn != tasks*rounds || s.HeldBytes == 0 || s.Retries == 0 || s.Echoes == 0 {
		t.Errorf("the host counts %+v", s)
	}
}
