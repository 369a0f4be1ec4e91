package dryrun

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

func memory(bytes uint64) wire.Resources { return wire.Resources{Memory: bytes} }

// A fleet has the source h1, with tasks from 1 on, and the targets h2 and h3.
type fleet struct {
	tasks     []wire.Assessment
	free      [3]uint64
	disk      uint64 // that each has free
	allowCold bool
	deadline  time.Duration
	bandwidth uint64
	to        string          // planned for all
	silent    state.HostID    // or zero
	neighbour addr.Locator    // the target on the source's machine, or zero
	arrival   wire.Assessment // what h2 says of a task that has needs
}

func (f fleet) ask(_ context.Context, host state.HostID, q wire.Check) (wire.CheckReply, error) {
	reply := wire.CheckReply{Free: wire.Resources{Memory: f.free[host-1], Disk: f.disk}}
	switch {
	case host == f.silent:
		return wire.CheckReply{}, driver.ErrNoAnswer
	case !q.AsTarget && (q.Peer == 0 || q.Peer != f.neighbour):
		reply.Assessment = f.tasks[q.Task-1]
	case host == 2 && len(q.Needs) > 0:
		reply.Assessment = f.arrival
	}
	return reply, nil
}

func (f fleet) preview() *state.Preview {
	host := func(id state.HostID) state.PreviewHost {
		return state.PreviewHost{ID: id, Name: fmt.Sprint("h", id), Locator: addr.Locator(id), Kinds: []string{"echo", wire.NamespaceKind}}
	}
	p := &state.Preview{AllowCold: f.allowCold, Deadline: f.deadline, Bandwidth: f.bandwidth, Targets: []state.PreviewHost{host(3), host(2)}}
	for i := range f.tasks {
		p.Tasks = append(p.Tasks, state.PreviewTask{Step: state.Step{Task: addr.ID(i + 1), To: f.to}, Kind: wire.NamespaceKind, From: host(1)})
	}
	return p
}

