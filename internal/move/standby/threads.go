//go:build amd64

package standby

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

type threadRecord struct {
	Settings    threadSettings
	Fixed       threadFixed
	Credentials credentialRecord
	Rseq        rseq
	Shared      threadShared

	Level uint64 `kernel:"thread_pid.level"`
	// IDs has an id and its namespace for each level.
	IDs         [mostLevels][2]uint64 `kernel:"thread_pid.numbers"`
	Flags       uint64                `kernel:"flags"`
	Pending     uint64                `kernel:"pending.signal"`
	Restart     uint64                `kernel:"restart_block.fn"`
	HasAffinity uint64                `kernel:"user_cpus_ptr"`
	// Security is the start of the security modules' data. The cast is to any structure's first member.
	Security [8]uint64 `kernel:"cred.security>list_head:next"`
	// The list of children is circular, so these are equal only if it is empty.
	Child     uint64 `kernel:"children.next"`
	NextChild uint64 `kernel:"children.next.next"`
}

const mostLevels = 6

// threadSettings are those that a thread can make for itself.
type threadSettings struct {
	Name          [2]uint64 `kernel:"comm"`
	AltStack      uint64    `kernel:"sas_ss_sp"`
	AltStackSize  uint64    `kernel:"sas_ss_size"`
	AltStackFlags uint64    `kernel:"sas_ss_flags"`
	TIDAddress    uint64    `kernel:"clear_child_tid"`
	RobustList    uint64    `kernel:"robust_list|futex.robust_list"`
	TimerSlack    uint64    `kernel:"timer_slack_ns"`
	Priority      uint64    `kernel:"static_prio"`
}

// threadFixed is what no kind carries, so the standby must have the same from its start.
type threadFixed struct {
	SchedulingPolicy    uint64 `kernel:"policy"`
	Personality         uint64 `kernel:"personality"`
	PrivilegeFlags      uint64 `kernel:"atomic_flags"`
	SeccompMode         uint64 `kernel:"seccomp.mode"`
	SeccompFilters      uint64 `kernel:"seccomp.filter_count"`
	ParentDeathSignal   uint64 `kernel:"pdeath_signal"`
	MemoryPolicy        uint64 `kernel:"mempolicy|"`
	Ring                uint64 `kernel:"io_uring|"`
	CallDispatch        uint64 `kernel:"syscall_dispatch.selector|"`
	ThreadKeyring       uint64 `kernel:"cred.thread_keyring|"`
	ProcessKeyring      uint64 `kernel:"cred.process_keyring|"`
	UserNamespaceLevel  uint64 `kernel:"cred.user_ns.level"`
	BoundingSet         uint64 `kernel:"cred.cap_bset"`
	AmbientCapabilities uint64 `kernel:"cred.cap_ambient"`
}

// threadShared is the kernel's addresses of what every thread must share with the first.
type threadShared struct {
	Descriptors uint64 `kernel:"files"`
	Directory   uint64 `kernel:"fs"`
	Namespaces  uint64 `kernel:"nsproxy"`
}

const (
	robustListSize = 24
	// normalPriority is the kernel's priority for a niceness of zero.
	normalPriority = 120
	// exiting is PF_EXITING.
	exiting = 4
)

func (r *threadRecord) idAt(level uint64) int { return int(uint32(r.IDs[min(level, mostLevels-1)][0])) }
func (r *threadRecord) ownID() int            { return r.idAt(r.Level) }

// A thread is a record as another host understands it.
type thread struct {
	ID          int
	Settings    threadSettings
	Fixed       threadFixed
	Credentials credentials
	// Affinity is empty unless the thread has chosen its processors. It has the bytes of a set.
	Affinity string
}

// listThreads leaves out those that are ending.
func (e *Engine) listThreads(pid int) ([]threadRecord, error) {
	records, err := peek.OfProcess[threadRecord](e.threads, pid)
	return slices.DeleteFunc(records, func(r threadRecord) bool { return r.Flags&exiting != 0 || r.ownID() == 0 }), err
}

func (e *Engine) describeThread(r *threadRecord) (t thread, err error) {
	t = thread{ID: r.ownID(), Settings: r.Settings, Fixed: r.Fixed}
	name := bytesOf(&t.Settings.Name)
	clear(name[len(unix.ByteSliceToString(name)):])
	if t.Settings.AltStackSize == 0 {
		t.Settings.AltStackFlags = 0 // A thread that never had such a stack may or may not have SS_DISABLE.
	}
	if t.Credentials, err = r.Credentials.credentials(); err != nil {
		return t, err
	}
	if r.HasAffinity != 0 {
		var set unix.CPUSet
		err = unix.SchedGetaffinity(r.idAt(e.level), &set)
		t.Affinity = string(bytesOf(&set))
	}
	return t, os.NewSyscallError("sched_getaffinity", err)
}

// threadKind carries every thread but the first. One whose settings change is made again.
type threadKind struct {
	made map[int]thread
	// fresh is what the standby's first thread started with.
	fresh *threadFixed
}

