package state

import (
	"bytes"
	"net/netip"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

// An enrolment applies each operation to a machine that has just been through a snapshot.
type enrolment struct {
	*testing.T
	m *Machine
}

func (e enrolment) expect(want Status, op Op) {
	e.Helper()
	cmd, err := NewCommand(Key{}, op)
	if err != nil {
		e.Fatal(err)
	}
	if o := e.m.Apply(0, cmd.AppendTo(NewBatch(0))).([]Outcome)[0]; o.Status != want {
		e.Fatalf("%T%+v: %+v", op, op, o)
	}
	var saved bytes.Buffer
	digest := e.m.Digest()
	if err := e.m.Snapshot()(&saved); err != nil {
		e.Fatal(err)
	}
	install, err := e.m.Restore(&saved)
	if err != nil {
		e.Fatal(err)
	}
	if install(); e.m.Digest() != digest {
		e.Fatalf("a snapshot after %T changed the digest", op)
	}
}

func machineAt(n, port addr.Locator) addr.Locator { return (0x0a000000+n)<<16 | port }

func TestASecondRevocationNeverGetsTheKeyThatIsOnItsWay(t *testing.T) {
	for at := range wire.KeyStep(4) {
		e := enrolment{t, Founded()}
		e.expect(Committed, &Invite{Name: "a"})
		e.expect(Committed, &Invite{Name: "b"})
		e.expect(Refused, &AdvanceKeys{To: 1})
		e.expect(Committed, &Revoke{Name: "a", Seed: 1})
		for step := range at {
			e.expect(Committed, &AdvanceKeys{To: step + 1})
		}
		e.expect(Refused, &Revoke{Name: "b", Seed: 3})
		e.expect(Committed, &Revoke{Name: "b", Seed: 1})
		for k := e.m.Keys(); !k.Settled(); k = e.m.Keys() {
			e.expect(Refused, &AdvanceKeys{To: k.Step + 2})
			e.expect(Committed, &AdvanceKeys{To: k.Step + 1})
		}
		if oldest := e.m.Keys().Step.Oldest(); oldest != at.Newest()+1 {
			t.Errorf("b had generation %d, and the fleet settled on %d", at.Newest(), oldest)
		}
	}
}

func TestTheSharedCertificateEndsWhereNoHostNeedsIt(t *testing.T) {
	e := enrolment{t, Founded()}
	for name, at := range map[string]addr.Locator{
		"stolen": machineAt(1, 1), "its-gateway": machineAt(1, 2), "kept": machineAt(2, 1), "off": machineAt(3, 1), "changed": machineAt(4, 1), "retired": machineAt(5, 1),
	} {
		e.expect(Committed, &RegisterHost{Name: name, Locator: at})
	}
	e.expect(Committed, &SwitchOff{Host: "off"})
	e.expect(Refused, &Admit{Name: "changed", Key: "k", From: machineAt(1, 1)})
	e.expect(Committed, &Admit{Name: "changed", Key: "k", From: machineAt(4, 1)})
	e.expect(Committed, &Revoke{Name: "stolen", Seed: 1})
	e.expect(Committed, &Retire{Selection{Hosts: []string{"retired"}}})
	for n, want := range map[byte]bool{1: false, 2: true, 3: true, 4: false, 5: false, 6: false} {
		if err := e.m.Admits(Credential{}, netip.AddrFrom4([4]byte{10, 0, 0, n})); (err == nil) != want {
			t.Errorf("machine %d: %v", n, err)
		}
	}
	if !e.m.HostNamed("its-gateway").Off {
		t.Error("the machine's other host is still on")
	}
	e.expect(Refused, &RegisterHost{Name: "new", Locator: machineAt(1, 3)}) // as a replica that is behind would pass on
	e.expect(Committed, &Revoke{Name: "changed", Seed: 1})
	e.expect(Refused, &RegisterHost{Name: "new", Locator: machineAt(7, 1), Credential: Credential{"changed", new(Admit).Stamp()}})
}

func TestEachDirectoryOfAMachineChangesOverAndEndsWithIt(t *testing.T) {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "stolen", Locator: machineAt(1, 1)})
	e.expect(Committed, &RegisterHost{Name: "a", Locator: machineAt(2, 1)})
	e.expect(Committed, &RegisterHost{Name: "b", Locator: machineAt(2, 2)})
	e.expect(Committed, &Revoke{Name: "stolen", Seed: 1})
	e.expect(Committed, &Admit{Name: "a", Key: "a's", From: machineAt(2, 1)})
	e.expect(Committed, &Admit{Name: "b", Key: "b's", From: machineAt(2, 1)})
	e.expect(Refused, &RegisterHost{Name: "new", Locator: machineAt(2, 3)})
	e.expect(Committed, &Revoke{Name: "b", Seed: 1})
	for _, name := range []string{"a", "b"} {
		e.expect(Refused, &RegisterHost{Name: "new", Locator: machineAt(3, 1), Credential: Credential{name, changeOverStamp}})
	}
}

func TestARevocationSparesAnotherMachineThatJoinedAtItsAddress(t *testing.T) {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "old", Locator: machineAt(1, 1), Machine: "first"})
	e.expect(Committed, &Invite{Name: "new"})
	e.expect(Committed, &Admit{Name: "new", Key: "k", Invited: e.m.Invited("new"), From: machineAt(1, 9), Machine: "second"})
	e.expect(Committed, &Revoke{Name: "old", Seed: 1})
	e.expect(Committed, &RegisterHost{Name: "new", Locator: machineAt(1, 1), Credential: Credential{"new", e.m.Invited("new")}})
}

func TestARecalledRevocationSparesTheSuccessorThatItSparedBefore(t *testing.T) {
	lost := newWorld(t, 0)
	lost.must(&RegisterHost{Name: "old", Locator: locator(0), Machine: "first"}, Committed)
	lost.must(&SwitchOff{Host: "old"}, Committed)
	lost.must(&RegisterHost{Name: "new", Locator: locator(0), Machine: "second"}, Committed)
	w := lost.branch(0)
	lost.must(&Revoke{Name: "old", Seed: 1}, Committed)
	w.must(&RecallKeys{Step: 3, Seed: 1, Recent: lost.Keys().Recent}, Committed)
	if err := w.Admits(Credential{}, locator(0).AddrPort().Addr()); err != nil {
		t.Error(err)
	}
}
