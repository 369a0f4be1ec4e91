package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

// exploreRestore has the store lose history up to three times in a storm, each time by a vouch or by the restore of any
// earlier backup. Meanwhile tasks are created, moved, lost and deleted, and hosts join, die and turn up late.
func (w *world) exploreRestore() {
	w.bootBusy(pick(w, 1, 3, 3, 5))
	if spare := w.hosts[0]; w.chance(0.5) { // the first backup has it as off
		spare.crash()
		w.await(w.switchOff(spare, forever))
		w.after(w.spread(100*ms, 4*time.Second), spare.start)
	}
	backups := [][]byte{w.backup()}
	w.keepDoing(time.Second, []func(*world){func(*world) {
		if s := w.leader(); s != nil && !s.core.Machine.Rewound() {
			backups = append(backups, w.backup())
		}
	}})
	w.keepDoing(pick(w, 300*ms, time.Second), someOf(w, restoreFaults, 0.4))
	w.keepDoing(pick(w, 40*ms, 200*ms), []func(*world){
		(*world).randomMove, (*world).randomMove, (*world).randomCreate, (*world).randomCreate, (*world).randomDelete, (*world).restartDead,
	})
	w.keepDoing(pick(w, 300*ms, 2*time.Second), []func(*world){func(w *world) { w.reopen(w.chance(0.5), 0) }})
	w.run(w.spread(200*ms, 3*time.Second))
	for range 1 + w.rand.IntN(3) {
		w.disaster(pick(w, backups[0], backups[len(backups)-1], pick(w, backups...)))
		w.run(w.spread(2*time.Second, 10*time.Second))
	}
	w.endFaults()
	w.untilRejoined()
	w.await(w.reopen(false, forever))
	w.reviveReplaced(backups[0])
	w.heal()
}

// In restoreFaults a host is never wrongly said to be off, since a restore may forget that and rightly keep its tasks.
var restoreFaults = slices.Concat(storeFaults, routerFaults[3:], []func(*world){
	func(w *world) { w.crashRouter(pick(w, w.routers...)) },
	func(w *world) { pick(w, w.hosts...).restart(w.spread(ms, 2*time.Second)) },
	func(w *world) { w.pauseNode(pick(w, w.hosts...).node) },
	func(w *world) { w.isolate(pick(w, w.hosts...).node) },
	func(w *world) { w.partition(nodesOf(pick(w, w.hosts...)), nodesOf(pick(w, w.hosts...))) },
	func(w *world) { w.isolate(some(w, w.nodes, 1+w.rand.IntN(len(w.nodes)/2))...) },
})

// disaster loses the store, perhaps with every router's table and with a host out of reach for long. After a restore, one
// disk of the old store keeps coming back.
func (w *world) disaster(backup []byte) {
	if odd := pick(w, w.stores...); len(w.stores) > 1 && w.leader() != nil && w.chance(0.4) {
		w.vouchForStraggler()
	} else {
		oldDisk := odd.data.Clone()
		w.restoreStore(aged(backup, pick(w, 0, state.Retention+25*time.Second)))
		losses := w.losses
		w.keepDoing(2*time.Second, []func(*world){func(*world) {
			if w.losses == losses {
				odd.returnWith(oldDisk)
			}
		}})
	}
	if w.chance(0.5) {
		w.siege = w.upTo(15 * time.Second)
		w.isolate(pick(w, w.hosts[0], pick(w, w.hosts...)).node)
		w.siege = 0
	}
	if w.chance(0.3) {
		for _, r := range w.routers {
			r.crash(emptyDisk)
			r.start()
		}
	}
}

func (w *world) backup() []byte {
	w.demand(recoverWithin, "a leader", func() bool { return w.leader() != nil })
	var backup bytes.Buffer
	must(w.leader().core.Machine.Snapshot()(&backup))
	return backup.Bytes()
}

