package driver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

func rack(i int) state.Selection { return state.Selection{Rack: fmt.Sprint("r", i)} }

// together counts the tasks that share a host, and a rack, with an earlier one of their spread group.
func (r *rig) together() (onHost, inRack int) {
	seen := make(map[[2]string]bool)
	for task := range r.m.Feed().Table().From(1) {
		group, h := r.m.SpreadGroup(task.ID), r.m.HostAt(task.Locator)
		if group == "" {
			continue
		}
		for place, count := range map[string]*int{h.Name: &onHost, h.Rack: &inRack} {
			if seen[[2]string{group, place}] {
				*count++
			}
			seen[[2]string{group, place}] = true
		}
	}
	return onHost, inRack
}

func TestARollKeepsReplicasApartAndKeepsToItsBudget(t *testing.T) {
	const racks, perRack, services, budget = 8, 3, 200, 6
	r := newRig(t, racks*perRack, perRack)
	for i := range services {
		r.do(&state.Create{Groups: []state.Group{{Kind: "k", Count: 3, SpreadGroup: fmt.Sprint("s", i)}}})
	}
	r.do(&state.SetHostBudget{Hosts: budget})
	var drains []*watchedDrain
	for i := range racks {
		drains = append(drains, r.drainOf(state.StartDrain{Selection: rack(i)}))
	}
	for i, d := range drains {
		r.until(10*time.Second, func() bool {
			if cordoned := r.m.Counts().CordonedHosts; cordoned > budget {
				t.Fatalf("%d hosts are cordoned", cordoned)
			}
			return r.m.Drain(d.key).Ended
		})
		if i == 3 {
			r.elect()
		}
		if onHost, inRack := r.together(); onHost+inRack > 0 {
			t.Fatalf("after rack %d, %d replicas share a host, and %d a rack", i, onHost, inRack)
		}
		r.do(&state.Cordon{Selection: rack(i), Undo: true})
	}
}

func TestReplicasThatLeaveTogetherShareOnlyWhatTheyMust(t *testing.T) {
	for _, c := range []struct{ replicas, onHost, inRack int }{{2, 0, 0}, {4, 0, 2}, {6, 2, 4}} {
		r := newRig(t, 6, 2)
		r.create(50, "h3") // so that load alone would choose the others
		r.create(50, "h4")
		r.create(50, "h5")
		r.do(&state.Create{Groups: []state.Group{{Kind: "k", Count: uint32(c.replicas), Host: "h0", SpreadGroup: "db"}}})
		r.drainOf(state.StartDrain{Selection: rack(0)}).finish(c.replicas)
		if onHost, inRack := r.together(); onHost != c.onHost || inRack != c.inRack {
			t.Errorf("of %d replicas, %d share a host and %d a rack", c.replicas, onHost, inRack)
		}
	}
}

func TestTheStoreKeepsAMovedOrRestartedReplicaApart(t *testing.T) {
	r := newRig(t, 3, 1)
	a, b := r.create(1, "h0"), r.create(1, "h1")
	r.create(9, "h2")
	r.do(&state.SetSpreadGroup{Tasks: []state.Ref{{ID: a}, {ID: b}}, Name: "db"})
	isOn := func(task addr.ID, host string) bool { return slices.Contains(r.m.TasksOn(r.m.HostNamed(host)), task) }
	r.await(r.move(a, ""), state.Committed)
	if !isOn(a, "h2") {
		t.Fatal("it did not move to the host that has no other")
	}
	r.create(9, "h0")
	r.do(&state.SwitchOff{Host: "h2"})
	r.do(&state.Restart{Task: state.Ref{ID: a}})
	if !isOn(a, "h0") {
		t.Fatal("it did not restart on the host that has no other")
	}
}

