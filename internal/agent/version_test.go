package agent

import (
	"testing"

	"perch.example/perch/internal/version"
)

func TestASavedStateIsOf05AndYetKeepsTheClusterVersion(t *testing.T) {
	r := newRigAt(t, version.V6)
	j := r.journal(hostA)
	if format := version.Number(j.state[0]); format != version.V5 {
		t.Errorf("the state has format %v, which release 0.5 cannot read", format)
	}
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V6 {
		t.Error("a restart forgot the version")
	}
	j.version.Token-- // as if release 0.5 had rejoined a restored store since
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V5 {
		t.Error("the version outlasted going back")
	}
	j.state[0] = byte(version.V6) // as the first builds of 0.6 wrote it
	if r.restart(hostA, j); r.hosts[hostA].Version() != version.V6 {
		t.Error("a state of format 6 lost its version")
	}
}
