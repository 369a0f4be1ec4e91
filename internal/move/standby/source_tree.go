//go:build amd64

package standby

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/precopy"
)

// A SourceTree is the running task's end of a move: a process, and all below it. It is not safe for concurrent use.
type SourceTree struct {
	engine  *Engine
	options SourceOptions
	lineage lineage
	link    *outlet
	// all are the processes that the target has, with parents first. root is the first of them.
	root *Source
	all  []*Source
	// isTrial says that no target listens, and that nothing may stop the task.
	isTrial bool
	// writers are the processes that the last round found, for the throttle.
	writers precopy.Writers
	// stopped is nil unless the processes are.
	stopped []*relative
	// seen has those that the last round found steady, and is nil before the first.
	seen map[processKey]bool
	// failingSince has those whose last round has failed.
	failingSince map[processKey]time.Time
	observer     observer
	shared       map[sharedObject]*precopy.SharedPages
	// looks bounds how many snapshots are taken at once, since each more takes a program to be loaded.
	looks      chan struct{}
	fileEvents fileEvents
	ownCompany Company

	// The rest is this round's. found has every process, and unborn those that the target lacks.
	frozen                 bool
	found, unborn, zombies []*relative
	holders                fileHolders
	sharedBytes            uint64
}

// A processKey names a process for as long as it runs one program.
type processKey struct {
	pid int
	run programRun
}

func (r *relative) key() processKey { return processKey{r.pid, r.kin.Run} }

// childGrace is how long a child may have something that is not carried before that refuses the move. A child that ends or starts
// another program is read torn, and many that a standby cannot carry are soon gone, as a probe of the task's health is.
const childGrace = 200 * time.Millisecond

// A roundHeader starts each round.
type roundHeader struct {
	Frozen bool
	// Ended are the processes whose standbys must go, with children first.
	Ended []int
}

// NewSource starts to move a process and its descendants, and writes the preface. It stops each for a moment.
func (e *Engine) NewSource(pid int, to io.Writer, options SourceOptions) (*SourceTree, error) {
	tree := e.newSourceTree(pid, to, options)
	if err := tree.begin(); err != nil {
		tree.Close()
		return nil, err
	}
	return tree, nil
}

