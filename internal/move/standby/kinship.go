//go:build amd64

package standby

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// kinshipKind carries process groups, and the children that have ended and wait to be collected. Both wait for the freeze,
// since they are cheap and change often.
type kinshipKind struct{}

type kinshipMessage struct {
	// Groups has each process's but the first's, by their own ids. RootGroup is the first's.
	Groups    [][2]int
	RootGroup int
	Zombies   []zombie
}

// A zombie has all that a wait, or /proc, still tells of it.
type zombie struct {
	Birth       birth
	Status      unix.WaitStatus
	Name        [2]uint64
	Credentials credentials
}

func (kinshipKind) sendAll(tree *SourceTree) error {
	m := kinshipMessage{RootGroup: tree.root.relative.group}
	if !tree.frozen {
		return tree.root.put(&m)
	}
	for _, s := range tree.all[1:] {
		m.Groups = append(m.Groups, [2]int{s.relative.id(), s.relative.group})
	}
	for _, r := range tree.zombies {
		z, err := tree.describeZombie(r)
		if err != nil {
			return inProcess(r.String(), err)
		}
		m.Groups, m.Zombies = append(m.Groups, [2]int{r.id(), r.group}), append(m.Zombies, z)
	}
	return tree.root.put(&m)
}

func (tree *SourceTree) describeZombie(r *relative) (z zombie, err error) {
	z = zombie{Status: r.kin.status(), Name: r.kin.Name}
	if z.Status.CoreDump() {
		return z, refuse("it has dumped its core, and waits to be collected")
	}
	if z.Credentials, err = r.kin.Credentials.credentials(); err != nil {
		return z, err
	}
	z.Birth, err = planBirth(r, tree.forkersOf(r)[0])
	return z, err
}

// A shade is a process that shares a standby's memory and tracer, and so its stub.
type shade struct {
	owner *Standby
	pid   int
}

func (s shade) call(number uint64, args ...uint64) error {
	return s.owner.do(func() error {
		_, err := s.owner.stub.call(s.pid, number, args...)
		return err
	})
}

func (kinshipKind) receiveAll(tree *StandbyTree) error {
	var m kinshipMessage
	if err := tree.root.get(&m); err != nil || len(m.Groups) == 0 {
		return err
	}
	members := make(map[int]shade, len(m.Groups))
	for _, t := range tree.all {
		members[t.ownPID] = shade{t, t.pid}
	}
	for _, z := range m.Zombies {
		s, err := tree.raise(z.Birth)
		if err != nil {
			return inProcess(fmt.Sprint("process ", z.Birth.ID), err)
		}
		members[z.Birth.ID] = s
	}
	if err := joinGroups(members, &m); err != nil {
		return err
	}
	for _, z := range m.Zombies {
		s := members[z.Birth.ID]
		if err := tree.byID[z.Birth.Parent].expectZombie(); err != nil {
			return inProcess(fmt.Sprint("process ", z.Birth.Parent), err)
		}
		if err := s.owner.do(func() error { return z.end(s) }); err != nil {
			return inProcess(fmt.Sprint("process ", z.Birth.ID), err)
		}
	}
	return nil
}

// expectZombie keeps Linux from collecting a child for a parent that has since asked for no zombies. orphanKind puts its action back.
func (t *Standby) expectZombie() error {
	const noChildWait = 2 // SA_NOCLDWAIT
	t.hasLostChild = true
	if action := t.handlers[unix.SIGCHLD-1]; action[0] != trace.Ignore && action[1]&noChildWait == 0 {
		return nil
	}
	return t.do(func() error {
		t.stub.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), t.stub.place(bytesOf(new(signalAction))), 0, signalSetSize)
		return t.stub.run(t.pid)
	})
}

// raise makes the process that is to become a zombie.
func (tree *StandbyTree) raise(b birth) (s shade, err error) {
	if s.owner = tree.byID[b.Forker]; s.owner == nil || tree.byID[b.Parent] == nil {
		return s, fmt.Errorf("the stream has a zombie %d that does not fit the tree", b.ID)
	}
	if s.pid, _, err = tree.beget(b, unix.CLONE_VM); err != nil {
		return s, err
	}
	err = s.owner.do(func() error { return attach(s.pid) })
	if err == nil && b.Session == b.ID {
		err = s.call(unix.SYS_SETSID)
	}
	return s, err
}

// joinGroups has the leaders begin their groups, and then the rest join them.
func joinGroups(members map[int]shade, m *kinshipMessage) error {
	exists := map[int]bool{m.RootGroup: true}
	for _, leaders := range []bool{true, false} {
		for _, place := range m.Groups {
			id, group := place[0], place[1]
			s, isKnown := members[id]
			if !isKnown {
				return fmt.Errorf("the stream has a group for process %d, which the tree lacks", id)
			}
			if (id == group) != leaders {
				continue
			}
			if err := s.join(group, leaders || exists[group]); err != nil {
				return inProcess(fmt.Sprint("process ", id), err)
			}
			exists[group] = true
		}
	}
	return nil
}

// join has a stand-in begin a group that does not exist, since its leader has gone.
func (s shade) join(group int, exists bool) error {
	has := relative{pid: s.pid}
	if err := has.readLeaders(); err != nil || has.group == group {
		return err
	}
	if exists {
		return s.call(unix.SYS_SETPGID, 0, uint64(group))
	}
	t := s.owner
	return t.do(func() error {
		return t.withStandIn(s.pid, group, func(leader int) error {
			if _, err := t.stub.call(leader, unix.SYS_SETPGID, 0, 0); err != nil {
				return err
			}
			_, err := t.stub.call(s.pid, unix.SYS_SETPGID, 0, uint64(group))
			return err
		})
	})
}

// end leaves a shade for its parent to collect.
func (z *zombie) end(s shade) error {
	t := s.owner
	record, err := readOne[threadRecord](t.engine.threads, s.pid)
	if err != nil {
		return err
	}
	has, err := record.Credentials.credentials()
	if err != nil {
		return err
	}
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_NAME, t.stub.place(bytesOf(&z.Name)))
	z.Credentials.apply(t.stub, &has)
	if z.Status.Exited() {
		return t.stub.exit(s.pid, z.Status.ExitStatus())
	}
	signal := z.Status.Signal()
	if signal != unix.SIGKILL {
		t.stub.add(unix.SYS_RT_SIGACTION, uint64(signal), t.stub.place(bytesOf(new(signalAction))), 0, signalSetSize)
	}
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0) // The owner's own setting follows later.
	if err := t.stub.run(s.pid); err != nil {
		return err
	}
	if err := trace.Thread(s.pid).SetMask(0); err != nil {
		return err
	}
	if err := unix.PtraceCont(s.pid, int(signal)); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	return awaitEnd(s.pid)
}

// orphanKind carries the signal that a child has asked for at its parent's death, and forgets those that the standby has had for
// its own children's. It follows the end of every founder, since that counts as the death of a parent.
type orphanKind struct{}

func (orphanKind) send(s *Source) error { return s.put(s.deathSignal) }

func (orphanKind) receive(t *Standby) error {
	var signal uint64
	if err := t.get(&signal); err != nil || !t.frozen {
		return err
	}
	if signal != 0 {
		t.stub.add(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, signal)
	}
	if t.hasLostChild { // To set the default action drops a SIGCHLD that waits.
		t.stub.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), t.stub.place(bytesOf(new(signalAction))), 0, signalSetSize)
		t.stub.add(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), t.stub.place(bytesOf(&t.handlers[unix.SIGCHLD-1])), 0, signalSetSize)
	}
	return t.stub.run(t.pid)
}
