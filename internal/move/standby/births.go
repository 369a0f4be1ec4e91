//go:build amd64

package standby

import (
	"cmp"
	"fmt"
	"os"
	"reflect"
	"slices"

	"golang.org/x/sys/unix"
)

// birthKind gives the target a standby for each child that it lacks. It follows the first stage, so a child that still runs its
// parent's program is forked from a standby which has that parent's pages, and the two share what their sources share. Any other
// child starts its own program, and is emptied as the first process was.
//
// The newborn then go through the first stage themselves, and their own children follow.
type birthKind struct{}

// A birth says how to make one process.
type birth struct {
	ID, Parent int
	// Forker is the process that makes it: its parent, or a sibling. Thread is the one of its threads that does, or byFounder.
	Forker, Thread int
	// IsAdopted says that the forker is neither, and only has its session. It is then made as an orphan, whom its parent adopts.
	IsAdopted bool
	// Session is one that must be begun for it, or zero if it has the forker's.
	Session int
	// WasContinued says that its parent has yet to hear of that.
	WasContinued bool
	// Program is empty if it stays a copy of the forker.
	Program string
	VDSO    sourceVDSO
	Origin  memoryOrigin
}

const byFounder = 0

// A heritableKind remembers something that a fork of the standby has too. inherit is given the forker's value of the same kind.
type heritableKind interface{ inherit(from kind) }

func inheritKinds(stages, from []stage) {
	for i := range stages {
		for j, k := range stages[i].kinds {
			if heir, is := k.kind.(heritableKind); is {
				heir.inherit(from[i].kinds[j].kind)
			}
		}
	}
}

func (birthKind) sendAll(tree *SourceTree) error {
	for {
		generation := tree.nextGeneration()
		if len(generation) == 0 {
			break
		}
		born, births, err := tree.planBirths(generation)
		if err != nil {
			return err
		}
		if len(born) == 0 {
			continue
		}
		if err := tree.root.put(births); err != nil {
			return err
		}
		if err := tree.runStage(born, 0); err != nil {
			return err
		}
		if err := tree.checkStaysShared(born); err != nil {
			return err
		}
	}
	if tree.frozen && len(tree.unborn) > 0 {
		return refuse("the parent of %v cannot be found", tree.unborn[0])
	}
	return tree.root.put([]birth(nil))
}

// sourceOf returns nil unless the target has a process, and it has not failed.
func (tree *SourceTree) sourceOf(r *relative) *Source {
	at := slices.IndexFunc(tree.all, func(s *Source) bool { return s.pid == r.pid && s.failure == nil })
	if at < 0 {
		return nil
	}
	return tree.all[at]
}

// nextGeneration takes from the unborn those whose parents the target has. Of siblings that could be made from each other, and
// have no elder yet, only the first is taken.
func (tree *SourceTree) nextGeneration() (generation []*Source) {
	tree.unborn = slices.DeleteFunc(tree.unborn, func(r *relative) bool {
		parent := tree.sourceOf(r.parent)
		if parent == nil || parent.threads.byID[r.parentThread] == nil {
			return false
		}
		isElder := func(s *Source) bool { return s.failure == nil && s.isSiblingOf(r) && runOneImage(s.relative, r) }
		if slices.ContainsFunc(generation, isElder) && !slices.ContainsFunc(tree.all, isElder) || tree.awaitsSession(r, generation) {
			return false
		}
		generation = append(generation, tree.newSource(r, parent))
		return true
	})
	return generation
}

// awaitsSession reports whether an orphan's session has yet to be begun by another. A stand-in would take its leader's id.
func (tree *SourceTree) awaitsSession(r *relative, generation []*Source) bool {
	hasIt := func(s *Source) bool { return s.failure == nil && s.relative.session == r.session }
	if r.session == r.id() || slices.ContainsFunc(tree.all, hasIt) {
		return false
	}
	leader := tree.leaderOf(r)
	return slices.ContainsFunc(generation, hasIt) || leader != nil && !leader.kin.isZombie()
}

// leaderOf returns that of a process's session, or nil if it has gone.
func (tree *SourceTree) leaderOf(r *relative) *relative {
	if at := slices.IndexFunc(tree.found, func(other *relative) bool { return other.id() == r.session }); at >= 0 {
		return tree.found[at]
	}
	return nil
}

