//go:build amd64

package standby

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/move/part/fileids"
)

// A StandbyTree is the stopped copy of a task's processes. They are killed if their mover ends before Release.
type StandbyTree struct {
	engine  *Engine
	options TargetOptions
	link    *bufio.Reader
	// all has parents first, and byID has the same by their own ids. root is the first, whose tracer runs the rounds.
	root    *Standby
	all     []*Standby
	byID    map[int]*Standby
	ids     idChooser
	objects targetObjects
	// unshared adds up that of all.
	unshared atomic.Int64
	// looks bounds how many snapshots are taken at once, since each more takes a program to be loaded.
	looks  chan struct{}
	frozen bool
	// changedDirectories has the paths of those in which a standby has made a name.
	changedDirectories sync.Map
	// enlargedPipes has those that are larger than their sources, as pipeAt gives them.
	enlargedPipes sync.Map
	// libraryIDs are those that have been written ahead.
	libraryIDs fileids.Ahead
	subscribes atomic.Bool
	// decision takes whether to release it, and outcome gives the result.
	decision chan bool
	outcome  chan error
}

// Receive builds standbys from what a [SourceTree] writes, and returns once they equal the frozen processes. The caller must
// hold their packets until Release. After an error nothing is left of them. Closing from ends a Receive that waits.
func (e *Engine) Receive(from io.Reader, options TargetOptions) (*StandbyTree, error) {
	if options.AwaitFiles != nil {
		options.AwaitFiles = sync.OnceValue(options.AwaitFiles) // Each process waits for them.
	}
	tree := &StandbyTree{
		engine: e, options: options, link: bufio.NewReaderSize(from, streamBuffer), byID: map[int]*Standby{},
		ids: idChooser{spares: map[int]bool{}}, objects: targetObjects{all: map[sharedObject]*targetObject{}},
		looks: make(chan struct{}, mostAtOnce), decision: make(chan bool), outcome: make(chan error),
	}
	tree.root = tree.newStandby(nil)
	go func() {
		tree.outcome <- spare.Thread(tree.serve)
		tree.close() // To unmap shared memory takes too long for the freeze.
	}()
	if err := <-tree.outcome; err != nil {
		return nil, err
	}
	// These steps may fail, so they must not wait for Release. By then the caller has frozen the standbys' cgroup, and
	// under cgroup v1 a frozen process cannot be killed.
	for _, t := range tree.all {
		if err := errors.Join(t.awaitRoom(), t.resumeLines()); err != nil {
			return nil, errors.Join(err, tree.Discard())
		}
	}
	return tree, nil
}

// serve is the whole life of the first standby's tracer.
func (tree *StandbyTree) serve() error {
	if err := tree.build(); err != nil {
		return errors.Join(err, tree.kill())
	}
	tree.outcome <- nil
	if release := <-tree.decision; !release {
		return tree.kill()
	}
	return errors.Join(tree.each(tree.all, (*Standby).release)...)
}

func (tree *StandbyTree) build() error {
	var p preface
	if err := tree.root.get(&p); err != nil {
		return fmt.Errorf("read the preface: %w", err)
	}
	if p.Format != format {
		return &Refusal{"stream", fmt.Sprintf("it has format %d, and this host reads %d", p.Format, format)}
	}
	if err := checkKinds(p.Kinds); err != nil {
		return err
	}
	tree.add(tree.root, p.PID)
	if err := tree.root.launch(p); err != nil {
		return inKind("program", err)
	}
	for !tree.frozen {
		if err := tree.round(); err != nil {
			return err
		}
	}
	return nil
}

func (tree *StandbyTree) add(t *Standby, id int) {
	t.ownPID, t.frozen, tree.byID[id], tree.all = id, tree.frozen, t, append(tree.all, t)
}

func (tree *StandbyTree) round() error {
	var header roundHeader
	if err := tree.root.get(&header); err != nil {
		return fmt.Errorf("read a round: %w", err)
	}
	tree.frozen = header.Frozen
	for _, id := range header.Ended {
		if err := tree.end(id); err != nil {
			return fmt.Errorf("end the standby of process %d: %w", id, err)
		}
	}
	for _, t := range tree.all {
		// The source has had time to give up a child that it read torn.
		if t.failure != nil && (tree.frozen || time.Since(t.failedAt) > childGrace) {
			return t.explainFailure()
		}
		t.frozen = tree.frozen
	}
	for i, stage := range tree.root.stages {
		if err := tree.runStage(tree.all, i); err != nil {
			return err
		}
		if err := stage.finish(ifFrozen(tree.frozen, "given"), func(k treeKind) error { return k.receiveAll(tree) }); err != nil {
			return err
		}
	}
	return nil
}

