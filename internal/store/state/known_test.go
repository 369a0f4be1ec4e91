package state

import (
	"errors"
	"slices"
	"testing"

	"perch.example/perch/internal/wire"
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

func TestADialerThatARestoreFoundIsDeletedAtItsCrash(t *testing.T) {
	lost := &world{Machine: Founded(), t: t}
	lost.must(&RegisterHost{Name: name(0), Rack: "r", Locator: locator(0), Kinds: []string{wire.ProgramKind}}, Committed)
	w := lost.branch(0)
	lost.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Args: wire.ProgramToken, Count: 1, Host: name(0), Owner: wire.DialerOwner}}}, Committed)
	w.rejoin(locator(0), lost.account(0))
	w.must(&Reopen{}, Committed)
	var symptom error
	if w.register(0); w.Counts().LostTasks > 0 {
		symptom = errors.New("it is lost")
	}
	known.Fails(t, "restored-dialer-leaves-a-lost-task", symptom)
}

func TestEveryHostThatLostTasksIsStillFenced(t *testing.T) {
	w := &world{Machine: Founded(), t: t}
	for i := range 2*keptAbandoned + 1 {
		w.noteAbandoned(&Host{Locator: locator(i), Incarnation: 1, count: 1})
	}
	var symptom error
	if !slices.Contains(w.Abandoned(), FencedIncarnation{locator(0), 1}) {
		symptom = errors.New("the roll call has forgotten the first")
	}
	known.Fails(t, "given-up-host-is-never-fenced", symptom)
}