func TestADrainBeyondTheBudgetWaitsItsTurnAndSaysWhy(t *testing.T) {
	r := newRig(t, 10, 2)
	r.create(4, "h2")
	r.do(&state.SetHostBudget{Hosts: 1})
	r.await(r.ask(&state.StartDrain{Selection: rack(0)}), state.Refused)
	r.do(&state.SetHostBudget{Hosts: 3})
	r.drainOf(state.StartDrain{Selection: rack(0)}).finish(0)

	large := r.drainOf(state.StartDrain{Selection: rack(1)})
	small := r.drainOf(state.StartDrain{Selection: state.Selection{Hosts: []string{"h4"}}})
	r.run(time.Second)
	for d, want := range map[*watchedDrain]string{large: "needs 2 of the budget of 3 hosts, and 2 are", small: "came first"} {
		waits := r.Waits(r.now, r.m.Drain(d.key))
		if len(waits) != 1 || waits[0].Obstacle != HostBudget || !strings.Contains(waits[0].Detail, want) || r.m.Counts().CordonedHosts != 2 {
			t.Fatalf("with %d hosts cordoned, it waits for %+v", r.m.Counts().CordonedHosts, waits)
		}
	}
	r.drainOf(state.StartDrain{Selection: rack(0)}).ends(state.Committed) // whose hosts are out already
	r.drainOf(state.StartDrain{Selection: rack(4), Deadline: time.Minute}).ends(state.Committed)

	r.do(&state.Retire{Selection: rack(0)})
	r.do(&state.Cordon{Selection: rack(4), Undo: true})
	large.ends(state.Committed)
	small.ends(state.Committed)
}

// queueBehindADrain spends a budget of two on rack 0, and queues a drain of rack 1 and then one of h4.
func queueBehindADrain(r *rig, op state.StartDrain) (second, third *watchedDrain) {
	r.do(&state.SetHostBudget{Hosts: 2})
	r.drainOf(state.StartDrain{Selection: rack(0)}).finish(0)
	op.Selection = rack(1)
	return r.drainOf(op), r.drainOf(state.StartDrain{Selection: hosts("h4")})
}

func TestAQueuedDrainThatCouldNeverEndLetsTheNextBegin(t *testing.T) {
	for name, extra := range map[string]state.RegisterHost{
		"its rack has outgrown the budget": {Name: "new", Rack: "r1", Locator: 5000, Kinds: []string{kind}},
		"a task has nowhere to go":         {Name: "h2", Rack: "r1", Locator: 1002, Kinds: []string{"rare"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 10, 2)
			if h := r.m.HostNamed(extra.Name); h != nil {
				extra.Previous = h.Incarnation
			}
			second, third := queueBehindADrain(r, state.StartDrain{})
			r.do(&extra)
			r.do(&state.Create{Groups: []state.Group{{Kind: extra.Kinds[0], Count: 1, Host: extra.Name}}})
			r.do(&state.Cordon{Selection: rack(0), Undo: true})
			second.ends(state.Aborted)
			third.ends(state.Committed)
		})
	}
}

func TestADrainThatHasOutgrownTheBudgetDoesNotWaitForOtherHostsToReturn(t *testing.T) {
	r := newRig(t, 10, 2)
	second, _ := queueBehindADrain(r, state.StartDrain{})
	r.do(&state.RegisterHost{Name: "new", Rack: "r1", Locator: 5000, Kinds: []string{kind}})
	second.ends(state.Aborted)
}

func TestAQueuedDrainWaitsForAnotherOfItsHost(t *testing.T) {
	r := newRig(t, 10, 2)
	r.create(1, "h2")
	second, _ := queueBehindADrain(r, state.StartDrain{MaxStall: time.Second})
	notice := r.drainOf(state.StartDrain{Selection: hosts("h2"), Deadline: time.Minute, Paused: true})
	r.do(&state.Cordon{Selection: rack(0), Undo: true})
	r.run(time.Second)
	notice.update(state.UpdateDrain{Resume: true})
	second.ends(state.Committed)
}
