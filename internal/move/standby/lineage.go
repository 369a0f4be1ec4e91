//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/linux/trace"
)

// This file finds the processes of a source's tree, and stops them.

// A parentRecord tells whether a thread has children. Their list is circular, so its two words are equal only if it is empty.
type parentRecord struct {
	Place     threadPlace
	Child     uint64 `kernel:"children.next"`
	NextChild uint64 `kernel:"children.next.next"`
}

// A kinRecord is read from a process's first thread.
type kinRecord struct {
	Run   programRun
	Place threadPlace
	// Program and VDSO are the same in a process and its forks, until either runs another program. CRIU opens the file again in each.
	Program      uint64 `kernel:"mm.exe_file.f_inode"`
	VDSO         uint64 `kernel:"mm.context.vdso"`
	ParentMemory uint64 `kernel:"real_parent.mm"`
	// Identity is what a socket keeps of the process that made it.
	Identity uint64 `kernel:"thread_pid"`

	Flags      uint64 `kernel:"flags"`
	ExitState  uint64 `kernel:"exit_state"`
	ExitSignal uint64 `kernel:"exit_signal"`
	IsTraced   uint64 `kernel:"ptrace"`
	Threads    uint64 `kernel:"signal.nr_threads"`
	// The status that a wait gives is the group's, if that has ended as one.
	OwnStatus   uint64 `kernel:"exit_code"`
	GroupStatus uint64 `kernel:"signal.group_exit_code"`
	SignalFlags uint64 `kernel:"signal.flags"`

	Name        [2]uint64 `kernel:"comm"`
	Credentials credentialRecord
}

// A programRun tells one process's run of one program from every other that has its id.
type programRun struct {
	Born   uint64 `kernel:"start_time"`
	Execs  uint64 `kernel:"self_exec_id"`
	Memory uint64 `kernel:"mm"`
}

func (r *kinRecord) isZombie() bool { return r.ExitState == exitZombie && r.Threads == 1 }

// exitZombie is EXIT_ZOMBIE.
const exitZombie = 0x20

// isSteady is false of a process that is ending, or in the midst of an exec.
func (r *kinRecord) isSteady() bool { return r.Flags&exiting == 0 && r.VDSO != 0 }

// wasContinued reports whether a wait with WCONTINUED would tell its parent of it.
func (r *kinRecord) wasContinued() bool {
	const continued = 2 // This is SIGNAL_STOP_CONTINUED.
	return r.SignalFlags&continued != 0
}

func (r *kinRecord) status() unix.WaitStatus {
	const endedAsGroup = 4 // This is SIGNAL_GROUP_EXIT.
	if r.SignalFlags&endedAsGroup != 0 {
		return unix.WaitStatus(r.GroupStatus)
	}
	return unix.WaitStatus(r.OwnStatus)
}

// A relative is a process of the tree, as one walk has found it.
type relative struct {
	pid int
	kin kinRecord
	// parent is nil for the first. parentThread is the own id of the thread whose child it is.
	parent       *relative
	parentThread int
	// threads has the caller's ids for its own.
	threads []int
	// These are its own ids. Either is zero if it is led from outside the PID namespace.
	group, session int
}

func (r *relative) id() int { return r.kin.Place.ownID() }

func (r *relative) descendsFrom(elder *relative) bool {
	return r.parent != nil && (r.parent.pid == elder.pid || r.parent.descendsFrom(elder))
}

func (r *relative) String() string {
	return fmt.Sprintf("process %d (%s)", r.id(), unix.ByteSliceToString(bytesOf(&r.kin.Name)))
}

// errVanished is for a process that has been collected since it was listed.
var errVanished = errors.New("the process has gone")

func (r *relative) readKin(e *Engine) error {
	all, err := peek.OfThread[kinRecord](e.kin, r.pid)
	if err != nil {
		return err
	}
	if len(all) != 1 {
		return errVanished
	}
	r.kin = all[0]
	return nil
}