func (*threadKind) send(s *Source) (err error) {
	if s.threads, err = s.engine.listThreads(s.pid); err != nil {
		return err
	}
	if len(s.threads) == 0 || s.threads[0].idAt(s.engine.level) != s.pid {
		return refuse("the first has ended")
	}
	threads := make([]thread, 0, len(s.threads))
	for i := range s.threads {
		r := &s.threads[i]
		t, err := s.engine.describeThread(r)
		if err == nil {
			err = s.checkThread(r)
		}
		if err != nil && !s.frozen && s.hasEnded(r) {
			continue
		}
		if err != nil {
			return err
		}
		threads = append(threads, t)
	}
	return s.putNow(threads)
}

// hasEnded reports whether a record may have been read as its thread was taken apart.
func (s *Source) hasEnded(r *threadRecord) bool {
	now, err := readOne[threadRecord](s.engine.threads, r.idAt(s.engine.level))
	return err != nil || now.Flags&exiting != 0
}

func (s *Source) checkThread(r *threadRecord) error {
	switch word := s.engine.landlockWord; {
	case r.Level >= mostLevels:
		return refuse("it is %d PID namespaces deep", r.Level)
	case r.Child != r.NextChild:
		return refuse("thread %d has a child", r.ownID())
	case word >= 0 && r.Security[word] != 0:
		return refuse("thread %d is in a Landlock domain", r.ownID())
	case r.Shared != s.threads[0].Shared:
		return refuse("thread %d has its own %s", r.ownID(), difference(r.Shared, s.threads[0].Shared))
	}
	return nil
}

func (k *threadKind) receive(t *Standby) error {
	t.threads = nil
	if err := t.get(&t.threads); err != nil {
		return err
	}
	if len(t.threads) == 0 || t.threads[0].ID != t.ownPID {
		return errors.New("the first thread is not first in the stream")
	}
	if k.fresh == nil {
		first, err := readOne[threadRecord](t.engine.threads, t.pid)
		if err != nil {
			return err
		}
		k.fresh = &first.Fixed
	}
	wanted := make(map[int]thread, len(t.threads))
	var added []thread
	for i, th := range t.threads {
		if name := difference(th.Fixed, *k.fresh); name != "" {
			return refuse("thread %d has changed its %s", th.ID, name)
		}
		if i == 0 {
			continue
		}
		wanted[th.ID] = th
		if k.made[th.ID] != th {
			added = append(added, th)
		}
	}
	for id, th := range k.made {
		if wanted[id] == th {
			continue
		}
		if err := t.stub.exit(t.tids[id]); err != nil {
			return err
		}
		delete(t.tids, id)
	}
	k.made = wanted
	return startThreads(t, added)
}

func startThreads(t *Standby, added []thread) error {
	if len(added) == 0 {
		return nil
	}
	const flags = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM | unix.CLONE_PTRACE
	const argumentsSize = 80
	for _, th := range added {
		ids := t.stub.placeWords(uint64(th.ID))
		t.stub.expect(th.ID, unix.SYS_CLONE3, t.stub.placeWords(flags, 0, 0, 0, 0, 0, 0, 0, ids, 1), argumentsSize)
	}
	if err := t.stub.run(t.pid); err != nil {
		return err
	}
	records, err := t.engine.listThreads(t.pid)
	if err != nil {
		return err
	}
	for i := range records {
		t.tids[records[i].ownID()] = records[i].idAt(t.engine.level)
	}
	for _, th := range added {
		if err := awaitStop(t.tids[th.ID], unix.SIGSTOP); err != nil {
			return err
		}
	}
	for _, th := range added {
		th.apply(t.stub)
		if err := t.stub.start(t.tids[th.ID]); err != nil {
			return err
		}
	}
	return t.stub.finish()
}

// apply adds the calls by which a thread that has the standby's first settings takes its own.
func (th *thread) apply(s *stub) {
	settings := &th.Settings
	s.add(unix.SYS_PRCTL, unix.PR_SET_NAME, s.place(bytesOf(&settings.Name)))
	s.add(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, settings.TimerSlack)
	s.add(unix.SYS_SET_TID_ADDRESS, settings.TIDAddress)
	s.add(unix.SYS_SET_ROBUST_LIST, settings.RobustList, robustListSize)
	s.add(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, settings.Priority-normalPriority)
	if settings.AltStackSize != 0 {
		s.add(unix.SYS_SIGALTSTACK, s.placeWords(settings.AltStack, settings.AltStackFlags, settings.AltStackSize))
	}
	if th.Affinity != "" {
		s.add(unix.SYS_SCHED_SETAFFINITY, 0, uint64(len(th.Affinity)), s.place([]byte(th.Affinity)))
	}
	th.Credentials.apply(s)
}

// leaderKind gives the first thread its settings. That waits for the freeze, since the other threads inherit from it.
type leaderKind struct{}

func (leaderKind) send(s *Source) error {
	if s.process.Dumpable&dumpableBits > 1 {
		return refuse("only root may dump it, which no call can ask for")
	}
	return nil
}

func (leaderKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	t.threads[0].apply(t.stub)
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, t.process.Dumpable) // Each change of credentials has reset it.
	return t.stub.run(t.pid)
}
