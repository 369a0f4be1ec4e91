package main

// Rival operators, who drain, cordon, retire and move the hosts of two racks with no regard for each other. Their order is
// unknown, so each answer is judged by itself, and at the end every drain that is left must finish.

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	pb "perch.example/perch/api/perchv1"
)

var (
	yard      []*node
	yardRacks = []string{"yard0", "yard1"}
)

func startYard() {
	for i := range 4 {
		n := newNode(fmt.Sprint("y", i), "host", 7420)
		n.rack, n.stock = yardRacks[i%2], true
		yard = append(yard, n)
		n.wanted.Store(true)
		n.start()
	}
}

// yardDrains returns false if the store did not answer.
func yardDrains(onlyOpen bool) ([]*pb.Drain, bool) {
	res, _ := attempt(&pb.ListDrainsRequest{Open: onlyOpen}, time.Second)
	r, ok := res.(*pb.ListDrainsResponse)
	return slices.DeleteFunc(r.GetDrains(), func(d *pb.Drain) bool { return d.Id[0] != 'y' }), ok
}

func rival(d dice) {
	for ; !calm.Load(); d.nap(0, 300) {
		n, id := pick(d, yard), fmt.Sprint("yq", ids.Add(1))
		rack, names, reason := "", []string{n.name}, pick(d, []string{"", "", "a", "b"})
		if d.one(2) {
			rack, names = pick(d, yardRacks), nil
		} else if other := pick(d, yard); other != n {
			names = append(names, other.name)
		}
		drains, _ := yardDrains(!d.one(4))
		drain := pick(d, append(drains, &pb.Drain{Id: "none"})).Id
		var plan []*pb.PlanStep
		for range d.IntN(3) * d.IntN(2) {
			plan = append(plan, &pb.PlanStep{Address: text(uint64(*core + 1 + len(plan)*3 + d.IntN(3))), To: pick(d, []string{"", n.name}), Group: "group"})
		}
		limits := map[string]uint32{"group": uint32(d.IntN(2))}
		attempt(pick(d, []proto.Message{
			&pb.DrainRequest{RequestId: id, Rack: rack, Hosts: names, Reason: reason},
			&pb.DrainRequest{RequestId: id, Rack: rack, Hosts: names, Reason: reason, Plan: plan, GroupLimits: limits, Paused: d.one(2), Mode: pb.DrainMode(d.IntN(4))},
			&pb.UpdateDrainRequest{RequestId: id, Id: drain, Plan: plan, GroupLimits: limits, Paused: new(d.one(3))},
			&pb.CancelDrainRequest{RequestId: id, Id: drain, Uncordon: d.one(2)},
			&pb.CordonRequest{RequestId: id, Rack: rack, Hosts: names, Reason: reason},
			&pb.UncordonRequest{RequestId: id, Rack: rack, Hosts: names, Reason: reason},
			&pb.UncordonRequest{RequestId: id, Rack: rack, Hosts: names, All: true},
			&pb.MoveRequest{RequestId: id, Address: text(uint64(*core + 1 + d.IntN(echoes))), To: n.name},
			&pb.MoveRequest{RequestId: id, Address: text(uint64(*core + 1 + d.IntN(echoes))), To: n.name},
		}), time.Second)
		attempt(&pb.GetDrainRequest{Id: drain}, time.Second)
		if d.one(25) && n.TryLock() {
			end := fault("kill", n)
			n.stop(syscall.SIGKILL)
			if d.one(2) {
				switchOff(d, n)
				attempt(&pb.RetireHostsRequest{RequestId: newID(), Hosts: []string{n.name}}, time.Second)
			}
			n.rack = pick(d, yardRacks)
			n.start()
			end()
			n.Unlock()
		}
	}
}

// untangle cancels the drains that leave tasks to their callers, and resumes the rest without their plans.
func untangle() {
	var unplan []string
	for i := range echoes {
		unplan = append(unplan, text(uint64(*core+1+i)))
	}
	left, _ := yardDrains(true)
	for _, d := range left {
		if d.Mode == pb.DrainMode_DRAIN_MODE_PLANNED || d.Mode == pb.DrainMode_DRAIN_MODE_WAIT {
			settle(&pb.CancelDrainRequest{RequestId: newID(), Id: d.Id})
		} else {
			settle(&pb.UpdateDrainRequest{RequestId: newID(), Id: d.Id, Paused: new(false), Unplan: unplan})
		}
	}
	if !within(15*time.Second, func() (ok bool) { left, ok = yardDrains(true); return ok && len(left) == 0 }) {
		put("problem", M{"id": "Rivals", "what": fmt.Sprint("drains hang: ", left)})
	}
}
