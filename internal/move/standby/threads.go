//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"slices"
	"sort"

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

	Tiles tileRecord

	Address uint64 `kernel:"(address)"`
	threadPlace
	Flags   uint64 `kernel:"flags"`
	Pending uint64 `kernel:"pending.signal"`
	// Security is the start of the security modules' data. The cast is to any structure's first member.
	Security [8]uint64 `kernel:"real_cred.security>list_head:next"`
}

// A threadPlace is where a thread is among the PID namespaces.
type threadPlace struct {
	Level uint64 `kernel:"thread_pid.level"`
	// IDs has an id and its namespace for each level.
	IDs [mostLevels][2]uint64 `kernel:"thread_pid.numbers"`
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
	Policy        memoryPolicy
	// PrivilegeFlags has no_new_privs, and the barriers to speculation. Only the first is carried.
	PrivilegeFlags uint64 `kernel:"atomic_flags"`
}

// threadFixed is what no kind carries, so the standby must have the same from its start.
type threadFixed struct {
	SeccompMode        uint64 `kernel:"seccomp.mode"`
	SeccompFilters     uint64 `kernel:"seccomp.filter_count"`
	ParentDeathSignal  uint64 `kernel:"pdeath_signal"`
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
	// ringWorker is PF_IO_WORKER. The kernel starts such threads for an io_uring, whenever it needs one.
	ringWorker = 0x10
)

func (p *threadPlace) idAt(level uint64) int { return int(uint32(p.IDs[min(level, mostLevels-1)][0])) }
func (p *threadPlace) ownID() int            { return p.idAt(p.Level) }

// A thread is a record as another host understands it.
type thread struct {
	ID          int
	Settings    threadSettings
	Fixed       threadFixed
	Priorities  priorities
	Credentials credentials
	Rseq        rseq
	Tiles       tileUse
	// Affinity is empty unless the thread has chosen its processors. It has the bytes of a set.
	Affinity string
}

// listThreads leaves out those that run no more of the program, or never did.
func (e *Engine) listThreads(pid int) ([]threadRecord, error) {
	records, err := peek.OfProcess[threadRecord](e.threads, pid)
	return programsThreads(records), err
}

func programsThreads(records []threadRecord) []threadRecord {
	return slices.DeleteFunc(records, func(r threadRecord) bool { return r.Flags&(exiting|ringWorker) != 0 || r.ownID() == 0 })
}

func (e *Engine) describeThread(r *threadRecord) (t thread, err error) {
	t = thread{ID: r.ownID(), Rseq: r.Rseq, Tiles: r.Tiles.use(), Settings: r.Settings, Fixed: r.Fixed, Priorities: r.Priorities.chosen(), Affinity: r.Affinity.chosen(e.processors)}
	name := bytesOf(&t.Settings.Name)
	clear(name[len(unix.ByteSliceToString(name)):])
	if t.Settings.AltStackSize == 0 {
		t.Settings.AltStackFlags = 0 // A thread that never had such a stack may or may not have SS_DISABLE.
	}
	t.Credentials, err = r.Credentials.credentials()
	return t, err
}

// sourceThreads are those that the target has been told of.
type sourceThreads struct {
	byID map[int]*sourceThread
	// byAddress has the same by the kernel's addresses, and all has them in order, with the first thread first.
	byAddress map[uint64]*sourceThread
	all       []*sourceThread
	// news has those that are new in this round, and the first thread.
	news []thread
}

type sourceThread struct {
	thread
	// tid is the caller's id for it, and pending has the signals that wait for it.
	tid     int
	pending uint64
	// The rest is the context that has been sent.
	general   generalState
	vectors   []byte
	keyRights uint32
}

// endedKind ends the threads that the source no longer has, and those whose settings have changed, which are made again.
// It comes before the areas, since the kernel writes to a thread's rseq area as that runs to its end.
type endedKind struct{}