func (r *relative) readLeaders() error {
	text, err := os.ReadFile(procPath(r.pid, "status"))
	if hasVanished(err) {
		return errVanished
	}
	if err != nil {
		return err
	}
	innermost := func(key string) (int, error) {
		_, rest, _ := strings.Cut(string(text), "\n"+key)
		line, _, _ := strings.Cut(rest, "\n")
		return strconv.Atoi(line[strings.LastIndexByte(line, '\t')+1:])
	}
	if r.group, err = innermost("NSpgid:"); err != nil {
		return err
	}
	r.session, err = innermost("NSsid:")
	return err
}

func hasVanished(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// listChildren returns them with only their ids and their parent. It notes the process's threads on the way.
func (r *relative) listChildren(e *Engine) (all []*relative, _ error) {
	threads, err := peek.OfProcess[parentRecord](e.parents, r.pid)
	if err != nil {
		return nil, err
	}
	r.threads = make([]int, len(threads))
	for i, th := range threads {
		r.threads[i] = th.Place.idAt(e.level)
		if th.Child == th.NextChild {
			continue
		}
		pids, err := childrenOf(th.Place.idAt(e.level))
		if err != nil && !hasVanished(err) {
			return nil, err
		}
		for _, pid := range pids {
			all = append(all, &relative{pid: pid, parent: r, parentThread: th.Place.ownID()})
		}
	}
	return all, nil
}

// childrenOf returns a thread's, with the newest last.
func childrenOf(tid int) (all []int, _ error) {
	text, err := os.ReadFile(procPath(tid, "task/%d/children", tid))
	if err != nil {
		return nil, err
	}
	for field := range strings.FieldsSeq(string(text)) {
		pid, err := strconv.Atoi(field)
		if err != nil {
			return nil, err
		}
		all = append(all, pid)
	}
	return all, nil
}

// A lineage has a tracer for each process of a tree, by the caller's id. They are started ahead of the freeze.
type lineage struct {
	engine *Engine
	root   int
	holds  map[int]*hold
	// clockCode is the first process's vDSO. Every other's is as long.
	clockCode trace.Code
	parking   *trace.Parking
}

// A hold is the thread that stops a process.
type hold struct {
	*tracer
	// stopped is nil unless it holds the process.
	stopped *trace.Frozen
	// zombie is when the process was born, once it has been found to have ended.
	zombie uint64
	// threads are those that the last walk has found.
	threads []int
}

func (l *lineage) holdOf(pid int) *hold {
	if l.holds[pid] == nil {
		l.holds[pid] = &hold{tracer: startTracer()}
	}
	return l.holds[pid]
}

// walk lists the tree a generation at a time, with parents first. If stops is set it stops each generation before it lists the
// next, since a parent in vfork stops only once its child has gone on. isSettled is false if a process has ended meanwhile,
// whose orphans may have been missed.
func (l *lineage) walk(stops bool) (all []*relative, isSettled bool, _ error) {
	isSettled = true
	for generation := []*relative{{pid: l.root}}; len(generation) > 0; {
		visits := make([]visit, len(generation))
		for i, r := range generation {
			visits[i] = visit{relative: r, hold: l.holdOf(r.pid), stops: stops}
		}
		if err := atOnce(visits, l.visit); err != nil {
			return nil, false, err
		}
		generation = nil
		for _, v := range visits {
			isSettled = isSettled && !v.hasVanished && !v.hasJustEnded
			if !v.hasVanished {
				all, generation = append(all, v.relative), append(generation, v.children...)
			}
		}
	}
	l.keepHolds(all)
	return all, isSettled, nil
}

// mostAtOnce is how many of a source's processes are worked on together.
var mostAtOnce = min(max(runtime.NumCPU(), 4), 8)

// atOnce returns the first error.
func atOnce[T any](all []T, f func(*T) error) error {
	if len(all) == 1 {
		return f(&all[0])
	}
	var jobs errgroup.Group
	jobs.SetLimit(mostAtOnce)
	for i := range all {
		jobs.Go(func() error { return f(&all[i]) })
	}
	return jobs.Wait()
}

// A visit is a walk's work on one process.
type visit struct {
	*relative
	hold  *hold
	stops bool

	children                  []*relative
	hasVanished, hasJustEnded bool
}

func (l *lineage) visit(v *visit) error {
	err := l.examine(v)
	if errors.Is(err, errVanished) && v.parent != nil {
		v.hasVanished = true
		return nil
	}
	return err
}

func (l *lineage) examine(v *visit) (err error) {
	switch {
	case !v.stops:
		err = v.readKin(l.engine)
	case v.parent == nil:
		err = v.hold.stop(v.pid, l.parking, l.clockCode)
	default:
		err = l.stopChild(v)
	}
	if err != nil {
		return err
	}
	if v.kin.isZombie() {
		v.hasJustEnded, v.hold.zombie = v.hold.zombie != v.kin.Run.Born, v.kin.Run.Born
	} else if v.children, err = v.listChildren(l.engine); err != nil {
		return err
	}
	v.hold.threads = v.threads
	if v.parent == nil && len(v.children) == 0 {
		return nil // A lone process's freeze is spared the rest.
	}
	if v.parent == nil && v.stops {
		if err := v.readKin(l.engine); err != nil {
			return err
		}
	}
	return v.readLeaders()
}

// stopChild returns once a process has stopped, or is a zombie that its parent has been told of.
func (l *lineage) stopChild(v *visit) error {
	const timeout = 250 * time.Millisecond // The rest of the tree is waiting.
	failure := errors.New("it is slow to end or to start a program, or its first thread has ended")
	var stoppedIn programRun
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if err := v.readKin(l.engine); err != nil {
			return err
		}
		switch {
		case v.hold.stopped != nil && v.kin.isSteady() && (stoppedIn == programRun{} || stoppedIn == v.kin.Run):
			return nil
		case v.hold.stopped != nil: // It has been killed, or had another vDSO by the time that it stopped.
			v.hold.restart()
		case v.kin.isZombie() && v.kin.IsTraced == 0:
			return nil
		case v.kin.isSteady():
			stoppedIn = v.kin.Run
			began := time.Now()
			err := v.hold.stop(v.pid, l.parking, trace.Code{Start: v.kin.VDSO, End: v.kin.VDSO + l.clockCode.End - l.clockCode.Start})
			if err == nil {
				deadline = deadline.Add(time.Since(began)) // A stop has its own bound, and one that was slow still counts.
				continue
			}
			failure = err
		}
		if errors.Is(failure, trace.ErrInHandler) { // On a busy host the thread must first get a processor.
			time.Sleep((timeout - time.Until(deadline)) / 2)
		}
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil) // It lasts as long as the timer's slack.
	}
	return fmt.Errorf("%v: %w", v.relative, failure)
}

