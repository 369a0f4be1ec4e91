package state

import (
	"net/netip"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

// branchWith restores a copy of the state, with what a canvass has found.
func (w *world) branchWith(op Branch) *world {
	restored := &world{Machine: restore(w.t, snapshot(w.t, w.Machine)), t: w.t, requests: w.requests}
	restored.Rewind()
	op.Timeline = firstTimeline + 60e6
	restored.must(&op, Committed)
	restored.Machine = restore(w.t, snapshot(w.t, restored.Machine))
	return restored
}

func TestAVouchEndsNoTaskThatAnEarlierRestoreLeftUnknown(t *testing.T) {
	lost := newWorld(t, 1)
	w := lost.branch(0)
	lost.register(1)
	id := lost.createOn(1, 5)
	w.rejoin(locator(0), lost.account(0))
	w.must(&Reopen{}, Committed)
	rewind := w.Mark()
	w.must(&Delete{Tasks: []Ref{{ID: id + 1}}}, Committed)
	w.must(&Restart{Task: Ref{ID: id + 3}, Kind: kind}, Committed)
	rewind()
	w.must(&Branch{Timeline: firstTimeline + 60e6}, Committed)
	w.rejoin(locator(1), lost.account(1))
	w.expectOn(locator(1), id, id+1, id+2, id+3, id+4)
}

func TestARestartOutranksAnEarlierTimelinesDeletion(t *testing.T) {
	first := newWorld(t, 1)
	id := first.createOn(0, 2)
	second := first.branch(0)
	account := first.account(0)
	first.must(&Delete{Tasks: []Ref{{ID: id}, {ID: id + 1}}}, Committed)
	account.Copies = account.Copies[1:] // the other has yet to be stopped
	second.rejoin(locator(0), account)
	second.must(&Reopen{}, Committed)
	second.must(&Restart{Task: Ref{ID: id}}, Committed)
	third := first.branch(1)
	third.rejoin(locator(0), second.account(0))
	third.expectOn(locator(0), id)
	third.expectOn(0, id+1)
}

func TestAnAddressThatWentToAnotherHostStaysAwaited(t *testing.T) {
	backup := newWorld(t, 1)
	moved := backup.account(0)
	moved.Revision, moved.Incarnation = 99, 99
	for _, end := range []func(*world){
		func(w *world) { w.rejoin(locator(1), moved) },
		func(w *world) { w.must(&SwitchOff{Host: name(0)}, Committed) },
	} {
		w := backup.branchWith(Branch{Reused: []addr.Locator{locator(0)}})
		end(w)
		w.must(&Reopen{}, Refused)
		w.must(&SwitchOff{Host: locator(0).String()}, Committed)
		w.must(&Reopen{}, Committed)
	}
}

func TestWithNoListOfHostsAnUnclaimedTaskIsLostOnlyOnAnOperatorsWord(t *testing.T) {
	backup := newWorld(t, 1)
	empty := backup.account(0)
	backup.createOn(0, 1)
	w := backup.branchWith(Branch{Unlisted: true})
	w.rejoin(locator(0), empty)
	for lost, op := range []*Reopen{{}, {LoseUnclaimed: true}} {
		if o, n := w.must(op, Committed), w.Counts(); int(o.Count) != lost || n.LostTasks != lost || n.UnknownTasks != 1-lost {
			t.Errorf("%+v counts %d, and leaves %+v", op, o.Count, n)
		}
	}
}

func TestAStrangerDisplacesNothingUntilTheFleetsHostIsOff(t *testing.T) {
	backup := newWorld(t, 1)
	id := backup.createOn(0, 1)
	for _, stranger := range []*census.Host{
		{Name: "spare", Copies: []census.Copy{{ID: id, Epoch: 9, Kind: kind, Stage: census.Running}}},
		{Name: name(0)},
	} {
		stranger.Incarnation, stranger.Revision = uint64(firstTimeline), firstTimeline
		w := backup.branchWith(Branch{Reach: firstTimeline - 1})
		w.rejoin(locator(1), stranger)
		w.rejoin(locator(0), backup.account(0))
		w.rejoin(locator(1), stranger)
		w.expectOn(locator(0), id)
		if w.must(&SwitchOff{Host: name(0)}, Committed); w.rejoin(locator(1), stranger).Status != Committed {
			t.Errorf("%s still cannot rejoin", stranger.Name)
		}
	}
}

func TestARevocationTakesTheOtherHostsOfAMachineThatIsOff(t *testing.T) {
	for machine, want := range map[string]struct {
		Status
		off bool
	}{"same": {Committed, true}, "other": {Committed, false}, "": {Refused, false}} {
		e := enrolment{t, Founded()}
		e.expect(Committed, &RegisterHost{Name: "stolen", Locator: machineAt(1, 1), Machine: "same"})
		e.expect(Committed, &RegisterHost{Name: "beside", Locator: machineAt(1, 2), Machine: machine})
		e.expect(Committed, &SwitchOff{Host: "stolen"})
		if e.expect(want.Status, &Revoke{Name: "stolen", Seed: 1}); e.m.HostNamed("beside").Off != want.off {
			t.Errorf("the host of the machine %q is off: %v", machine, !want.off)
		}
	}
}

func TestARestoredStoreRevokesNoMachineByGuess(t *testing.T) {
	backup := newWorld(t, 1)
	backup.must(&SwitchOff{Host: name(0)}, Committed)
	w := backup.branchWith(Branch{Hosts: []addr.Locator{locator(0)}})
	w.must(&Revoke{Name: name(0), Seed: 1}, Refused)
	w.must(&Revoke{Name: locator(0).String(), Seed: 1, Force: true}, Refused)
	w.must(&Revoke{Name: "forgotten", Seed: 1, Force: true}, Refused) // it may be mistyped
	w.must(&Invite{Name: "forgotten"}, Committed)
	w.must(&Revoke{Name: "forgotten", Seed: 1}, Refused)
	w.must(&Revoke{Name: "forgotten", Seed: 1, Force: true}, Committed) // by a clock that was set back
	if w.Admits(Credential{"forgotten", uint64(firstTimeline)}, netip.Addr{}) == nil {
		t.Error("the machine is admitted")
	}
}

func TestAChangeOverEndsTheSharedCertificateThere(t *testing.T) {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "stolen", Locator: machineAt(1, 1)})
	e.expect(Committed, &RegisterHost{Name: "kept", Locator: machineAt(2, 1)})
	e.expect(Committed, &Revoke{Name: "stolen", Seed: 1})
	for range 2 {
		e.expect(Committed, &Admit{Name: "kept", Key: "k", From: machineAt(2, 1)})
	}
	e.expect(Refused, &Admit{Name: "kept", Key: "thief's", From: machineAt(2, 1)})
	e.expect(Refused, &RegisterHost{Name: "new", Locator: machineAt(2, 2)})
}