func (endedKind) send(s *Source) error {
	records, err := s.listThreads()
	if err != nil {
		return err
	}
	records = programsThreads(records)
	if len(records) == 0 || records[0].idAt(s.engine.level) != s.pid {
		return refuse("the first has ended")
	}
	earlier, rseqs := s.threads.byID, make(map[uint64]bool, len(records))
	s.threads = sourceThreads{byID: make(map[int]*sourceThread, len(records)), byAddress: make(map[uint64]*sourceThread, len(records))}
	for i := range records {
		r := &records[i]
		s.placeInTree(r, i == 0)
		th, err := s.engine.describeThread(r)
		if err == nil {
			err = s.checkThread(r, &records[0])
		}
		if !s.frozen && i > 0 && (err != nil && s.hasEnded(r) || !s.hadMemoryOf(r) || r.Rseq.isTorn(rseqs)) {
			continue
		}
		rseqs[r.Rseq.Address] = true
		if err != nil {
			return err
		}
		known := earlier[th.ID]
		if i == 0 || known == nil || known.thread != th {
			known = &sourceThread{thread: th}
			s.threads.news = append(s.threads.news, th)
		}
		known.tid, known.pending = r.idAt(s.engine.level), r.Pending
		s.threads.byID[th.ID], s.threads.byAddress[r.Address] = known, known
		s.threads.all = append(s.threads.all, known)
	}
	var ended []int
	for id, th := range earlier {
		if s.threads.byID[id] != th && th.tid != s.pid {
			ended = append(ended, id)
		}
	}
	return s.put(ended)
}

// placeInTree takes from a record what means something else in a child than in the first process.
func (s *Source) placeInTree(r *threadRecord, isFirst bool) {
	if s.parent == nil {
		if isFirst {
			s.givenProcessors = r.Affinity.Parents
		}
		return
	}
	r.Affinity.Parents = s.givenProcessors // Those of its own parent may be that one's choice.
	if isFirst {
		s.deathSignal, r.Fixed.ParentDeathSignal = r.Fixed.ParentDeathSignal, 0
	}
}

// hadMemoryOf reports whether a thread's rseq area is among this round's areas. A thread that is newer waits for the next.
func (s *Source) hadMemoryOf(r *threadRecord) bool {
	if r.Rseq.Address == 0 {
		return true
	}
	areas, _ := s.listAreas() // The survey has met any failure.
	i := sort.Search(len(areas), func(i int) bool { return areas[i].End > r.Rseq.Address })
	return i < len(areas) && areas[i].Start <= r.Rseq.Address && areas[i].Flags&unix.PROT_WRITE != 0 && areas[i].File.Open == 0
}

func (endedKind) receive(t *Standby) error {
	var ended []int
	if err := t.get(&ended); err != nil {
		return err
	}
	for _, id := range ended {
		th := t.threads[id]
		if th == nil {
			return fmt.Errorf("the stream ends thread %d, which the standby lacks", id)
		}
		if err := th.recall(); err != nil {
			return err
		}
		if err := t.stub.exit(th.tid, 0); err != nil {
			return err
		}
		delete(t.threads, id)
		delete(t.tids, id)
		if err := t.rseqs.remove(t, th.Rseq); err != nil {
			return err
		}
	}
	return nil
}

// A standbyThread is one that stands for a thread of the source's.
type standbyThread struct {
	thread
	tid int
	// general is nil until it has been sent, and hasGeneral says that the thread has been given it.
	general    *generalState
	hasGeneral bool
}

// threadKind starts the new threads, and gives the first thread its credentials.
//
// If the source has given up privileges, the first thread does so at once, so that it opens files as the source did.
// Another thread then stays as the founder until the freeze, for whatever the source did before that.
type threadKind struct{}

func (threadKind) send(s *Source) error { return s.putNow(s.threads.news) }

// hasEnded reports whether a record may have been read as its thread was taken apart.
func (s *Source) hasEnded(r *threadRecord) bool {
	now, err := readOne[threadRecord](s.engine.threads, r.idAt(s.engine.level))
	return err != nil || now.Flags&exiting != 0
}

func (s *Source) checkThread(r, first *threadRecord) error {
	switch word := s.engine.landlockWord; {
	case r.Level >= mostLevels:
		return refuse("it is %d PID namespaces deep", r.Level)
	case word >= 0 && r.Security[word] != 0:
		return refuse("thread %d is in a Landlock domain", r.ownID())
	case r.Shared != first.Shared:
		return refuse("thread %d has its own %s", r.ownID(), difference(r.Shared, first.Shared))
	}
	return nil
}

