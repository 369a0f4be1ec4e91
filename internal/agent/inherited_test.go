package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
	"perch.example/perch/internal/wire"
)

// frozenFor returns the freeze that a host tells the store of.
func (r *rig) frozenFor(host addr.Locator) time.Duration {
	r.word(host)
	return r.outside[len(r.outside)-1].m.(*wire.Report).Moves[0].Frozen
}

// freezeUntil begins the move, and loses one of its steps until the result is called.
func (r *rig) freezeUntil(lost wire.Step) (mend func()) {
	r.lose = func(_, _ addr.Locator, m wire.Message) bool { return isStep(m, lost) }
	r.begin()
	r.run(100 * time.Millisecond)
	return func() { r.lose = func(_, _ addr.Locator, _ wire.Message) bool { return false } }
}

// outage stops a host's agent for some time. Its runtime then says when the freeze began.
func (r *rig) outage(host addr.Locator, lasts time.Duration, frozenAt time.Time, cold bool) {
	h, j := r.hosts[host], r.journal(host)
	delete(r.hosts, host)
	r.run(lasts)
	r.hosts[host] = h
	h.adopted = func(port *Port) { port.WasFrozen(frozenAt, cold) }
	r.restart(host, j)
}

func TestAFreezeIsReportedWhole(t *testing.T) {
	const outage = 3 * time.Second
	for name, c := range map[string]struct {
		lost                wire.Step
		restarts, reportsIt addr.Locator
	}{
		"the release is late":                    {lost: wire.StepRelease, reportsIt: hostB},
		"the target restarts before the release": {lost: wire.StepRelease, restarts: hostB, reportsIt: hostB},
		"the source restarts after its release":  {lost: wire.StepRelease, restarts: hostA, reportsIt: hostB},
		"the source restarts before its release": {lost: wire.StepRestored, restarts: hostA, reportsIt: hostA},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			began := r.now
			mend := r.freezeUntil(c.lost)
			if c.restarts == 0 {
				r.run(outage)
			} else {
				r.outage(c.restarts, outage, began, false)
			}
			mend()
			r.run(time.Second)
			if got := r.frozenFor(c.reportsIt); got < outage || got > outage+300*time.Millisecond {
				t.Errorf("it reports %v", got)
			}
		})
	}
}

func TestARecoveredSourceStartsAStoppedTaskOnlyIfTheStoreStillListsIt(t *testing.T) {
	for _, isGivenUp := range []bool{false, true} {
		r := newRig(t)
		r.freezeUntil(wire.StepRestored)
		r.outage(hostA, time.Second, r.now, true)
		guest := r.hosts[hostA].guests[mover.ID]
		if guest.running {
			t.Fatal("it runs before the store has answered")
		}
		if isGivenUp {
			r.inject(store, hostA, wire.Fence(5, 100))
		} else if word := r.word(hostA); word != 0 {
			t.Errorf("its host's word is already %v", word)
		}
		r.run(time.Second)
		if guest.running == isGivenUp || !isGivenUp && r.word(hostA) != wire.Kept {
			t.Errorf("given up: %v; running: %v", isGivenUp, guest.running)
		}
	}
}

func TestAFollowersWordStartsNoStoppedTask(t *testing.T) {
	r := newRig(t)
	r.freezeUntil(wire.StepRestored)
	r.onlyFollowers = true
	r.outage(hostA, time.Second, r.now, true)
	guest := r.hosts[hostA].guests[mover.ID]
	r.inject(store, hostA, &wire.Hello{Incarnation: 5, Verdict: wire.Listed, Supports: version.Latest, Nonce: 2}) // for an earlier process
	r.run(time.Second)
	if guest.running {
		t.Fatal("it runs on the word of a replica that may lag")
	}
	r.onlyFollowers = false
	r.run(time.Second)
	if !guest.running {
		t.Error("it does not run on the leader's word")
	}
}