// runOneImage reports whether two processes descend by forks from one exec.
func runOneImage(a, b *relative) bool {
	return a.kin.Program == b.kin.Program && a.kin.VDSO == b.kin.VDSO
}

func (s *Source) isSiblingOf(r *relative) bool {
	return s.parent != nil && s.parent.pid == r.parent.pid && s.relative.parentThread == r.parentThread
}

// planBirths opens a generation, and adds to the tree those that have not failed.
func (tree *SourceTree) planBirths(generation []*Source) (born []*Source, births []birth, _ error) {
	failure := tree.each(generation, func(s *Source) error {
		if err := s.open(); err != nil {
			return err
		}
		return s.planOwnBirth()
	})
	for _, s := range generation {
		if s.failure != nil {
			s.close()
			continue
		}
		born, births = append(born, s), append(births, s.birth)
	}
	tree.all = append(tree.all, born...)
	return born, births, failure
}

// planOwnBirth chooses the forker with which the process shares most.
func (s *Source) planOwnBirth() error {
	r := s.relative
	forkers := s.tree.forkersOf(r)
	copies := slices.DeleteFunc(slices.Clone(forkers), func(f *Source) bool { return !runOneImage(f.relative, r) || !reflect.DeepEqual(f.vdso, s.vdso) })
	forker := forkers[0]
	if len(copies) > 0 {
		forker = copies[0]
	}
	if len(copies) > 1 && s.writes != nil && !s.frozen { // One that is new in the freeze has only just been forked.
		const worthwhile = 256 << 10 // A parent is otherwise better, since its credentials are likelier to be those of the fork.
		if eldest := copies[1]; s.writes.SharedWith(eldest.writes) > s.writes.SharedWith(forker.writes)+worthwhile {
			forker = eldest
		}
	}
	var err error
	if s.birth, err = planBirth(r, forker); err != nil {
		return inKind("children", err)
	}
	if len(copies) == 0 {
		s.birth.Program, s.birth.VDSO, s.birth.Origin = s.program, s.vdso, s.origin()
		return nil
	}
	inheritKinds(s.stages, forker.stages)
	if s.writes != nil {
		s.writes.Inherit(forker.writes, forker.unforked())
	}
	return nil
}

// forkersOf returns those that could give a process its parent and its session, with the parent first. If no near relative has that
// session it returns any process that does, or else the parent, who then needs a stand-in for the session's leader.
func (tree *SourceTree) forkersOf(r *relative) (all []*Source) {
	parent := tree.sourceOf(r.parent)
	for _, s := range tree.all {
		isNear := s == parent || s.failure == nil && s.isSiblingOf(r)
		if isNear && (r.session == r.id() || r.session == s.relative.session) {
			all = append(all, s)
		}
	}
	if len(all) > 0 {
		return all
	}
	for _, s := range slices.Backward(tree.all) { // The later are likelier to descend from its parent.
		if s.failure == nil && s.relative.session == r.session {
			return []*Source{s}
		}
	}
	return []*Source{parent}
}

func planBirth(r *relative, forker *Source) (birth, error) {
	b := birth{ID: r.id(), Parent: r.parent.id(), Forker: forker.relative.id(), Thread: forker.relative.id(), WasContinued: r.kin.wasContinued()}
	b.IsAdopted = b.Forker != b.Parent && !forker.isSiblingOf(r)
	switch {
	case b.IsAdopted && (r.parentThread != b.Parent || !forker.relative.descendsFrom(r.parent)):
		return b, refuse("its parent has left the session that it is in")
	case r.kin.Place.Level != r.parent.kin.Place.Level:
		return b, refuse("it is in a PID namespace of its own")
	case unix.Signal(r.kin.ExitSignal) != unix.SIGCHLD:
		return b, refuse("its end sends its parent signal %d", r.kin.ExitSignal)
	case r.session == 0 && forker.relative.session != 0:
		return b, refuse("its session was begun outside the task")
	case r.session != forker.relative.session:
		b.Session = r.session
	}
	if b.Session != 0 && b.Session != b.ID && forker.tree.leaderOf(r) != nil {
		return b, refuse("the leader of its session has ended, and waits to be collected")
	}
	own, err := r.kin.Credentials.credentials()
	switch {
	case b.Forker == b.Parent && r.parentThread != b.Parent:
		b.Thread = r.parentThread
	case own != forker.threads.all[0].Credentials || own != forker.tree.sourceOf(r.parent).threads.all[0].Credentials:
		b.Thread = byFounder
	}
	return b, err
}

