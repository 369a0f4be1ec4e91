package state

import (
	"errors"
	"testing"

	"perch.example/perch/tests/known"
)

func TestAChangeOverOfTwoHostsInOneDirectoryEndsTheSharedCertificate(t *testing.T) {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "stolen", Locator: machineAt(1, 1)})
	e.expect(Committed, &RegisterHost{Name: "a", Locator: machineAt(2, 1)})
	e.expect(Committed, &RegisterHost{Name: "a-gateway", Locator: machineAt(2, 2)})
	e.expect(Committed, &Revoke{Name: "stolen", Seed: 1})
	e.expect(Committed, &Admit{Name: "a", Key: "k", From: machineAt(2, 1)})
	var symptom error
	if e.m.Admits(Credential{}, machineAt(2, 1).AddrPort().Addr()) == nil {
		symptom = errors.New("host.pem still works there")
	}
	known.Fails(t, "shared-certificate-outlives-a-change-over-of-two-hosts", symptom)
}
