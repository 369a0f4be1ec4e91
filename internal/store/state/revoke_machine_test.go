package state

import (
	"testing"

	"perch.example/perch/addr"
)

func newFleet(t *testing.T) *world { return &world{Machine: Founded(), t: t, amending: true} }

// join uses a token, in a directory on which the host at from runs, unless that is zero.
func (w *world) join(name string, from addr.Locator) Credential {
	w.must(&Invite{Name: name}, Committed)
	w.must(&Admit{Name: name, Key: name, Invited: w.Invited(name), From: from}, Committed)
	return Credential{name, w.Invited(name)}
}

func (w *world) enrol(name string, at addr.Locator, c Credential) {
	w.must(&RegisterHost{Name: name, Locator: at, Kinds: []string{kind}, Credential: c}, Committed)
}

func (w *world) expectAdmitted(want bool, all ...Credential) {
	w.t.Helper()
	for _, c := range all {
		if err := w.Admits(c, machineAt(1, 1).AddrPort().Addr()); (err == nil) != want {
			w.t.Fatalf("%+v gets %v", c, err)
		}
	}
}

func TestATokensNameLeadsToTheHostWhoseCertificateItReplaced(t *testing.T) {
	w := newFleet(t)
	w.enrol(name(0), machineAt(1, 1), Credential{})
	w.createOn(0, 1)
	own := w.join("u7", machineAt(1, 1))
	w.must(&Revoke{Name: "u7", Seed: 1}, Refused)
	if o := w.must(&Revoke{Name: "u7", Seed: 1, Force: true}, Committed); o.Count != 1 {
		t.Errorf("it lost %d tasks", o.Count)
	}
	w.expectAdmitted(false, own, Credential{})
}

func TestARevocationEndsEveryCertificateOfItsMachineAndNoOther(t *testing.T) {
	for _, by := range []string{"first", "second", "host", "again"} {
		w := newFleet(t)
		first, second, other := w.join("first", 0), w.join("second", 0), w.join("other", 0)
		w.enrol("host", machineAt(1, 1), first)
		w.enrol("second", machineAt(1, 2), second)
		w.enrol("other", machineAt(2, 1), other)
		again := w.join("again", machineAt(1, 1))
		w.must(&Revoke{Name: by, Seed: 1}, Committed)
		w.expectAdmitted(false, first, second, again)
		w.expectAdmitted(true, other)
	}
}

func TestARevocationSparesASuccessorThatRunsAtItsAddress(t *testing.T) {
	w := newFleet(t)
	var last Credential
	for i, name := range []string{"old", "new"} {
		last = w.join(name, 0)
		w.must(&RegisterHost{Name: name, Locator: machineAt(1, 1) + addr.Locator(i), Machine: name, Credential: last}, Committed)
	}
	w.must(&Revoke{Name: "old", Seed: 1}, Committed)
	w.expectAdmitted(true, last)
}

func TestAReusedNameLeadsToTheMachineThatJoinedUnderIt(t *testing.T) {
	w := newFleet(t)
	old := w.join("old", 0)
	w.enrol("reused", machineAt(1, 1), old)
	newcomer := w.join("reused", 0)
	w.must(&Revoke{Name: "reused", Seed: 1, Force: true}, Refused)
	w.must(&Retire{Selection{Hosts: []string{"reused"}}}, Committed)
	for range 2 {
		w.must(&Revoke{Name: "reused", Seed: 1}, Committed)
	}
	w.expectAdmitted(false, newcomer)
	w.expectAdmitted(true, old)
}

func TestOnlyADirectoryThatHasNotChangedOverKeepsTheSharedCertificate(t *testing.T) {
	for _, apart := range []bool{true, false} {
		w := newFleet(t)
		w.enrol("a", machineAt(1, 1), Credential{})
		w.enrol("b", machineAt(1, 2), Credential{})
		w.enrol("scrap", machineAt(2, 1), Credential{})
		if w.must(&Admit{Name: "a", Key: "k", From: machineAt(1, 1)}, Committed); !apart {
			w.must(&EndShared{At: machineAt(1, 1), Changed: []addr.Locator{machineAt(1, 1), machineAt(1, 2)}}, Committed)
		}
		w.must(&Revoke{Name: "scrap", Seed: 1}, Committed)
		w.expectAdmitted(apart, Credential{})
	}
}

func TestARevocationTakesNoAgentWithoutRootForAnotherMachine(t *testing.T) {
	for _, off := range []bool{false, true} {
		w := newFleet(t)
		var gateway Credential
		if !off {
			gateway = w.join("gateway", 0)
		}
		w.must(&RegisterHost{Name: "root", Locator: machineAt(1, 1), Machine: "firmware"}, Committed)
		w.must(&RegisterHost{Name: "gateway", Locator: machineAt(1, 2), Machine: "disk" + WithoutRoot, Credential: gateway}, Committed)
		if off {
			w.must(&SwitchOff{Host: "root"}, Committed)
			w.must(&Revoke{Name: "root", Seed: 1}, Refused)
		} else {
			w.must(&Revoke{Name: "root", Seed: 1}, Committed)
			w.expectAdmitted(false, gateway)
		}
	}
}

func TestARevocationAsksAboutAnAgentBesideASilentHost(t *testing.T) {
	w := newFleet(t)
	w.must(&RegisterHost{Name: "root", Locator: machineAt(1, 1), Machine: "firmware"}, Committed)
	w.must(&RegisterHost{Name: "gateway", Locator: machineAt(1, 2), Machine: "disk" + WithoutRoot, Credential: w.join("gateway", 0)}, Committed)
	expect := func(name string, want bool) {
		t.Helper()
		if _, doubted := w.DoubtsMachine(&Revoke{Name: name}); doubted != want {
			t.Errorf("revoking %s: refused is %v", name, doubted)
		}
	}
	expect("root", false)
	h := w.HostNamed("root")
	w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Unreachable: true})
	expect("root", true)
	expect("gateway", false)
	w.must(&RegisterHost{Name: "successor", Locator: machineAt(1, 3), Machine: "other", Credential: w.join("successor", 0)}, Committed)
	expect("root", false)
	for _, name := range []string{"successor", "root"} {
		w.must(&SwitchOff{Host: name}, Committed)
		expect("root", true)
	}
	w.must(&Retire{Selection{Hosts: []string{"root"}}}, Committed)
	expect("root", false)
	if w.must(&Revoke{Name: "root", Seed: 1}, Committed); w.HostNamed("gateway").Off {
		t.Error("a retired host takes its successor with it")
	}
}