func TestOnlyTheLastMachineToJoinRegistersItsName(t *testing.T) {
	e := enrolment{t, Founded()}
	join := func(key string) Credential {
		e.expect(Committed, &Invite{Name: "a"})
		e.expect(Committed, &Admit{Name: "a", Key: key, Invited: e.m.Invited("a")})
		return Credential{"a", e.m.Invited("a")}
	}
	old, last := join("old"), join("last")
	for range 2 { // a token that is not used changes nothing
		e.expect(Refused, &RegisterHost{Name: "a", Locator: machineAt(1, 1), Credential: old})
		e.expect(Refused, &RegisterHost{Name: "a", Locator: machineAt(1, 1)})
		e.expect(Committed, &Invite{Name: "a"})
	}
	e.expect(Committed, &RegisterHost{Name: "a", Locator: machineAt(2, 1), Credential: last})
	if in := (&RegisterHost{Name: "a", Locator: machineAt(1, 1), Previous: e.m.HostNamed("a").Incarnation, Credential: old}).InTheWay(e.m); in != nil {
		t.Error("a registration that will be refused would switch a silent host off")
	}
}

func TestARepeatedRevocationGetsItsFirstAnswer(t *testing.T) {
	w := newWorld(t, 1)
	w.createOn(0, 5)
	for now := range Stamp(2) {
		if o := w.as(KeyOf("revoke"), &Revoke{Name: name(0), Force: true, Seed: 1, Now: now, Repeatable: true}); o.Count != 5 {
			t.Errorf("attempt %d gives %+v", now, o)
		}
	}
}

func TestAnOutcomeKeepsItsTasksTenant(t *testing.T) {
	w := newWorld(t, 2)
	id := w.must(&Create{Groups: []Group{{Kind: kind, Count: 1, Host: name(0), Tenant: "red"}}}, Committed).Task.ID
	w.must(&SwitchOff{Host: name(0)}, Committed)
	w.must(&Restart{Task: Ref{ID: id}}, Committed)
	if o, _ := restore(t, snapshot(t, w.Machine)).Outcome(w.lastKey()); o.Tenant != "red" {
		t.Errorf("it remembers %+v", o)
	}
}