// Check returns the Refusal that a tree's rounds would give, if any. It neither stops nor changes a process.
func (e *Engine) Check(pid int, options SourceOptions) error {
	tree := e.newSourceTree(pid, io.Discard, options)
	defer tree.Close()
	tree.isTrial = true
	if err := tree.begin(); err != nil {
		return err
	}
	if _, err := tree.Round(); err != nil {
		return err
	}
	suspects := slices.Collect(maps.Keys(tree.failingSince))
	for slices.ContainsFunc(suspects, func(k processKey) bool { return !tree.failingSince[k].IsZero() }) {
		time.Sleep(childGrace / 8)
		if _, err := tree.Round(); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) newSourceTree(pid int, to io.Writer, options SourceOptions) *SourceTree {
	return &SourceTree{
		engine: e, options: options, lineage: lineage{engine: e, root: pid, holds: map[int]*hold{}, parking: options.Parking}, link: &outlet{to: to},
		failingSince: map[processKey]time.Time{}, looks: make(chan struct{}, mostAtOnce), shared: map[sharedObject]*precopy.SharedPages{},
	}
}

func (tree *SourceTree) begin() error {
	first := &relative{pid: tree.lineage.root}
	if err := first.readKin(tree.engine); err != nil {
		return err
	}
	tree.root = tree.newSource(first, nil)
	tree.all = []*Source{tree.root}
	if err := tree.root.open(); err != nil {
		return err
	}
	p := preface{Format: format, Kinds: kindNames(), Identity: Identity{Program: tree.root.program, PID: first.id()}, VDSO: tree.root.vdso}
	p.Origin = tree.root.origin()
	tree.lineage.clockCode = p.VDSO.Tasks.code()
	var err error
	if p.Clocks, p.ReadAt, err = readWithTimeOfDay(func() (Clocks, error) { return readClocks(first.pid) }); err != nil {
		return err
	}
	return tree.root.putNow(p)
}

// Round brings the standbys up to date while the task runs, and returns the bytes of memory that it sent. After an
// error the caller must Close.
func (tree *SourceTree) Round() (uint64, error) {
	if tree.frozen {
		return 0, errAfterFreeze
	}
	found, _, err := tree.lineage.walk(false)
	if err != nil {
		return 0, err
	}
	if !tree.isTrial {
		tree.writers.Set(pidsOf(found))
	}
	return tree.round(found)
}

func pidsOf(processes []*relative) []int {
	pids := make([]int, len(processes))
	for i, r := range processes {
		pids[i] = r.pid
	}
	return pids
}

var errAfterFreeze = errors.New("a move has only one freeze, and no round after it")

func (tree *SourceTree) round(found []*relative) (uint64, error) {
	if tree.options.Alone && len(found) > 1 {
		return 0, &Refusal{"threads", fmt.Sprintf("thread %d has a child", found[1].parentThread)}
	}
	if err := tree.root.put(roundHeader{tree.frozen, tree.reconcile(found)}); err != nil {
		return 0, err
	}
	tree.observer.beginRound(tree.frozen || len(tree.failingSince) > 0)
	for i, stage := range tree.root.stages {
		if err := tree.runStage(tree.all, i); err != nil {
			return 0, err
		}
		if err := stage.finish(ifFrozen(tree.frozen, "sent"), func(k treeKind) error { return k.sendAll(tree) }); err != nil {
			return 0, err
		}
	}
	bytes := tree.sharedBytes
	for _, s := range tree.all {
		bytes += s.pageBytes
		if s.failure == nil && tree.observer.isDue {
			delete(tree.failingSince, s.relative.key())
		}
	}
	return bytes, tree.root.stream.Flush()
}

// reconcile forgets the processes whose standbys no longer stand for them, and returns their ids. It notes those that need one.
func (tree *SourceTree) reconcile(found []*relative) (ended []int) {
	unknown := make(map[int]*relative, len(found))
	for _, r := range found[1:] {
		unknown[r.pid] = r
	}
	if len(found) > 1 { // Otherwise the walk has not read it.
		tree.root.relative = found[0]
	}
	kept := map[*Source]bool{tree.root: true}
	tree.all = slices.DeleteFunc(tree.all, func(s *Source) bool {
		if r := unknown[s.pid]; kept[s.parent] && s.isStill(r) {
			s.relative, kept[s] = r, true
			delete(unknown, s.pid)
		}
		if !kept[s] {
			ended = append(ended, s.relative.id())
			s.close()
		}
		return !kept[s]
	})
	slices.Reverse(ended)
	tree.noteUnborn(found, unknown)
	return ended
}

// isStill reports whether a child is what its standby was made as. No call can give a process another parent or session.
func (s *Source) isStill(r *relative) bool {
	was := s.relative
	if r == nil || s.failure != nil || r.kin.Run != was.kin.Run || r.session != was.session || r.kin.wasContinued() != was.kin.wasContinued() {
		return false
	}
	return r.parent.pid == s.parent.pid && r.parentThread == was.parentThread &&
		(s.parentThread == nil || s.parentThread == s.parent.threads.byID[r.parentThread])
}

// noteUnborn passes over a running process that is new since the last round, as most of those are gone by the next.
func (tree *SourceTree) noteUnborn(found []*relative, unknown map[int]*relative) {
	seen := make(map[processKey]bool, len(found))
	tree.found, tree.unborn, tree.zombies = found, nil, nil
	for _, r := range found {
		seen[r.key()] = r.kin.isSteady()
		switch {
		case unknown[r.pid] == nil:
		case r.kin.isZombie():
			tree.zombies = append(tree.zombies, r)
		case tree.frozen || r.kin.isSteady() && r.kin.Run.Memory != r.kin.ParentMemory && (tree.seen == nil || tree.seen[r.key()]):
			tree.unborn = append(tree.unborn, r)
		}
	}
	maps.DeleteFunc(tree.failingSince, func(k processKey, _ time.Time) bool { return !seen[k] })
	tree.seen = seen
}

// runStage has some processes send the kinds of one stage.
func (tree *SourceTree) runStage(sources []*Source, stage int) error {
	if len(sources) == 1 && sources[0] == tree.root {
		return tree.root.runStage(stage)
	}
	if err := tree.root.stream.Flush(); err != nil {
		return err
	}
	tree.link.beginFrames(len(sources))
	failure := tree.each(sources, func(s *Source) error {
		if err := s.runStage(stage); err != nil {
			return err
		}
		return s.stream.Flush()
	})
	if failure != nil {
		return failure
	}
	return tree.link.endFrames()
}

// each calls f for those of some processes that have not failed in this round, and returns a failure that must end the move.
// In the freeze each call is made by the process's tracer, which for the first process is the caller.
func (tree *SourceTree) each(sources []*Source, f func(*Source) error) error {
	live := slices.DeleteFunc(slices.Clone(sources), func(s *Source) bool { return s.failure != nil })
	children := slices.DeleteFunc(slices.Clone(live), func(s *Source) bool { return s == tree.root })
	var working sync.WaitGroup
	working.Go(func() {
		_ = atOnce(children, func(child **Source) error { // Each keeps its own failure.
			s := *child
			if tree.frozen {
				s.failure = tree.lineage.holds[s.pid].do(func() error { return f(s) })
			} else {
				s.failure = f(s)
			}
			return nil
		})
	})
	if len(children) < len(live) {
		tree.root.failure = f(tree.root)
	}
	working.Wait()
	for _, s := range live {
		if err := tree.judge(s.relative, s.failure); err != nil {
			return err
		}
	}
	return nil
}

// judge returns a process's failure, unless it is nil or may yet pass.
func (tree *SourceTree) judge(r *relative, failure error) error {
	if failure == nil || r.parent == nil {
		return failure
	}
	if tree.failingSince[r.key()].IsZero() {
		tree.failingSince[r.key()] = time.Now()
	}
	if tree.frozen || time.Since(tree.failingSince[r.key()]) > childGrace && r.isUnchanged(tree.engine) {
		return inProcess(r.String(), failure)
	}
	return nil
}

// isUnchanged reports whether a process still runs the program that the walk found it with.
func (r *relative) isUnchanged(e *Engine) bool {
	now := &relative{pid: r.pid}
	return now.readKin(e) == nil && now.key() == r.key() && now.kin.isSteady()
}

// Throttle keeps the task from running for a percentage of the time, until ctx ends. It must have returned before Stop.
func (tree *SourceTree) Throttle(ctx context.Context, percent *atomic.Int64) (held time.Duration) {
	return tree.writers.Throttle(ctx, percent)
}

// Stop stops every thread as its tracer, so the task runs on if the caller dies. It does nothing to a task that is stopped.
func (tree *SourceTree) Stop() error {
	if tree.stopped != nil {
		return nil
	}
	if err := tree.stopBetweenRequests(); err != nil {
		return fmt.Errorf("stop the task: %w", err)
	}
	for _, s := range tree.all {
		if err := s.awaitAIO(); err != nil {
			tree.Thaw()
			return fmt.Errorf("stop the task: %w", err)
		}
	}
	return nil
}

// Stopped returns the caller's ids for the processes that Stop has stopped, with parents first.
func (tree *SourceTree) Stopped() (pids []int) {
	for _, r := range tree.stopped {
		if !r.kin.isZombie() {
			pids = append(pids, r.pid)
		}
	}
	return pids
}

// Thaw undoes Stop.
func (tree *SourceTree) Thaw() {
	tree.fileEvents.close()
	tree.lineage.thaw()
	tree.stopped = nil
}

// Freeze is Stop, and then the last round. The caller must already hold the task's packets. If Freeze fails, the
// task runs again.
func (tree *SourceTree) Freeze() error {
	if tree.frozen {
		return errAfterFreeze
	}
	if err := tree.Stop(); err != nil {
		return err
	}
	err := tree.lineage.holds[tree.root.pid].do(tree.lastRound)
	if err != nil {
		_ = tree.options.awaitMemory() // The caller must not write to a task that runs.
		tree.Thaw()
	}
	return err
}

func (tree *SourceTree) lastRound() (err error) {
	tree.frozen = true
	if tree.root.stoppedAt, err = readClocks(tree.root.pid); err != nil {
		return err
	}
	if _, err := tree.round(tree.stopped); err != nil {
		return err
	}
	return tree.ownCompany.Check()
}

// Kill ends the frozen processes, which run no further instruction. Close must follow.
func (tree *SourceTree) Kill() (failure error) {
	if tree.stopped == nil || !tree.frozen {
		return errors.New("the task is not frozen, so it may have run since its last round")
	}
	for _, s := range slices.Backward(tree.all) {
		failure = errors.Join(failure, os.NewSyscallError("pidfd_send_signal", unix.PidfdSendSignal(s.pidfd, unix.SIGKILL, nil, 0)))
	}
	return failure
}

// Close ends the move. A task that has not been killed runs on as it was.
func (tree *SourceTree) Close() {
	tree.fileEvents.close()
	tree.lineage.close()
	tree.stopped = nil
	for _, s := range tree.all {
		s.close()
	}
	for _, pages := range tree.shared {
		pages.Close()
	}
	tree.all, tree.shared = nil, nil
}