func (birthKind) receiveAll(tree *StandbyTree) error {
	for {
		var births []birth
		if err := tree.root.get(&births); err != nil {
			return err
		}
		if len(births) == 0 {
			return tree.retractLibraryIDs()
		}
		if err := tree.writeLibraryIDs(births); err != nil {
			return err
		}
		var born []*Standby
		for _, b := range births {
			t, err := tree.bear(b)
			if err != nil {
				return err
			}
			born = append(born, t)
		}
		if err := tree.runStage(born, 0); err != nil {
			return err
		}
	}
}

// bear returns an error only if the move must end.
func (tree *StandbyTree) bear(b birth) (*Standby, error) {
	parent, forker := tree.byID[b.Parent], tree.byID[b.Forker]
	if parent == nil || forker == nil || tree.byID[b.ID] != nil {
		return nil, fmt.Errorf("the stream has a birth of process %d that does not fit the tree", b.ID)
	}
	t := tree.newStandby(parent)
	tree.add(t, b.ID)
	t.fail(parent.failure)
	if t.failure == nil {
		t.fail(t.beBorn(b, forker))
	}
	if t.hasFailedTheMove() {
		return nil, t.explainFailure()
	}
	return t, nil
}

func (t *Standby) beBorn(b birth, forker *Standby) error {
	if forker.failure != nil {
		return forker.failure
	}
	var flags uint64
	if b.Program != "" { // It then costs nothing, however large the forker is.
		flags = unix.CLONE_VM
	}
	var err error
	if t.pid, t.parentTID, err = t.tree.beget(b, flags); err != nil {
		return err
	}
	return t.do(func() error {
		if err := attach(t.pid); err != nil {
			return err
		}
		if b.Session == b.ID {
			if _, err := forker.stub.call(t.pid, unix.SYS_SETSID); err != nil {
				return err
			}
		}
		if b.WasContinued {
			if err := t.stopAndContinue(forker.stub); err != nil {
				return err
			}
		}
		if err := t.leaveThread(b, forker); err != nil {
			return err
		}
		if b.Program == "" {
			return t.stayCopy(forker)
		}
		if err := forker.stub.exec(t.pid, b.Program); err != nil {
			return err
		}
		return t.start(b.Program, b.VDSO, b.Origin)
	})
}

// stopAndContinue is for a newborn, which has only one thread.
func (t *Standby) stopAndContinue(s *stub) error {
	t.parent.hasLostChild = true
	if err := unix.PtraceCont(t.pid, int(unix.SIGSTOP)); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	if err := awaitStop(t.pid, unix.SIGSTOP); err != nil {
		return err
	}
	if err := unix.Kill(t.pid, unix.SIGCONT); err != nil {
		return os.NewSyscallError("kill", err)
	}
	s.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGCONT), s.place(bytesOf(new(signalAction))), 0, signalSetSize) // That drops the signal.
	return s.run(t.pid)
}

// leaveThread undoes what a child has inherited from a thread that has its own settings already, which the first has not.
func (t *Standby) leaveThread(b birth, forker *Standby) error {
	th := forker.threads[b.Thread]
	if th == nil || b.Thread == b.Forker {
		return nil
	}
	if th.Rseq.Address != 0 && b.Program == "" {
		const unregister = 1
		forker.stub.add(unix.SYS_RSEQ, th.Rseq.Address, th.Rseq.Size, unregister, th.Rseq.Signature)
	}
	const disable = 2 // This is SS_DISABLE.
	forker.stub.add(unix.SYS_SIGALTSTACK, forker.stub.placeWords(0, disable, 0))
	if th.Affinity != "" {
		var all unix.CPUSet
		all.Fill()
		forker.stub.add(unix.SYS_SCHED_SETAFFINITY, 0, uint64(len(bytesOf(&all))), forker.stub.place(bytesOf(&all)))
	}
	return forker.stub.run(t.pid)
}