func TestABackupsWordForATaskIsUnconfirmedUntilItsHostRejoins(t *testing.T) {
	backup := newWorld(t, 1)
	id := backup.createOn(0, 1)
	w := backup.branch(0)
	before := w.Unconfirmed(w.task(id))
	if w.rejoin(locator(0), backup.account(0)); !before || w.Unconfirmed(w.task(id)) {
		t.Errorf("it was unconfirmed: %v, and is: %v", before, w.Unconfirmed(w.task(id)))
	}
}

func TestNoRackIsEmptyWhileANamelessHostIsAwaited(t *testing.T) {
	backup := newWorld(t, 1)
	w := backup.branchWith(Branch{Hosts: []addr.Locator{locator(1)}})
	w.rejoin(locator(0), backup.account(0))
	rack := Selection{Rack: w.host(0).Rack}
	w.must(&SwitchOff{More: rack, IfEmpty: true}, Refused)
	w.must(&Retire{rack}, Refused)
}

func TestARevocationEndsACertificateThatARunningHostTookByToken(t *testing.T) {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "a.example.com", Locator: machineAt(1, 1)})
	e.expect(Committed, &Invite{Name: "a"})
	e.expect(Committed, &Admit{Name: "a", Key: "k", Invited: e.m.Invited("a"), From: machineAt(1, 9)})
	e.expect(Committed, &Revoke{Name: "a.example.com", Seed: 1})
	e.expect(Refused, &RegisterHost{Name: "b", Locator: machineAt(2, 1), Credential: Credential{"a", e.m.Invited("a")}})
}

func TestARecalledRevocationLeavesTheSharedCertificateOnlyToOtherMachines(t *testing.T) {
	backup := newWorld(t, 1)
	backup.must(&RegisterHost{Name: "beside", Locator: locator(0) + 1}, Committed)
	w := backup.branchWith(Branch{Hosts: []addr.Locator{locator(1)}})
	w.must(&RecallKeys{Step: 3, Seed: 1, Recent: []Revocation{{Name: name(0), Stamp: 9}}}, Committed)
	w.register(1)
	for i, want := range []bool{false, true} {
		if err := w.Admits(Credential{}, locator(i).AddrPort().Addr()); (err == nil) != want {
			t.Errorf("machine %d: %v", i, err)
		}
	}
}

func TestATaskKeepsItsStepWhileItIsOnTheDrainsHosts(t *testing.T) {
	w := newWorld(t, 3)
	id := w.createOn(0, 1)
	move := w.begin(id, 1)
	w.must(&StartDrain{Selection: Selection{Hosts: []string{name(0), name(1)}}, Plan: Plan{Steps: []Step{{Task: id, To: name(2)}}}}, Open)
	drain := w.lastKey()
	if w.say(1, move, wire.Running); w.Drain(drain).Task(id).To != name(2) {
		t.Errorf("its step is %+v", w.Drain(drain).Task(id))
	}
}

func TestAListenerComesBackUnderACordon(t *testing.T) {
	w := newWorld(t, 0)
	register := &RegisterHost{Name: name(0), Locator: locator(0), Kinds: []string{wire.ProgramKind}}
	register.Previous = w.must(register, Committed).Incarnation
	id := w.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Args: wire.ProgramToken, Count: 1, Host: name(0)}}}, Committed).Task.ID
	w.must(&Cordon{Selection: Selection{Hosts: []string{name(0)}}}, Committed)
	w.must(register, Committed)
	w.must(&Restart{Task: Ref{ID: id}, Host: name(0), Args: wire.ProgramToken}, Committed)
}

func TestARevocationOutdoesWhatTheLostHistoryGaveTheMachine(t *testing.T) {
	w := newWorld(t, 0).branch(0)
	for _, name := range []string{"a", "b"} {
		w.must(&Invite{Name: name}, Committed)
		w.must(&Revoke{Name: name, Seed: 1, Force: true}, Committed)
		if err := w.Admits(Credential{name, uint64(firstTimeline) + 3600e6}, netip.Addr{}); err == nil || w.Keys().Wanted != 2 {
			t.Errorf("a certificate by a fast clock gets %v, and generation %d is wanted", err, w.Keys().Wanted)
		}
	}
	w.must(&Invite{Name: "a"}, Committed)
	if err := w.Admits(Credential{"a", w.Invited("a")}, netip.Addr{}); err != nil {
		t.Error(err)
	}
}