func TestForecasts(t *testing.T) {
	type tasks = []wire.Assessment
	plain, ample := wire.Assessment{Size: memory(100), TargetExtra: memory(10), Needs: []byte("avx")}, [3]uint64{999, 999, 999}
	pinned := func(policy wire.ColdPolicy) wire.Assessment {
		return wire.Assessment{Size: memory(100), Obstacle: "it holds a key", Remedy: "drop it", Cold: policy}
	}
	at := func(paths ...string) wire.Assessment { return wire.Assessment{Paths: paths} }
	disk := func(bytes uint64) wire.Resources { return wire.Resources{Disk: bytes} }
	demands := func(room, other uint64) wire.Assessment {
		return wire.Assessment{Demands: []wire.Demand{{Device: wire.RoomDevice, Need: room, Free: 10}, {Device: 1, Need: other, Free: 10}}}
	}
	stopsIn := func(timeout time.Duration) wire.Assessment {
		return wire.Assessment{Size: memory(100), Cold: wire.ColdIfAsked, StopTimeout: timeout}
	}
	movable := plain
	movable.Cold = wire.ColdAllowed
	for name, c := range map[string]struct {
		fleet
		want []string // the start of each forecast
	}{
		"loads are levelled": {fleet{tasks: tasks{plain, plain, plain}, free: ample}, []string{"live h2", "live h3", "live h2"}},
		"room runs out": {
			fleet{tasks: tasks{plain, plain, plain}, free: [3]uint64{0, 109, 210}},
			[]string{"live h3", "live h3", `blocked : host "h2" has no room: it needs 110 B of memory, and 109 B is free`},
		},
		"paths overlap": {
			fleet{tasks: tasks{at("/srv/app"), at("/srv/app2"), at("/x", "/srv/app"), at("/srv"), at("/srv/app/sub"), at("/x")}, to: "h2"},
			[]string{"live", "live", `blocked : on host "h2", another task of this drain would have /srv/app`, "blocked", "blocked", "live"},
		},
		"another target has the path free": {fleet{tasks: tasks{at("/a"), at("/b"), at("/a")}}, []string{"live h2", "live h3", "live h3"}},
		"files on another disk": {
			fleet{tasks: tasks{{Size: wire.Resources{Disk: 9}, OtherDisk: 9}, {Size: wire.Resources{Disk: 9}, OtherDisk: 8}}},
			[]string{"live", `blocked : host "h3" has no room: it needs 1 B of disk`},
		},
		"another disk fills": {
			fleet{tasks: tasks{plain, plain}, free: ample, to: "h2", arrival: wire.Assessment{Demands: []wire.Demand{{Device: 1, Need: 5, Free: 10}, {Device: 2, Need: 4, Free: 7}}}},
			[]string{"live", `blocked : host "h2" has no room: it needs 4 B of disk, and 3 B is free`},
		},
		"the source's two disks are the target's one": {
			fleet{tasks: tasks{{Size: disk(6)}, {Size: disk(6), OtherDisk: 6, Needs: []byte("bind")}}, disk: 10, to: "h2", arrival: demands(6, 0)},
			[]string{"live", `blocked : host "h2" has no room: it needs 6 B of disk, and 4 B is free`},
		},
		"the source's one disk is the target's two": {
			fleet{tasks: tasks{{Size: disk(6), Needs: []byte("bind")}, {Size: disk(6)}}, disk: 10, to: "h2", arrival: demands(0, 6)},
			[]string{"live", "live"},
		},
		"one disk at both ends counts once": {
			fleet{tasks: tasks{{Size: disk(5), Needs: []byte("bind")}, {Size: disk(5)}}, disk: 10, to: "h2", arrival: demands(5, 0)},
			[]string{"live", "live"},
		},
		"a small task makes room for a checkpoint": {
			fleet{tasks: tasks{{SourceExtra: memory(100)}, {SourceExtra: memory(101)}, plain}, free: [3]uint64{0, 999, 999}},
			[]string{"live", `blocked : host "h1" has no room for the checkpoint`, "live"},
		},
		"only the task allows a cold move": {
			fleet{tasks: tasks{pinned(wire.ColdAllowed), pinned(wire.ColdIfAsked)}, free: ample},
			[]string{"cold h2: it holds a key", "blocked : it holds a key; drop it, or allow a cold move"},
		},
		"the drain allows it": {
			fleet{tasks: tasks{pinned(wire.ColdIfAsked), pinned(wire.ColdForbidden), pinned(wire.ColdImpossible)}, free: ample, allowCold: true},
			[]string{"cold h2", "blocked", "blocked"},
		},
		"a deadline is near": {
			fleet{tasks: tasks{stopsIn(25 * time.Second), stopsIn(24 * time.Second), {StopTimeout: time.Hour}}, free: ample, allowCold: true, deadline: 30 * time.Second},
			[]string{"cold h2: the deadline", "live", "live"},
		},
		"a cap leaves no time for the memory": {
			fleet{tasks: tasks{stopsIn(0)}, free: ample, allowCold: true, deadline: 30 * time.Second, bandwidth: 32},
			[]string{"cold h2: the deadline"},
		},
		"a cold move needs room too": {fleet{tasks: tasks{pinned(wire.ColdAllowed)}}, []string{`blocked : host "h2" has no room`}},
		"within one machine":         {fleet{tasks: tasks{pinned(wire.ColdImpossible)}, free: ample, neighbour: 2}, []string{"live h2"}},
		"another target will do":     {fleet{tasks: tasks{plain}, free: ample, arrival: pinned(0)}, []string{"live h3"}},
		"the planned one will not":   {fleet{tasks: tasks{movable}, free: ample, arrival: pinned(0), to: "h2"}, []string{`blocked : on host "h2", it holds`}},
		"unless the task goes cold":  {fleet{tasks: tasks{movable}, free: ample, arrival: pinned(wire.ColdIfAsked), to: "h2"}, []string{"cold h2"}},
		"a silent target":            {fleet{tasks: tasks{plain, plain}, free: ample, silent: 2}, []string{"live h3", "live h3"}},
		"a silent source":            {fleet{tasks: tasks{plain}, free: ample, silent: 1}, []string{`blocked : host "h1" does not answer`}},
		"a check that fails":         {fleet{tasks: tasks{{Obstacle: "no mover", Failed: true}}, free: ample}, []string{"blocked : no mover"}},
	} {
		all, err := Run(t.Context(), c.preview(), c.ask)
		if err != nil || len(all) != len(c.want) {
			t.Fatalf("%s: %d forecasts, with error %v", name, len(all), err)
		}
		for i, f := range all {
			got := fmt.Sprintf("%s %s: %s; %s", [...]string{Blocked: "blocked", Live: "live", Cold: "cold"}[f.Method], f.Target, f.Obstacle, f.Remedy)
			if !strings.HasPrefix(got, c.want[i]) {
				t.Errorf("%s: task %d is %q, want %q", name, i+1, got, c.want[i])
			}
		}
	}
}

func TestAGoTaskNeedsNoMoverAtItsTarget(t *testing.T) {
	p := fleet{tasks: make([]wire.Assessment, 2)}.preview()
	p.Tasks[0].Kind = "echo"
	all, err := Run(t.Context(), p, func(_ context.Context, _ state.HostID, q wire.Check) (reply wire.CheckReply, _ error) {
		if q.AsTarget {
			reply.Assessment.Obstacle = "it has no mover"
		}
		return reply, nil
	})
	if err != nil || all[0].Method != Live || all[1].Method != Blocked {
		t.Errorf("the forecasts are %+v, with error %v", all, err)
	}
}