// stop does nothing to a process that is stopped.
func (h *hold) stop(pid int, parking *trace.Parking, clockCode trace.Code) error {
	if h.stopped != nil {
		return nil
	}
	parked := parking.Take(pid)
	if parked != nil { // Only their own tracer can keep them from running.
		h.end()
		h.tracer = startTracerOn(parked.Run)
	}
	err := h.do(func() (err error) {
		h.stopped, err = trace.Freeze(pid, parked, clockCode, h.threads...)
		return err
	})
	if err != nil {
		h.restart()
	}
	return err
}

// restart frees a thread that was slow to stop, and gives a process that has ended back to its parent.
func (h *hold) restart() {
	h.end()
	h.tracer, h.stopped = startTracer(), nil
}

// stop stops every process, and lists them. If it fails, they run again.
func (l *lineage) stop() ([]*relative, error) {
	for {
		all, isSettled, err := l.walk(true)
		if err != nil {
			l.thaw()
			return nil, err
		}
		if isSettled {
			return all, nil
		}
	}
}

func (l *lineage) thaw() {
	var held []*hold
	for _, h := range l.holds {
		if h.stopped != nil {
			held = append(held, h)
			h.begin(func() error {
				h.stopped.Thaw()
				h.stopped = nil
				return nil
			})
		}
	}
	for _, h := range held {
		_ = h.await() // It cannot fail.
	}
}

// keepHolds ends the tracers of all other processes, unless they hold one that a later walk may find again.
func (l *lineage) keepHolds(all []*relative) {
	wanted := make(map[int]bool, len(all))
	for _, r := range all {
		wanted[r.pid] = true
	}
	for pid, h := range l.holds {
		if !wanted[pid] && h.stopped == nil {
			h.end()
			delete(l.holds, pid)
		}
	}
}

func (l *lineage) close() {
	l.thaw()
	l.keepHolds(nil)
}