func TestAStrangerTakesNoTaskFromASilentHost(t *testing.T) {
	backup := newWorld(t, 1)
	id := backup.createOn(0, 1)
	own := id + 100
	stranger := &census.Host{Name: "spare", Incarnation: uint64(firstTimeline), Copies: []census.Copy{
		{ID: id, Epoch: 9, Kind: kind, Stage: census.Running}, {ID: own, Epoch: 1, Kind: kind, Stage: census.Running},
	}}
	stranger.Revision = firstTimeline
	for _, returns := range []bool{true, false} {
		w := backup.branchWith(Branch{Reach: firstTimeline - 1})
		w.amending = true
		w.edit(w.host(0), func() { w.host(0).Unreachable = true })
		w.rejoin(locator(1), stranger)
		w.rejoin(locator(1), stranger)
		w.expectOn(locator(0), id)
		w.expectOn(locator(1), own)
		winner := locator(0)
		if returns {
			w.rejoin(locator(0), backup.account(0))
		} else {
			w.must(&SwitchOff{Host: name(0)}, Committed)
			winner = locator(1)
		}
		w.rejoin(locator(1), stranger)
		w.expectOn(winner, id)
	}
}

func TestARestoreRevivesNoEndedPeering(t *testing.T) {
	lost := newWorld(t, 1)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	w := lost.branch(0)
	lost.must(&SetPeering{A: "a", B: "b"}, Committed)
	w.register(0) // it has rebooted, and remembers nothing
	w.amending = true
	if o := w.must(&Reopen{}, Committed); len(w.Peerings().Pairs) > 0 || o.Detail == "" {
		t.Errorf("the peerings are %v, and the operator is told %q", w.Peerings(), o.Detail)
	}
}

func TestARestoredStoreTakesNoNewTenantWhileAHostIsAwaited(t *testing.T) {
	creation := func(tenant addr.Tenant) Op { return &Create{Groups: []Group{{Kind: kind, Count: 1, Tenant: tenant}}} }
	backup := newWorld(t, 1)
	backup.must(creation("old"), Committed)
	w := backup.branch(0)
	for op, want := range map[Op]bool{
		creation(""): false, creation("old"): false, &SetPeering{B: "new"}: false, &Restart{}: false,
		creation("new"): true, &SetPeering{B: "new", Peered: true}: true, &RestartMany{Tasks: []Restart{{Tenant: "new"}}}: true,
	} {
		if _, doubted := w.DoubtsTenant(op); doubted != want {
			t.Errorf("%+v is refused: %v", op, doubted)
		}
	}
	w.rejoin(locator(0), backup.account(0))
	if refusal, doubted := w.DoubtsTenant(creation("new")); doubted {
		t.Error(refusal.Detail)
	}
}

func TestAnIDThatWasDatedJustAfterARestoreIsNeverCarriedOut(t *testing.T) {
	w := newWorld(t, 1).branch(0)
	w.noteTime(w.Timeline()-1, 1e9)
	restored := w.TimeOf(w.Timeline())
	cmd, _ := NewCommand(KeyOf("own"), &Delete{Tasks: []Ref{{ID: 1}}})
	w.clock += 9 * time.Minute
	early := cmd.Dated(w.Date()).Undated()
	w.clock += 2 * time.Minute
	now := restored.Add(11 * time.Minute)
	if fresh := cmd.Dated(w.Date()).Undated(); !w.MayRepeat(early, now) || w.MayRepeat(fresh, now) {
		t.Errorf("held back: the repeat %v, and a new request %v", w.MayRepeat(early, now), w.MayRepeat(fresh, now))
	}
}

func changedOverBesideAGateway(t *testing.T) enrolment {
	e := enrolment{t, Founded()}
	e.expect(Committed, &RegisterHost{Name: "stolen", Locator: machineAt(1, 1)})
	e.expect(Committed, &RegisterHost{Name: "a", Locator: machineAt(2, 1)})
	e.expect(Committed, &RegisterHost{Name: "a-gateway", Locator: machineAt(2, 2)})
	e.expect(Committed, &Revoke{Name: "stolen", Seed: 1})
	e.expect(Committed, &Admit{Name: "a", Key: "k", From: machineAt(2, 1)})
	return e
}

