package state

import (
	"errors"
	"testing"

	"perch.example/perch/internal/version"
	"perch.example/perch/tests/known"
)

func TestARestoredStoreAdmitsNoRevokedMachineBeforeAnyReceipt(t *testing.T) {
	lost := newWorld(t, 2)
	w := lost.branch(0)
	lost.must(&Revoke{Name: name(0), Seed: 1}, Committed)
	var symptom error
	if w.Admits(Credential{}, locator(0).AddrPort().Addr()) == nil {
		symptom = errors.New("its certificate works")
	}
	known.Fails(t, "restore-admits-a-revoked-machine-until-a-receipt", symptom)
}

func TestAChangeOverEndsTheSharedCertificateThoughAnAgentIsStopped(t *testing.T) {
	e := changedOverBesideAGateway(t)
	var symptom error
	if e.m.Admits(Credential{}, machineAt(2, 1).AddrPort().Addr()) == nil {
		symptom = errors.New("host.pem still works there")
	}
	known.Fails(t, "stopped-agent-keeps-the-shared-certificate", symptom)
}

func TestARevocationNeedsNoWordOfACertificateFromBeforeTheFinish(t *testing.T) {
	w := &world{Machine: New(0), t: t, layouts: version.V5}
	w.enrol("a", locator(0), Credential{})
	w.must(&Invite{Name: "other"}, Committed)
	taken := Credential{"other", w.Invited("other")}
	w.must(&Admit{Name: "other", Key: "k", Invited: taken.Stamp}, Committed)
	w.amending, w.layouts = true, version.V6
	w.must(&RaiseVersion{To: version.V6}, Committed)
	w.must(&Revoke{Name: "a", Seed: 1}, Committed)
	var symptom error
	if w.Admits(taken, locator(0).AddrPort().Addr()) == nil {
		symptom = errors.New("that certificate works")
	}
	known.Fails(t, "revocation-misses-a-certificate-from-before-the-finish", symptom)
}
