//go:build amd64

package standby

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

type threadRecord struct {
	Settings    threadSettings
	Fixed       threadFixed
	Priorities  priorities
	Affinity    affinityRecord
	Credentials credentialRecord
	Rseq        rseq
	Shared      threadShared

	Level uint64 `kernel:"thread_pid.level"`
	// IDs has an id and its namespace for each level.
	IDs     [mostLevels][2]uint64 `kernel:"thread_pid.numbers"`
	Flags   uint64                `kernel:"flags"`
	Pending uint64                `kernel:"pending.signal"`
	Restart uint64                `kernel:"restart_block.fn"`
	// Security is the start of the security modules' data. The cast is to any structure's first member.
	Security [8]uint64 `kernel:"real_cred.security>list_head:next"`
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
	Personality   uint64    `kernel:"personality"`
	// PrivilegeFlags has no_new_privs, and the barriers to speculation. Only the first is carried.
	PrivilegeFlags uint64 `kernel:"atomic_flags"`
}

// threadFixed is what no kind carries, so the standby must have the same from its start.
type threadFixed struct {
	SeccompMode        uint64 `kernel:"seccomp.mode"`
	SeccompFilters     uint64 `kernel:"seccomp.filter_count"`
	ParentDeathSignal  uint64 `kernel:"pdeath_signal"`
	MemoryPolicy       uint64 `kernel:"mempolicy|"`
	Ring               uint64 `kernel:"io_uring|"`
	CallDispatch       uint64 `kernel:"syscall_dispatch.selector|"`
	ThreadKeyring      uint64 `kernel:"real_cred.thread_keyring|"`
	ProcessKeyring     uint64 `kernel:"real_cred.process_keyring|"`
	UserNamespaceLevel uint64 `kernel:"real_cred.user_ns.level"`
}

// threadShared is the kernel's addresses of what every thread must share with the first.
type threadShared struct {
	Descriptors uint64 `kernel:"files"`
	Directory   uint64 `kernel:"fs"`
	Namespaces  uint64 `kernel:"nsproxy"`
}

const (
	robustListSize = 24
	// noNewPrivileges is PFA_NO_NEW_PRIVS.
	noNewPrivileges = 1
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
	Priorities  priorities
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
	t = thread{ID: r.ownID(), Settings: r.Settings, Fixed: r.Fixed, Priorities: r.Priorities.chosen(), Affinity: r.Affinity.chosen(e.processors)}
	name := bytesOf(&t.Settings.Name)
	clear(name[len(unix.ByteSliceToString(name)):])
	if t.Settings.AltStackSize == 0 {
		t.Settings.AltStackFlags = 0 // A thread that never had such a stack may or may not have SS_DISABLE.
	}
	t.Credentials, err = r.Credentials.credentials()
	return t, err
}

// threadKind carries every thread but the first, and the first one's credentials. A thread whose settings change is made
// again.
//
// If the source has given up privileges, the first thread does so at once, so that it opens files as the source did.
// Another thread then stays as the founder until the freeze, for whatever the source did before that.
type threadKind struct{ made map[int]thread }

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
	if k.made == nil {
		record, err := readOne[threadRecord](t.engine.threads, t.pid)
		if err != nil {
			return err
		}
		if t.fresh, err = t.engine.describeThread(&record); err != nil {
			return err
		}
		t.credentials = t.fresh.Credentials
	}
	if err := changeCredentials(t); err != nil {
		return err
	}
	wanted := make(map[int]thread, len(t.threads))
	var added []thread
	for i, th := range t.threads {
		if name := difference(th.Fixed, t.fresh.Fixed); name != "" {
			return refuse("thread %d has changed its %s", th.ID, name)
		}
		if (th.Settings.PrivilegeFlags^t.fresh.Settings.PrivilegeFlags)&^noNewPrivileges != 0 {
			return refuse("thread %d has changed its barriers to speculation", th.ID)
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

// changeCredentials gives the standby's first thread those of the source's.
func changeCredentials(t *Standby) error {
	wanted := t.threads[0].Credentials
	if wanted == t.credentials {
		return nil
	}
	if t.founder == t.pid {
		id := spareID(t.threads)
		if err := cloneThreads(t, t.pid, &t.credentials, []int{id}); err != nil {
			return err
		}
		t.founder, t.founderID = t.tids[id], id
	}
	wanted.apply(t.stub, &t.credentials)
	t.credentials = wanted
	return t.stub.run(t.pid)
}

// spareID returns one that no thread has, and that every host allows. If a thread takes it later, the move is refused.
func spareID(threads []thread) int {
	const smallestLimit = 32768 // This is PID_MAX_DEFAULT.
	id := smallestLimit - 1
	for slices.ContainsFunc(threads, func(th thread) bool { return th.ID == id }) {
		id--
	}
	return id
}

// threadLike returns the thread that should open a file again.
func (t *Standby) threadLike(o opener) int {
	if o == t.credentials.opener() {
		return t.pid
	}
	return t.founder
}

func startThreads(t *Standby, added []thread) error {
	if len(added) == 0 {
		return nil
	}
	ids := make([]int, len(added))
	for i, th := range added {
		ids[i] = th.ID
	}
	if err := cloneThreads(t, t.founder, &t.fresh.Credentials, ids); err != nil {
		return err
	}
	for _, th := range added {
		tid := t.tids[th.ID]
		if err := th.schedule(tid, &t.fresh); err != nil {
			return err
		}
		th.Settings.apply(t.stub, &t.fresh.Settings)
		th.Credentials.apply(t.stub, &t.fresh.Credentials)
		if err := t.stub.start(tid); err != nil {
			return err
		}
	}
	return t.stub.finish()
}

// apply adds the calls by which a thread that has the standby's first settings takes its own.
func (settings *threadSettings) apply(s *stub, from *threadSettings) {
	s.add(unix.SYS_PRCTL, unix.PR_SET_NAME, s.place(bytesOf(&settings.Name)))
	s.add(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, settings.TimerSlack)
	s.add(unix.SYS_SET_TID_ADDRESS, settings.TIDAddress)
	s.add(unix.SYS_SET_ROBUST_LIST, settings.RobustList, robustListSize)
	if settings.AltStackSize != 0 {
		s.add(unix.SYS_SIGALTSTACK, s.placeWords(settings.AltStack, settings.AltStackFlags, settings.AltStackSize))
	}
	if settings.Personality != from.Personality {
		s.add(unix.SYS_PERSONALITY, settings.Personality)
	}
	if settings.PrivilegeFlags&noNewPrivileges != 0 {
		s.add(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
}

// leaderKind ends the founder, and gives the first thread its settings. That waits for the freeze, since the other threads
// may inherit from it.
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
	if t.founder != t.pid {
		if err := t.stub.exit(t.founder); err != nil {
			return err
		}
		delete(t.tids, t.founderID)
		t.founder = t.pid
	}
	if err := t.threads[0].schedule(t.pid, &t.fresh); err != nil {
		return err
	}
	t.threads[0].Settings.apply(t.stub, &t.fresh.Settings)
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, t.process.Dumpable) // Each change of credentials has reset it.
	return t.stub.run(t.pid)
}