// stayCopy gives a fork a stub of its own, and leaves it none of the forker's descriptors but the standard streams.
func (t *Standby) stayCopy(forker *Standby) (err error) {
	if err := t.open(); err != nil {
		return err
	}
	if t.stub, err = newStub(t.pid, t.pidfd, stubAddress+stubInstruction); err != nil {
		return err
	}
	fillStreams(t.stub)
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	inheritKinds(t.stages, forker.stages)
	t.areas, t.mapped, t.keys, t.vdso = forkedAreas(forker.areas), forker.mapped.clone(), forker.keys, forker.vdso
	for _, a := range forker.rseqs {
		if has := t.areaAt(a.address); has == nil || has.Flags&vmWipeOnFork != 0 {
			continue
		}
		if err := writePages(t, a.source[:], a.address); err != nil {
			return err
		}
	}
	return nil
}

// beget makes the process of a birth, and returns the caller's ids for it and for the thread whose child it is. It waits for attach.
func (tree *StandbyTree) beget(b birth, flags uint64) (pid, parentTID int, err error) {
	parent, forker := tree.byID[b.Parent], tree.byID[b.Forker]
	if b.IsAdopted { // No standby is a subreaper otherwise, until its last round.
		if err := (shade{parent, parent.pid}).call(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1); err != nil {
			return 0, 0, err
		}
		defer func() {
			err = cmp.Or(err, shade{parent, parent.pid}.call(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 0))
		}()
	}
	err = forker.do(func() (err error) {
		pid, parentTID, err = forker.beget(b, flags)
		return err
	})
	return pid, parentTID, err
}

// beget is the forker's part in that.
func (t *Standby) beget(b birth, flags uint64) (pid, parentTID int, err error) {
	tid := t.founder
	if b.Thread != byFounder {
		th := t.threads[b.Thread]
		if th == nil {
			return 0, 0, fmt.Errorf("the stream has a child of thread %d, which the standby lacks", b.Thread)
		}
		if err := th.recall(); err != nil {
			return 0, 0, err
		}
		tid = th.tid
		defer func() {
			if unread := t.rseqs.noteRun(t, th.Rseq); err == nil {
				err = unread
			}
		}()
	}
	switch {
	case b.IsAdopted:
		spare := t.tree.ids.reserve(t, nil)
		defer t.tree.ids.release(spare)
		err = t.withStandIn(tid, spare, func(middle int) (err error) {
			pid, err = t.spawn(middle, middle, b.ID, flags)
			return err
		})
		return pid, t.tree.byID[b.Parent].pid, err
	case b.Forker != b.Parent:
		pid, err = t.spawn(tid, t.parentTID, b.ID, flags|unix.CLONE_PARENT)
		return pid, t.parentTID, err
	case b.Session == 0 || b.Session == b.ID:
		pid, err = t.spawn(tid, tid, b.ID, flags)
		return pid, tid, err
	}
	err = t.withStandIn(tid, b.Session, func(leader int) (err error) {
		t.stub.add(unix.SYS_SETSID)
		if err := t.stub.run(leader); err != nil {
			return err
		}
		pid, err = t.spawn(leader, tid, b.ID, flags|unix.CLONE_PARENT)
		return err
	})
	return pid, tid, err
}

// withStandIn has a thread make a child with an id, as of a leader that has ended, and ends that again after f. The child shares the
// standby's memory, and so its stub.
func (t *Standby) withStandIn(tid, id int, f func(pid int) error) error {
	pid, err := t.spawn(tid, tid, id, unix.CLONE_VM)
	if err != nil {
		return err
	}
	if err := attach(pid); err != nil {
		return err
	}
	failure := f(pid)
	t.stub.reset()
	if err := t.stub.exit(pid, 0); err != nil {
		return err
	}
	t.hasLostChild = true
	_, err = t.stub.try(tid, unix.SYS_WAIT4, uint64(id), 0, unix.WALL|unix.WNOHANG, 0) // The kernel may have collected it.
	return cmp.Or(failure, err)
}