// restartDead restarts a task that is mapped nowhere, and of which no host has a copy or an unread order.
func (w *world) restartDead() {
	for _, id := range w.lostTasks() {
		has := func(h *hostNode) bool { return slices.ContainsFunc(h.copies, func(t *task) bool { return t.id == id }) }
		mayStart := func(m addr.Mapping) bool {
			return m.Locator != 0 && w.hostAt(m.Locator).rejoining && w.findLife(id, m.Epoch) == nil
		}
		if !slices.ContainsFunc(w.hosts, has) && !slices.ContainsFunc(w.versions[id], mayStart) {
			w.ask(w.scheduler, &state.Restart{Task: state.Ref{ID: id, Version: w.mapping(id).Version}, Kind: kindName}, 0)
			return
		}
	}
}

func (w *world) reopen(leaveSilent bool, patience time.Duration) *call {
	op := &state.Reopen{LeaveSilent: leaveSilent}
	cmd, err := state.NewCommand(state.Key{}, op)
	if must(err); w.leader() != nil {
		m := w.leader().core.Machine
		if _, asked := m.DoubtsPeerings(m.Amend(cmd)); asked {
			op.Peerings = state.KeepPeerings
		}
	}
	return w.ask(w.scheduler, op, patience)
}

// untilRejoined is the operator who knows that no other store is running.
func (w *world) untilRejoined() {
	var asked time.Duration
	w.demand(2*recoverWithin, "every host to rejoin", func() bool {
		s := w.leader()
		if s != nil && w.now >= asked+time.Second {
			asked = w.now
			s.do(func(now time.Time) { _ = s.core.Reconcile(now, locatorsOf(w.hosts), true) }) // it is asked again
		}
		late := func(h *hostNode) bool { return h.agent != nil && h.rejoining }
		return s != nil && !s.core.Machine.Rewound() && s.core.Progress().Awaited == 0 && !slices.ContainsFunc(w.hosts, late)
	})
}

// setClock sets a replica's clock back, unless that and the loss of every witness could begin a timeline below the last. The
// record has no place for one.
func (w *world) setClock(s *storeNode) {
	if s.skew -= w.upTo(48 * time.Hour); w.leaps != nil {
		s.skew += time.UnixMicro(int64(w.truth.Revision())).Sub(s.now()) + w.now + w.upTo(time.Hour)
	}
}

// aged returns a snapshot of the same store so much later, with more outcomes to forget than fit one page.
func aged(snapshot []byte, by time.Duration) []byte {
	if by == 0 {
		return snapshot
	}
	m := machineOf(snapshot)
	refuse := func(requests int, after time.Duration) {
		entry := state.NewBatch(after)
		for i := range requests {
			cmd, err := state.NewCommand(state.KeyOf(fmt.Sprint("old", m.Clock(), after, i)), &state.Delete{Tasks: []state.Ref{{ID: 1 << 30}}})
			must(err)
			entry = cmd.AppendTo(entry)
		}
		m.Apply(0, entry)
	}
	for refuse(1100, 0); by > 0; by -= 5 * time.Second {
		refuse(1, 5*time.Second)
	}
	refuse(1, 5*time.Second-ms)
	var out bytes.Buffer
	must(m.Snapshot()(&out))
	return out.Bytes()
}

func machineOf(snapshot []byte) *state.Machine {
	m := state.New(0)
	install, err := m.Restore(bytes.NewReader(snapshot))
	must(err)
	install()
	return m
}

// reviveReplaced starts the store that a restored one has replaced, where no router hears it, and has it give
// up a host and create a task as soon as it leads.
func (w *world) reviveReplaced(snapshot []byte) {
	old := &storeNode{node: w.addNode("replaced", 5, 0), data: new(vfs.Mem), runtime: new(vfs.Mem), saved: map[addr.Revision]uint64{}, replaced: true}
	old.peers = []addr.Locator{old.locator}
	must(replica.Init(replica.InitConfig{Members: old.peers, Data: old.data, Snapshot: machineOf(snapshot).Snapshot()}))
	defer w.part([]*node{old.node}, nodesOf(w.routers...))()
	old.start()
	old.core.Replica.WitnessMembers(1) // as a router of its own would
	w.demand(recoverWithin, "the replaced store to lead", old.leads)
	for i, op := range []state.Op{&state.SwitchOff{Host: w.hosts[0].name}, &state.Create{Groups: []state.Group{{Kind: kindName, Count: 1}}}} {
		cmd, err := state.NewCommand(state.KeyOf(fmt.Sprint("replaced", i)), op)
		must(err)
		old.do(func(now time.Time) {
			old.core.Submit(now, cmd, func(_ time.Time, o state.Outcome, err error) {
				if err == nil && decided(o) {
					w.fail(OneStore, "%T is %s", op, statusNames[o.Status])
				}
			})
		})
	}
	w.demand(recoverWithin, "the replaced store to halt", old.core.Machine.Rewound)
	old.crash(true, goodDisk)
}

