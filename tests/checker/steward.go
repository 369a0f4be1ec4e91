package main

import (
	"time"

	pb "perch.example/perch/api/perchv1"
)

// steer changes an open drain a few times, and reads each change back. It ends by cancelling the drain, or by letting it run.
func steer(d dice, q *pb.DrainRequest) {
	var left []*pb.Task
	list := func() {
		for res := (*pb.ListTasksResponse)(nil); res == nil; time.Sleep(20 * time.Millisecond) {
			got, _ := attempt(&pb.ListTasksRequest{Rack: q.Rack}, time.Second)
			res, _ = got.(*pb.ListTasksResponse)
			left = res.GetTasks()
		}
	}
	update := func(u *pb.UpdateDrainRequest) {
		u.RequestId, u.Id = newID(), q.RequestId
		settle(u)
		attempt(&pb.GetDrainRequest{Id: q.RequestId}, time.Second)
	}
	groups := []string{"", "group", "other"}
	for range 1 + d.IntN(10) {
		d.nap(0, pick(d, []int{5, 50, 500}))
		list()
		u := &pb.UpdateDrainRequest{GroupLimits: map[string]uint32{pick(d, groups[1:]): uint32(d.IntN(3))}}
		if d.one(2) {
			u.Paused = new(d.one(3))
		}
		if d.one(3) {
			u.Parallel = new(uint32(d.IntN(4)))
		}
		if d.one(3) {
			u.OverMs = new(pick(d, []uint64{0, 500, 3000, 3_600_000}))
		}
		for _, t := range left {
			if d.one(8) {
				u.Unplan = append(u.Unplan, t.Address)
			} else if d.one(3) {
				u.Plan = append(u.Plan, someStep(d, q, t, groups))
			}
		}
		if d.one(8) && len(u.Plan) > 0 { // so none of it may happen
			u.Plan[len(u.Plan)-1].Group = "unlimited"
		}
		update(u)
	}
	if d.one(6) {
		settle(&pb.CancelDrainRequest{RequestId: newID(), Id: q.RequestId})
		return
	}
	u := &pb.UpdateDrainRequest{Paused: new(false), OverMs: new(uint64(0)), GroupLimits: map[string]uint32{"group": 1, "other": 2}}
	if list(); q.Mode == pb.DrainMode_DRAIN_MODE_PLANNED {
		for _, t := range left {
			u.Plan = append(u.Plan, someStep(d, q, t, groups))
		}
	}
	update(u)
}
