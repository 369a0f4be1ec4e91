package state

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/version"
)

func shownBy(h *Host, c Credential) Op { return &ShowCertificate{h.Locator, h.Incarnation, c} }

func TestAChangeOverBeforeTheFinishCutsNoSecondDirectoryOff(t *testing.T) {
	w := &world{Machine: New(0), t: t, layouts: version.V5}
	for i, name := range []string{"a", "apart", "scrap"} {
		w.enrol(name, locator(i/2)+addr.Locator(i), Credential{})
	}
	w.must(&Admit{Name: "a", Key: "k", From: locator(0)}, Committed)
	w.amending, w.layouts = true, version.V6
	w.must(shownBy(w.HostNamed("apart"), Credential{}), Committed)
	w.must(&Revoke{Name: "scrap", Seed: 1}, Committed)
	if err := w.Admits(Credential{}, locator(0).AddrPort().Addr()); err != nil {
		t.Error(err)
	}
}

func TestAnAgentThatMissedAChangeOverEndsTheSharedCertificateAsItStarts(t *testing.T) {
	w := &world{Machine: Founded(), t: t, amending: true}
	for i, name := range []string{"a", "stopped", "scrap"} {
		w.enrol(name, locator(i/2)+addr.Locator(i), Credential{})
	}
	w.must(&Revoke{Name: "scrap", Seed: 1}, Committed)
	w.must(&Admit{Name: "a", Key: "k", From: locator(0)}, Committed)
	w.must(shownBy(w.HostNamed("stopped"), Credential{"a", changeOverStamp}), Committed)
	if w.Admits(Credential{}, locator(0).AddrPort().Addr()) == nil {
		t.Error("host.pem still works there")
	}
	w.must(shownBy(w.HostNamed("stopped"), Credential{}), Refused)
}

func TestABackupFromBeforeATokenLearnsOfThatMachinesRevocation(t *testing.T) {
	lost := newWorld(t, 2)
	w := lost.branch(0)
	lost.amending, w.amending = true, true
	lost.must(&Invite{Name: "other"}, Committed)
	taken := Credential{"other", lost.Invited("other")}
	lost.must(&Admit{Name: "other", Key: "k", Invited: taken.Stamp, From: locator(0)}, Committed)
	lost.must(shownBy(lost.host(0), taken), Committed)
	lost.must(&Revoke{Name: name(0), Seed: 1}, Committed)
	w.must(&RecallKeys{Step: 3, Seed: 1, Recent: lost.Keys().Recent}, Committed)
	for _, c := range []Credential{{}, taken} {
		if w.Admits(c, locator(0).AddrPort().Addr()) == nil {
			t.Errorf("%+v still works there", c)
		}
	}
}
