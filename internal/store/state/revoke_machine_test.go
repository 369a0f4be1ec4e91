package state

import (
	"errors"
	"strings"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/tests/known"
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

func (w *world) silence(name string) {
	h := w.HostNamed(name)
	w.as(Key{}, &Progress{Host: h.ID, Incarnation: h.Incarnation, Unreachable: true})
}

// Whichever of a machine's two hosts is named, and whatever each is doing, both certificates end. The operator may first
// be sent to the other host, but never back.
func TestARevocationEndsBothCertificatesOfAMachineInEveryState(t *testing.T) {
	states := map[string]func(*world, string){
		"running": func(*world, string) {},
		"silent":  (*world).silence,
		"off":     func(w *world, name string) { w.must(&SwitchOff{Host: name}, Committed) },
	}
	for _, identity := range []string{"firmware", "disk" + WithoutRoot} {
		for firstIs, first := range states {
			for secondIs, second := range states {
				for _, order := range [][2]string{{"first", "second"}, {"second", "first"}} {
					t.Run(strings.Join([]string{identity, firstIs, secondIs, order[0]}, ","), func(t *testing.T) {
						w := newFleet(t)
						a, b := w.join("first", 0), w.join("second", 0)
						w.must(&RegisterHost{Name: "first", Locator: machineAt(1, 1), Machine: "firmware", Credential: a}, Committed)
						w.must(&RegisterHost{Name: "second", Locator: machineAt(1, 2), Machine: identity, Credential: b}, Committed)
						first(w, "first")
						second(w, "second")
						op := &Revoke{Name: order[0], Seed: 1}
						if _, doubted := w.DoubtsMachine(op); doubted {
							op.Name = order[1]
						}
						if refusal, doubted := w.DoubtsMachine(op); doubted {
							t.Fatalf("both are refused: %s", refusal.Detail)
						}
						w.must(op, Committed)
						w.expectAdmitted(false, a, b)
					})
				}
			}
		}
	}
}

func TestARevocationSparesADormantHostThatIsKnownToBeAnotherMachines(t *testing.T) {
	for sign, show := range map[string]func(w *world, dormant Credential){
		"it is retired":                       func(w *world, _ Credential) { w.must(&Retire{Selection{Hosts: []string{"dormant"}}}, Committed) },
		"its certificate is in use elsewhere": func(w *world, c Credential) { w.enrol("far", machineAt(2, 1), c) },
		"the machine has another identity": func(w *world, _ Credential) {
			w.must(&RegisterHost{Name: "gateway", Locator: machineAt(1, 3), Machine: "other" + WithoutRoot, Credential: w.join("gateway", 0)}, Committed)
		},
	} {
		t.Run(sign, func(t *testing.T) {
			w := newFleet(t)
			dormant := w.join("dormant", 0)
			w.must(&RegisterHost{Name: "dormant", Locator: machineAt(1, 2), Machine: "disk" + WithoutRoot, Credential: dormant}, Committed)
			w.must(&SwitchOff{Host: "dormant"}, Committed)
			w.must(&RegisterHost{Name: "root", Locator: machineAt(1, 1), Machine: "firmware", Credential: w.join("root", 0)}, Committed)
			show(w, dormant)
			w.must(&Revoke{Name: "root", Seed: 1}, Committed)
			w.expectAdmitted(true, dormant)
		})
	}
}

func TestRevokingARetiredHostEndsItsGatewaysCertificate(t *testing.T) {
	w := newFleet(t)
	w.must(&RegisterHost{Name: "root", Locator: machineAt(1, 1), Machine: "firmware", Credential: w.join("root", 0)}, Committed)
	gateway := w.join("gateway", 0)
	w.must(&RegisterHost{Name: "gateway", Locator: machineAt(1, 2), Machine: "disk" + WithoutRoot, Credential: gateway}, Committed)
	w.must(&Retire{Selection{Hosts: []string{"root"}}}, Committed)
	w.must(&Revoke{Name: "root", Seed: 1}, Committed)
	var symptom error
	if w.Admits(gateway, machineAt(1, 2).AddrPort().Addr()) == nil {
		symptom = errors.New("the gateway's certificate works")
	}
	known.Fails(t, "revoking-a-retired-host-misses-its-gateway", symptom)
}

func TestABackupFromBeforeAMachineJoinedLearnsWhereTheSharedCertificateEnded(t *testing.T) {
	lost := newWorld(t, 2)
	lost.enter(edition6)
	w := lost.branch(0)
	lost.amending, w.amending = true, true
	own := lost.join("other", locator(0))
	lost.must(&RegisterHost{Name: name(0), Locator: locator(0), Previous: lost.host(0).Incarnation, Credential: own}, Committed)
	lost.must(&Revoke{Name: name(0), Seed: 1}, Committed)
	w.must(&RecallKeys{Step: 3, Seed: 1, Recent: lost.Keys().Recent}, Committed)
	for i, want := range []bool{false, true} {
		if err := w.Admits(Credential{}, locator(i).AddrPort().Addr()); (err == nil) != want {
			t.Errorf("at host %d the shared certificate gets %v", i, err)
		}
	}
	if w.Reserved(name(0)) || w.host(0).Off {
		t.Error("the backup's host at that address is revoked, though it may be another machine")
	}
}
