package state

import (
	"errors"
	"slices"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/version"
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

func TestAHostThatMissedAnUnpeeringRevivesNoPeering(t *testing.T) {
	lost := newWorld(t, 1)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	w, stale := lost.branch(0), lost.account(0)
	stale.Peerings, w.amending = lost.Peerings(), true
	lost.must(&SetPeering{A: "a", B: "b"}, Committed)
	w.rejoin(locator(0), stale)
	var symptom error
	if w.must(&Reopen{}, Committed); len(w.Peerings().Pairs) > 0 {
		symptom = errors.New("the tenants are peered again")
	}
	known.Fails(t, "stale-host-revives-an-ended-peering", symptom)
}

func TestAChangeOverEndsTheSharedCertificateThoughAnAgentIsStopped(t *testing.T) {
	e := changedOverBesideAGateway(t)
	var symptom error
	if e.m.Admits(Credential{}, machineAt(2, 1).AddrPort().Addr()) == nil {
		symptom = errors.New("host.pem still works there")
	}
	known.Fails(t, "stopped-agent-keeps-the-shared-certificate", symptom)
}

func TestTheEndOfAnUnknownTasksCheckpointIsAnEvent(t *testing.T) {
	backup := newWorld(t, 2)
	id := backup.createOn(0, 1)
	w, keeper := backup.branch(0), backup.account(0)
	keeper.Copies = []census.Copy{{ID: id, Epoch: 1, Kind: kind, Stage: census.Lost, Move: 9, Checkpoint: true}}
	w.rejoin(locator(0), keeper)
	w.must(&Reopen{LeaveSilent: true}, Committed)
	before := w.Revision()
	w.amending = true
	w.must(&Failed{Host: w.host(0).ID, Incarnation: w.host(0).Incarnation, Task: id, Epoch: 1}, Committed)
	var symptom error
	if w.Revision() == before {
		symptom = errors.New("there is none")
	}
	known.Fails(t, "unknown-tasks-checkpoint-ends-unseen", symptom)
}

func TestARevocationBeforeAnyReceiptHidesNoEarlierOne(t *testing.T) {
	lost := newWorld(t, 2)
	w := lost.branch(0)
	lost.must(&Revoke{Name: name(0), Seed: 1}, Committed)
	w.must(&Revoke{Name: name(1), Seed: 1, Force: true}, Committed)
	for _, history := range []*world{lost, w} {
		history.must(&AdvanceKeys{To: 1}, Committed)
	}
	w.do(&RecallKeys{Step: 1, Seed: 1, Recent: lost.Keys().Recent})
	var symptom error
	if !w.shutOut(name(0)) {
		symptom = errors.New("the receipt is ignored")
	}
	known.Fails(t, "restore-admits-a-revoked-machine-until-a-receipt", symptom)
}

func TestAChangeOverBeforeTheFinishCutsNoSecondDirectoryOff(t *testing.T) {
	w := &world{Machine: New(0), t: t, layouts: version.V5}
	for i, name := range []string{"a", "apart", "scrap"} {
		w.enrol(name, locator(i/2)+addr.Locator(i), Credential{})
	}
	w.must(&Admit{Name: "a", Key: "k", From: locator(0)}, Committed)
	w.amending = true
	w.must(&Revoke{Name: "scrap", Seed: 1}, Committed)
	known.Fails(t, "revocation-misses-a-certificate-from-before-the-finish", w.Admits(Credential{}, locator(0).AddrPort().Addr()))
}
