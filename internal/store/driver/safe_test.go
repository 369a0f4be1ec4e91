package driver

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/store/state"
)

// boot starts a host that is new to the rig.
func (r *rig) boot(name, rack string, moreKinds ...string) *state.Host {
	h := &fakeHost{rig: r, name: name, locator: addr.Locator(2000 + len(r.hosts))}
	r.hosts, r.at[h.locator] = append(r.hosts, h), h
	h.incarnation = r.do(&state.RegisterHost{Name: name, Rack: rack, Locator: h.locator, Kinds: append(moreKinds, kind)}).Incarnation
	return r.m.HostNamed(name)
}

func (r *rig) uncordon(s state.Selection) { r.do(&state.Cordon{Selection: s, Undo: true}) }

func hosts(names ...string) state.Selection { return state.Selection{Hosts: names} }

func (d *watchedDrain) ends(want state.Status) {
	d.t.Helper()
	d.until(2*time.Minute, func() bool { return d.last.End != nil })
	if d.last.End.Status != want {
		d.t.Fatalf("ended as %+v, want status %d", d.last.End, want)
	}
}

// retold returns the drain as a caller who comes now hears it.
func (d *watchedDrain) retold() *watchedDrain {
	late := &watchedDrain{rig: d.rig, key: d.key}
	late.follow(d.now)
	return late
}

func TestARacksCordonCoversHostsThatJoin(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(160, "")
	d := r.drain(state.StartDrain{Over: 4 * time.Second})
	during := r.boot("during", "r0")
	d.finish(80)
	after := r.boot("after", "r0")
	r.create(10, "")
	if !during.Safe || !after.Cordoned || after.Tasks() != 0 || len(d.of(state.HostJoined)) != 1 {
		t.Fatalf("the hosts that joined are %+v and %+v", during, after)
	}
	d.retold().ends(state.Committed)

	r.uncordon(hosts("h0", "h1", "during", "after"))
	if h := r.boot("later", "r0"); h.Cordoned {
		t.Fatal("the rack stays cordoned after all its hosts were uncordoned")
	}
}

func TestADrainNeitherRefillsNorVouchesForAnUncordonedHost(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(1, "h0")
	for _, name := range []string{"h1", "h2", "h3"} {
		r.create(40, name)
	}
	d := r.drain(state.StartDrain{Over: 4 * time.Second})
	r.until(time.Second, func() bool { return len(d.of(state.HostSafe)) == 1 })
	r.uncordon(hosts("h0"))
	d.ends(state.Aborted)
	back, other := r.m.HostNamed("h0"), r.m.HostNamed("h1")
	if back.Safe || back.Tasks() != 0 || !other.Safe || len(d.of(state.HostWithdrawn)) != 1 {
		t.Fatalf("the hosts are %+v and %+v", back, other)
	}
}

func TestAnUncordonNeverReportsSafe(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(20, "")
	d := r.drain(state.StartDrain{})
	r.until(time.Second, func() bool { return len(d.of(state.HostEmptied)) == 2 })
	r.uncordon(state.Selection{Rack: "r0"})
	d.ends(state.Aborted)
	if n := len(d.of(state.HostSafe)); n != 0 {
		t.Fatalf("%d hosts were called safe", n)
	}
}

func TestALateCallerIsToldWhatIsSafeNow(t *testing.T) {
	r := newRig(t, 4, 2)
	r.create(20, "")
	d := r.drain(state.StartDrain{})
	d.finish(10)
	r.uncordon(hosts("h0"))
	r.create(1, "h0")
	r.do(&state.Cordon{Selection: hosts("h0")}) // cordoned again, and no longer empty
	late := d.retold()
	late.ends(state.Aborted)
	if safe := late.of(state.HostSafe); len(safe) != 1 || safe[0].From != r.m.HostNamed("h1").ID || len(late.seen) != len(d.seen) {
		t.Fatalf("of %d events, these say safe: %+v", len(late.seen), safe)
	}
}

func TestIncomingTasksCount(t *testing.T) {
	r := newRig(t, 2, 1)
	r.freeze = time.Second
	task := r.create(1, "h0")
	r.move(task, "h1")
	r.run(10 * ms)
	var listed []addr.ID
	r.m.List(state.Filter{Host: "h1"}, 1, 10, func(m addr.Mapping) { listed = append(listed, m.ID) })
	r.await(r.ask(&state.SwitchOff{Host: "h1", IfEmpty: true}), state.Refused)
	if o := r.do(&state.SwitchOff{Host: "h1"}); o.Moving != 1 || len(listed) != 1 {
		t.Fatalf("it listed %v, and went off with %+v", listed, o)
	}
}