// vouchForStraggler cuts a leader off with entries that never commit, and lets the others go on. Then all disks are lost
// but that one, as it was then, and an operator vouches for it.
func (w *world) vouchForStraggler() {
	survivor := cmp.Or(w.leader(), w.stores[0])
	mend := w.part(nodesOf(survivor), w.others(survivor.node))
	for i, op := range []state.Op{&state.SwitchOff{Host: pick(w, w.hosts...).name}, &state.Delete{Tasks: []state.Ref{{ID: w.anyTask()}}}} {
		cmd, err := state.NewCommand(state.KeyOf(fmt.Sprint("tail", i)), op)
		must(err)
		survivor.do(func(now time.Time) {
			survivor.core.Replica.ProposeAtOnce(now, cmd.AppendTo(state.NewBatch(ms)), func(time.Time, any, error) {})
		})
	}
	w.run(50 * ms)
	disk := survivor.data.Clone()
	w.run(w.spread(500*ms, 2*time.Second))
	w.loseHistory("THE STORE IS LOST, BUT FOR ONE OLD DISK")
	for _, s := range w.stores {
		s.crash(true, emptyDisk)
		w.setClock(s)
		s.backups, s.saved, s.snapshotted = nil, map[addr.Revision]uint64{}, 0
	}
	survivor.data = disk
	mend()
	for _, s := range w.stores {
		s.start()
	}
	// Once a majority has taken up the vouched era, the store has no cause to ask again.
	holders, losses, leaps := map[*storeNode]bool{}, w.losses, len(w.leaps)
	w.every(200*ms, func() {
		for _, s := range w.stores {
			if s.up && s.core.Machine.Rewound() {
				holders[s] = true
			}
		}
		survivor.do(func(now time.Time) {
			asksAgain := strings.Contains(survivor.core.Replica.Status().Waiting, "waiting for an operator to vouch")
			if w.losses == losses && len(w.leaps) == leaps && len(holders) <= len(w.stores)/2 && (!survivor.core.Machine.Rewound() || asksAgain) {
				_ = survivor.core.Replica.Vouch(now) // it is refused until a majority is there
			}
		})
	})
}

func (w *world) loseHistory(how string) {
	w.note(nil, "%s", how)
	w.scheduler.life++
	w.tentative, w.losses = nil, w.losses+1
	for _, c := range w.calls {
		c.Outcome = state.Outcome{Status: state.Unknown} // the backup may lack it
	}
}

// restoreStore replaces every replica with one that is made from a snapshot.
func (w *world) restoreStore(snapshot []byte) {
	w.loseHistory("THE STORE IS LOST, AND RESTORED")
	for _, s := range w.stores {
		s.crash(true, goodDisk)
		w.setClock(s)
		s.restoreDisk(snapshot, locatorsOf(w.stores))
		s.start()
	}
}

func (s *storeNode) restoreDisk(snapshot []byte, members []addr.Locator) {
	m := machineOf(snapshot)
	m.Rewind()
	s.data, s.runtime, s.backups, s.spoiled = new(vfs.Mem), new(vfs.Mem), nil, false
	s.saved, s.snapshotted = map[addr.Revision]uint64{}, 0
	must(replica.Init(replica.InitConfig{Members: members, Data: s.data, Snapshot: m.Snapshot(), Restored: s.now()}))
}