func TestAChangeOverOfTwoHostsInOneDirectoryEndsTheSharedCertificate(t *testing.T) {
	e := changedOverBesideAGateway(t)
	for _, changed := range [][]addr.Locator{{machineAt(2, 1), machineAt(2, 3)}, {machineAt(2, 1), machineAt(2, 2)}} {
		if err := e.m.Admits(Credential{}, machineAt(2, 1).AddrPort().Addr()); err != nil {
			t.Fatalf("a host that may have a directory of its own is shut out: %v", err)
		}
		e.expect(Committed, &EndShared{At: machineAt(2, 1), Changed: changed})
	}
	if e.m.Admits(Credential{}, machineAt(2, 1).AddrPort().Addr()) == nil {
		t.Error("host.pem still works there")
	}
}

// restoredWithAPeering returns a closed store whose first host has rebooted, and a function that has its second rejoin.
func restoredWithAPeering(t *testing.T) (w *world, rejoin func()) {
	lost := newWorld(t, 2)
	lost.must(&SetPeering{A: "a", B: "b", Peered: true}, Committed)
	account := lost.account(1)
	account.Peerings = lost.Peerings()
	w = lost.branch(0)
	w.register(0)
	w.amending = true
	return w, func() { w.rejoin(locator(1), account) }
}

func TestAHostThatRemembersAPeeringKeepsIt(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		w, rejoin := restoredWithAPeering(t)
		if rejoin(); reboots {
			w.register(1)
		}
		if w.must(&Reopen{}, Committed); len(w.Peerings().Pairs) != 1 {
			t.Errorf("the peering is gone (the host has since rebooted: %v)", reboots)
		}
	}
}

func TestALateHostRevivesNoPeeringThatReopeningEnded(t *testing.T) {
	w, rejoin := restoredWithAPeering(t)
	w.must(&Reopen{LeaveSilent: true}, Committed)
	if rejoin(); len(w.Peerings().Pairs) > 0 {
		t.Error("the tenants are peered again")
	}
}

func TestARevocationSwitchesOffEveryHostOfACertificateThatItEnds(t *testing.T) {
	w := &world{Machine: Founded(), t: t, amending: true}
	w.enrol("first", locator(0), Credential{"first", 5})
	w.enrol("second", locator(0)+1, Credential{"second", 6})
	w.enrol("far", locator(1), Credential{"second", 6})
	w.must(&Revoke{Name: "mistyped", Seed: 1}, Refused)
	if w.must(&Revoke{Name: "first", Seed: 1}, Committed); !w.HostNamed("far").Off {
		t.Error("a host that is cut off is listed as active")
	}
}

func TestARevocationBeforeAnyReceiptHidesNoEarlierOne(t *testing.T) {
	lost := newWorld(t, 2)
	w := lost.branch(0)
	lost.must(&Revoke{Name: name(0), Seed: 1}, Committed)
	w.must(&Revoke{Name: name(1), Seed: 1, Force: true}, Committed)
	for _, history := range []*world{lost, w} {
		history.must(&AdvanceKeys{To: 1}, Committed)
	}
	w.amending = true
	w.do(&RecallKeys{Step: 1, Seed: 1, Recent: lost.Keys().Recent})
	if !w.shutOut(name(0)) {
		t.Error("the receipt is ignored")
	}
}

func TestADialerThatARestoreFoundIsDeletedAtItsCrash(t *testing.T) {
	lost := &world{Machine: Founded(), t: t}
	lost.must(&RegisterHost{Name: name(0), Rack: "r", Locator: locator(0), Kinds: []string{wire.ProgramKind}}, Committed)
	w := lost.branch(0)
	lost.must(&Create{Groups: []Group{{Kind: wire.ProgramKind, Args: wire.ProgramToken, Count: 1, Host: name(0), Owner: wire.DialerOwner}}}, Committed)
	account := lost.account(0)
	account.Copies[0].Dials = true
	w.rejoin(locator(0), account)
	w.must(&Reopen{}, Committed)
	if w.register(0); w.Counts().LostTasks > 0 {
		t.Error("it is lost")
	}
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
	if w.Revision() == before || !w.feed.Unclaimed(w.mapping(id)) {
		t.Error("there is none, or it has made the task lost")
	}
}
