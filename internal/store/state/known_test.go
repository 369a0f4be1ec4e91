package state

import (
	"errors"
	"testing"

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
