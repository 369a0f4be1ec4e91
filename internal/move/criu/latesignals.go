package criu

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// A signalWatch looks for signals that are sent to a frozen source's processes. Either engine reads the signals that wait only
// once, so a later one would end with the old copy. It aborts the move instead, and the task then gets the signal where it is.
// After the release that is too late. See journal/bugs/late-signals.md.
type signalWatch struct {
	processes []*watchedProcess
	// containers may be told to stop by their runtime, whose signal waits at perch-runc's gate.
	containers []*wrapper.Record
	// departures are the standbys', whose watches on files are looked at too. One hears what its copy was made too late for.
	departures departures
	// sending ends, by noteSent, when the last rounds are over. Until then those report a change to watched files themselves, with its reason.
	sending  context.Context
	noteSent context.CancelFunc
	cancel   context.CancelFunc
	ended    chan struct{}
}

type watchedProcess struct {
	pid  int
	name string
	// leader is nil until some signal has waited, or findLeaders has run, since to find it takes a walk of the machine's threads.
	leader *hidden.Thread
	// atStop are the signals that had been sent to it by then, which the move carries.
	atStop []unix.Signal
}

// watchSignals comes between the stop and the engine's reading.
func (p *Pipeline) watchSignals(t mover.Task) (err error) {
	p.endSignalWatch()
	if p.KeepHere == nil {
		return nil
	}
	w := &signalWatch{departures: p.departures, ended: make(chan struct{})}
	for _, tree := range p.trees {
		if tree.record != nil {
			w.containers = append(w.containers, tree.record)
		}
		if err := tree.eachProcess(w.add); err != nil {
			return err
		}
	}
	var ctx context.Context
	ctx, w.cancel = context.WithCancel(context.Background())
	w.sending, w.noteSent = context.WithCancel(ctx)
	p.signals = w
	go func() {
		defer close(w.ended)
		if w.await(ctx) {
			p.KeepHere(t) // If the move commits all the same, reportLateSignals says so.
		}
	}()
	return nil
}

func (w *signalWatch) add(pid int, s status) (err error) {
	process := &watchedProcess{pid: pid, name: s.name}
	w.processes = append(w.processes, process)
	process.atStop, err = process.sentSignals(s)
	return err
}

// await reports whether a signal has come before ctx ended. It looks less often at many processes, so that it takes little from
// the freeze, and at a copy that is kept for long.
func (w *signalWatch) await(ctx context.Context) bool {
	const restPerProcess, ageShare = 10 * time.Microsecond, 1000
	rest := max(time.Millisecond, time.Duration(len(w.processes))*restPerProcess)
	if w.departures != nil { // No release comes before the last rounds' end, and a signal will still be waiting then.
		const usualRounds = 50 * time.Millisecond
		wait.For(w.sending, usualRounds)
	}
	w.findLeaders()
	for began := time.Now(); wait.For(ctx, rest+time.Since(began)/ageShare); {
		if len(w.late()) > 0 || slices.ContainsFunc(w.containers, (*wrapper.Record).IsToldToStop) || w.sending.Err() != nil && w.departures.haveFileEvents() {
			return true
		}
	}
	return false
}

// findLeaders lets the looks at many processes do without /proc.
func (w *signalWatch) findLeaders() {
	const few = 4
	if len(w.processes) <= few {
		return
	}
	threads, _ := hiddenThreads(w.processes[0].pid) // Without them the looks are only slower.
	for _, process := range w.processes {
		if leader, found := threads[process.pid]; found {
			process.leader = &leader
		}
	}
}

// late describes the signals that have come since the stop. A process that cannot be read has been killed, and has none.
func (w *signalWatch) late() (all []string) {
	for _, process := range w.processes {
		if process.hasNone() {
			continue
		}
		s, err := readStatus(process.pid)
		if err != nil {
			continue
		}
		now, _ := process.sentSignals(s)
		for _, signal := range now[min(len(process.atStop), len(now)):] {
			all = append(all, fmt.Sprintf("signal %d to process %q", signal, process.name))
		}
	}
	return all
}

// moversSignals are those that a mover sends or arranges by itself, and SIGURG. Go's scheduler uses that, and an older runc in
// the foreground passes its own on.
var moversSignals = []unix.Signal{unix.SIGSTOP, unix.SIGCONT, unix.SIGKILL, unix.SIGCHLD, unix.SIGTRAP, unix.SIGURG}

func withoutMoversSignals(set uint64) uint64 {
	for _, signal := range moversSignals {
		set &^= 1 << (signal - 1)
	}
	return set
}

// hasNone is a quick look, which can only rule signals out.
func (w *watchedProcess) hasNone() bool {
	if w.leader == nil {
		return false
	}
	set, err := w.leader.WaitingSignals()
	return err == nil && withoutMoversSignals(set) == 0
}

// sentSignals leaves out those of timers and other events, whose causes move with the task.
func (w *watchedProcess) sentSignals(s status) ([]unix.Signal, error) {
	if withoutMoversSignals(s.pending) == 0 {
		return nil, nil
	}
	if w.leader == nil {
		threads, err := hiddenThreads(w.pid)
		if err != nil {
			return nil, err
		}
		leader, found := threads[w.pid]
		if !found {
			return nil, fmt.Errorf("process %q has ended in the freeze", w.name)
		}
		w.leader = &leader
	}
	all, err := w.leader.SentSignals()
	return slices.DeleteFunc(all, func(signal unix.Signal) bool { return slices.Contains(moversSignals, signal) }), err
}

// endSignalWatch returns the one that it has ended, or nil.
func (p *Pipeline) endSignalWatch() *signalWatch {
	w := p.signals
	if w != nil {
		w.cancel()
		<-w.ended
	}
	p.signals = nil
	return w
}

// reportLateSignals comes before a copy is killed.
func (p *Pipeline) reportLateSignals(t mover.Task) {
	w := p.endSignalWatch()
	if w == nil || t.Fate != mover.Moved {
		return
	}
	for _, late := range w.late() {
		fmt.Fprintf(os.Stderr, "perch: %s came as task %v left this host, and has not reached it\n", late, t.ID)
	}
}
