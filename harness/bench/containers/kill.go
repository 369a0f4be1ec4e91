package containers

import (
	"context"
	"fmt"
	"slices"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// operatorTime is how long it takes until a dead target is declared off.
const operatorTime = 5 * time.Second

func (r *run) switchOff(ctx context.Context, n *node) error {
	_, err := opSwitchOff.on(ctx, r.partOf(n), n.name)
	return err
}

// playKill plays a kill of one of the forms that containers take.
func (r *run) playKill(ctx, traffic context.Context, e scenario.Event) (err error) {
	if !r.until(traffic, e.At) {
		return nil
	}
	var victim *node
	switch nodes := e.Kill.Nodes; nodes.Kind {
	case scenario.OneHost:
		victim = r.layout.hosts[nodes.N]
	case scenario.OneRouter:
		victim = r.layout.routers[nodes.N]
	default:
		if victim, err = r.findLeader(traffic); err != nil {
			return err
		}
	}
	r.say("killing %s", victim.name)
	return r.kill(ctx, traffic, victim)
}

// interrupt strikes once a container's target has received a third of its size.
func (r *run) interrupt(ctx, traffic, copying context.Context, t *task, target *node) error {
	inTime, err := r.awaitBytes(ctx, copying, target, t.size()/3)
	if err != nil || traffic.Err() != nil {
		return err
	}
	if !inTime {
		r.mu.Lock()
		r.report.Unchecked = append(r.report.Unchecked, "the interruption, which came after the copy")
		r.mu.Unlock()
	}
	victim := target
	if r.plan.Containers.Interrupt == scenario.LeaderVictim {
		if victim, err = r.findLeader(traffic); err != nil {
			return err
		}
	}
	r.say("killing %s while %s is copied", victim.name, t.Name)
	return r.kill(ctx, traffic, victim)
}

// awaitBytes reports whether a node received so many before copying ended.
func (r *run) awaitBytes(ctx, copying context.Context, n *node, count uint64) (bool, error) {
	first, err := opReadLinks.on(ctx, r.partOf(n), none{})
	for last := first; err == nil; last, err = opReadLinks.on(ctx, r.partOf(n), none{}) {
		if last[n.name].Received >= first[n.name].Received+count {
			return true, nil
		}
		if !wait.For(copying, time.Millisecond) {
			break
		}
	}
	return false, err
}

func (r *run) findLeader(ctx context.Context) (*node, error) {
	leader, err := r.store.Leader(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the leader: %w", err)
	}
	return r.layout.replicas[slices.IndexFunc(r.layout.replicas, func(n *node) bool { return n.locator() == leader })], nil
}

// kill switches a node off without warning. An operator then tells the store, if it was a host.
func (r *run) kill(ctx, traffic context.Context, victim *node) error {
	if err := r.switchOff(ctx, victim); err != nil {
		return err
	}
	r.mu.Lock()
	r.struck[victim.name] = r.now()
	r.mu.Unlock()
	if victim.role != hostRole || !wait.For(traffic, operatorTime) {
		return nil
	}
	_, err := r.store.SwitchOff(traffic, client.SwitchOffRequest{Host: victim.name})
	return err
}

// noteLateKills says which kills did not test the drain.
func (r *run) noteLateKills() {
	for _, e := range r.plan.Events {
		if e.Kill != nil && r.drainEvent() != nil && e.At > r.drain.ended {
			r.report.Unchecked = append(r.report.Unchecked, fmt.Sprintf("a drain that loses %v, since the kill came after its end", e.Kill.Nodes))
		}
	}
}