func (threadKind) receive(t *Standby) error {
	var news []thread
	if err := t.get(&news); err != nil {
		return err
	}
	if len(news) == 0 || news[0].ID != t.ownPID {
		return errors.New("the first thread is not first in the stream")
	}
	if t.threads == nil {
		record, err := readOne[threadRecord](t.engine.threads, t.pid)
		if err != nil {
			return err
		}
		if t.fresh, err = t.engine.describeThread(&record); err != nil {
			return err
		}
		t.credentials, t.threads = t.fresh.Credentials, map[int]*standbyThread{}
	}
	for _, th := range news {
		if name := difference(th.Fixed, t.fresh.Fixed); name != "" {
			return refuse("thread %d has changed its %s", th.ID, name)
		}
		if (th.Settings.PrivilegeFlags^t.fresh.Settings.PrivilegeFlags)&^noNewPrivileges != 0 {
			return refuse("thread %d has changed its barriers to speculation", th.ID)
		}
	}
	t.threads[t.ownPID] = &standbyThread{thread: news[0], tid: t.pid}
	if err := changeCredentials(t, news); err != nil {
		return err
	}
	if err := permitTiles(t, news); err != nil {
		return err
	}
	return startThreads(t, news[1:])
}

// changeCredentials gives the standby's first thread those of the source's.
func changeCredentials(t *Standby, news []thread) error {
	wanted := news[0].Credentials
	if wanted == t.credentials {
		return nil
	}
	if t.founder == t.pid {
		id := t.tree.ids.reserve(t, news)
		if err := cloneThreads(t, t.pid, &t.credentials, []int{id}); err != nil {
			return err
		}
		t.founder, t.founderID = t.tids[id], id
	}
	wanted.apply(t.stub, &t.credentials)
	t.credentials = wanted
	return t.stub.run(t.pid)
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
		t.threads[th.ID] = &standbyThread{thread: th, tid: tid}
		if err := errors.Join(th.schedule(tid, &t.fresh), th.Tiles.touch(t.stub, tid)); err != nil {
			return err
		}
	}
	return t.rseqs.add(t, added, func() error {
		for _, th := range added {
			th.Settings.apply(t.stub, &t.fresh.Settings)
			th.Credentials.apply(t.stub, &t.fresh.Credentials)
			th.Rseq.register(t.stub)
			if err := t.stub.start(t.tids[th.ID]); err != nil {
				return err
			}
		}
		return t.stub.finish()
	})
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
	if settings.Policy != from.Policy {
		settings.Policy.apply(s)
	}
	if settings.Personality != from.Personality {
		s.add(unix.SYS_PERSONALITY, settings.Personality)
	}
	if settings.PrivilegeFlags&noNewPrivileges != 0 {
		s.add(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	}
}

// forgetRobustLists empties those of a standby that is to be killed. The kernel would mark each mutex in them as abandoned,
// even in a shared file, though the source still holds it. No round would undo that in shared memory, which
// outlives a child's standby.
func forgetRobustLists(t *Standby) {
	for _, th := range t.threads {
		head := th.Settings.RobustList
		// A head in shared memory belongs to other standbys too. See fileKind.
		if a := t.areaAt(head); head != 0 && (t.frozen || a != nil && !a.isShared()) {
			empty := [3]uint64{head}
			_ = writePages(t, bytesOf(&empty), head) // If it has no such memory, it has no list.
		}
	}
}

// leaderKind ends the founder, and gives the first thread its settings and directory. That waits for the freeze, since the other threads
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
	first := t.threads[t.ownPID]
	if err := first.Tiles.touch(t.stub, t.pid); err != nil {
		return err
	}
	// The directory may have come only with the last of the task's files.
	t.stub.add(unix.SYS_CHDIR, t.stub.place([]byte(t.process.Directory)))
	if t.founder != t.pid {
		if err := t.stub.run(t.founder); err != nil {
			return err
		}
		if err := t.stub.exit(t.founder, 0); err != nil {
			return err
		}
		delete(t.tids, t.founderID)
		t.founder = t.pid
	}
	if err := first.schedule(t.pid, &t.fresh); err != nil {
		return err
	}
	first.Settings.apply(t.stub, &t.fresh.Settings)
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, number(t.process.NoHugePages))
	if t.process.IsSubreaper {
		t.stub.add(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, 1)
	}
	t.stub.add(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, t.process.Dumpable) // Each change of credentials has reset it.
	return t.stub.run(t.pid)
}