// runStage has some standbys apply the kinds of one stage. One that fails in a running round is left as it is, and passes over
// the rest of its stream.
func (tree *StandbyTree) runStage(standbys []*Standby, stage int) error {
	if len(standbys) == 1 && standbys[0] == tree.root {
		return tree.root.runStage(stage)
	}
	queues := make(map[int]chan *[]byte, len(standbys))
	for _, t := range standbys {
		t.stream.frames = make(chan *[]byte, queuedFrames)
		queues[t.ownPID] = t.stream.frames
	}
	var hasFailed atomic.Bool
	var unread error
	var dealer sync.WaitGroup
	dealer.Go(func() { unread = dealFrames(tree.link, queues, &hasFailed) })
	failures := tree.each(standbys, func(t *Standby) (fatal error) {
		if t.failure == nil {
			t.fail(t.runStage(stage))
		}
		if t.hasFailedTheMove() && !hasFailed.Swap(true) { // Any later failure may only follow from this one.
			fatal = t.explainFailure()
		}
		if t.stream.endFrames() && t.failure == nil {
			return fmt.Errorf("the stream has too much for process %d", t.ownPID)
		}
		return fatal
	})
	dealer.Wait()
	return cmp.Or(cmp.Or(failures...), unread)
}

// each calls f for some standbys at once, on their tracers.
func (tree *StandbyTree) each(standbys []*Standby, f func(*Standby) error) []error {
	failures := make([]error, len(standbys))
	for _, t := range standbys {
		if t != tree.root {
			t.tracer.begin(func() error { return f(t) })
		}
	}
	for i, t := range standbys { // The first process is first.
		if t == tree.root {
			failures[i] = f(t)
		} else {
			failures[i] = t.tracer.await()
		}
	}
	return failures
}

// do calls f on a standby's tracer. It is for the tree's own steps, which are made by the first standby's.
func (t *Standby) do(f func() error) error {
	if t.tracer == nil {
		return f()
	}
	return t.tracer.do(f)
}

// fail notes a failure, unless that is nil.
func (t *Standby) fail(err error) {
	if err != nil {
		t.failure, t.failedAt = err, time.Now()
	}
}

func (t *Standby) hasFailedTheMove() bool { return t.failure != nil && (t.frozen || t.parent == nil) }

func (t *Standby) explainFailure() error {
	if t.parent == nil {
		return t.failure
	}
	return inProcess(fmt.Sprint("process ", t.ownPID), t.failure)
}

// end kills a child that has none of its own, and has its parent collect it.
func (tree *StandbyTree) end(id int) error {
	t := tree.byID[id]
	if t == nil || t == tree.root {
		return errors.New("there is no such child")
	}
	t.silenceAll()
	err := t.do(t.kill)
	tree.ids.release(t.founderID)
	tree.unshared.Add(-int64(t.unshared))
	t.close()
	delete(tree.byID, id)
	tree.all = slices.DeleteFunc(tree.all, func(other *Standby) bool { return other == t })
	if err == nil && t.parent.failure == nil {
		err = t.parent.do(func() error { return t.parent.collect(t.parent.pid) })
	}
	if err == nil && t.failure != nil { // It could not collect its own children, whom its end has left to the first process.
		err = tree.root.collect(tree.root.pid)
	}
	return err
}

// kill takes children first, since the first process of a namespace waits for their tracers.
func (tree *StandbyTree) kill() (failure error) {
	for _, t := range tree.all { // Any of them may be the last to close a connection.
		t.silenceAll()
	}
	for o, made := range tree.objects.all { // The namespace may be a pod's, and outlast them.
		tree.removeSegment(o)
		made.close()
	}
	tree.objects.all = nil
	for _, t := range slices.Backward(tree.all) {
		failure = errors.Join(failure, t.do(t.kill))
		t.close() // The end of its tracer also kills any stand-in that a failure has left.
	}
	tree.all = nil
	return failure
}

func (tree *StandbyTree) close() {
	for _, t := range tree.all {
		t.close()
	}
	for _, made := range tree.objects.all {
		made.close()
	}
}

// PID returns the caller's id for the first process.
func (tree *StandbyTree) PID() int { return tree.root.pid }

// PIDs returns the caller's id for each process, by its own. It is for before Release.
func (tree *StandbyTree) PIDs() map[int]int {
	all := make(map[int]int, len(tree.all))
	for _, t := range tree.all {
		all[t.ownPID] = t.pid
	}
	return all
}

// Release lets the standbys run. Exactly one call of Release or Discard must follow Receive.
func (tree *StandbyTree) Release() error {
	tree.decision <- true
	return <-tree.outcome
}

// Discard kills the standbys, which send nothing to their peers as they end.
func (tree *StandbyTree) Discard() error {
	tree.decision <- false
	return <-tree.outcome
}

// collect has a thread wait for all its process's children that have ended. It must not follow the making of the task's zombies.
func (t *Standby) collect(tid int) error {
	t.hasLostChild = true
	for {
		const anyChild = ^uint64(0)
		id, err := t.stub.try(tid, unix.SYS_WAIT4, anyChild, 0, unix.WALL|unix.WNOHANG, 0)
		if err != nil || id <= 0 {
			return err
		}
	}
}
