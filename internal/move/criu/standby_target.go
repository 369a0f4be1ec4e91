package criu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/standby"
	"perch.example/perch/mover"
)

// This file has the target's half of a move by standbys.

// A standbyTarget is a workload's part in one tree's arrival.
type standbyTarget interface {
	// launch is a [standby.Launcher].
	launch(standby.Identity) (pid int, err error)
	// launched follows once the standby waits for its first round. No round changes the task's files meanwhile.
	launched(ctx context.Context) error
	// arrange gives the standby its source's surroundings: once before the rounds, and again in the freeze.
	arrange(surroundings) error
	// checkMounts follows the last of the task's files. To mirror a rename, their carrier may have removed a directory that had a mount
	// below it.
	checkMounts() error
	// hold keeps the finished standby from running when its tracer has let go, until the workload's Resume.
	hold() error
	close()
}

// A standbyArrival is one tree that a standby carries.
type standbyArrival struct {
	workload standbyTarget
	// checkMounts makes the workload's check once. That waits for a lock of the whole machine's, so it begins while the standby is finished.
	checkMounts func() error
	in          *relay
	// ended is closed once the engine has given a standby or a failure.
	ended   chan struct{}
	standby *standby.StandbyTree
	failure error
	pid     int
	// processes are those of the finished tree.
	processes []precopy.Process
	// subscribes says that the finished tree hears of changes to its network.
	subscribes bool
	// pending counts the streams of the freeze that must be applied before the standby's last areas.
	pending   sync.WaitGroup
	unapplied error
	databases databases
	loaders   loaders
}

type arrivals []*standbyArrival

// An opening is what a source sends of one tree before its rounds.
type opening struct{ engine, surroundings bytes.Buffer }

func keepIn(b *bytes.Buffer) func(io.Reader) error {
	return func(from io.Reader) error {
		_, err := b.ReadFrom(from)
		return err
	}
}

// launchStandbys starts one for each tree.
func (p *Pipeline) launchStandbys(ctx context.Context, openings []opening) error {
	host, can := p.workload.(standbyHost)
	if !can {
		return errors.New("the target cannot start a standby of such a task")
	}
	engine, err := standbyEngine()
	if err != nil {
		return err
	}
	var jobs errgroup.Group
	for i, tree := range p.trees {
		a := &standbyArrival{workload: host.standbyTarget(tree), in: newRelay(), ended: make(chan struct{})}
		a.checkMounts = sync.OnceValue(a.workload.checkMounts)
		p.arrivals = append(p.arrivals, a)
		go a.build(engine, func(paths []string) (func(bool), error) { return notePassingNames(p.GhostNotes, tree, paths) })
		jobs.Go(func() error {
			if err := a.receiveRounds(&openings[i].engine); err != nil {
				return err
			}
			if err := a.receiveSurroundings(&openings[i].surroundings); err != nil {
				return err
			}
			return a.workload.launched(ctx)
		})
	}
	defer stamp.At("target: launched")
	return jobs.Wait()
}

func (a *standbyArrival) build(engine *standby.Engine, noteNames func([]string) (func(bool), error)) {
	defer close(a.ended)
	a.standby, a.failure = engine.Receive(a.in, standby.TargetOptions{
		Launch: func(id standby.Identity) (_ int, err error) {
			a.pid, err = a.workload.launch(id)
			return a.pid, err
		},
		AwaitFiles: func() error {
			a.pending.Wait()
			return a.unapplied
		},
		NoteNames: noteNames,
	})
}

// receiveRounds returns once the standby has all that a stream brings, so no freeze begins while the target is behind.
func (a *standbyArrival) receiveRounds(from io.Reader) error {
	if a.in.lend(from, a.ended) {
		return nil
	}
	return mover.Fallback(cmp.Or(a.failure, errors.New("the source sent its last round before the freeze")))
}

func (a *standbyArrival) receiveSurroundings(from io.Reader) error {
	var s surroundings
	if err := s.read(from); err != nil {
		return err
	}
	a.databases, a.loaders = s.Databases, s.Loaders
	return mover.Fallback(a.workload.arrange(s))
}

// restoreStandbys is the restore of such a move.
func (p *Pipeline) restoreStandbys(t mover.Task, state io.Reader, streams readers) error {
	defer p.urgency.raiseParents()() // The standby makes several calls for the mover.
	for i, a := range p.arrivals {
		streams[surroundingsStream(p.trees[i])] = a.receiveSurroundings
	}
	giveUp := p.arrivals.awaitAll(streams)
	var jobs errgroup.Group
	var lastRounds []*backlog
	var unreceived error
	received := make(chan struct{})
	for i, a := range p.arrivals {
		lastRound := newBacklog()
		streams[standbyStream(p.trees[i])], lastRounds = lastRound.fill, append(lastRounds, lastRound)
		jobs.Go(func() error {
			return a.finish(lastRound, func() error {
				<-received // The source's footprint is among the images.
				if unreceived != nil {
					return unreceived
				}
				return finishMemory(p.images(p.trees[i]), a.processes, a.loaders)
			})
		})
	}
	unreceived = p.receive(state, streams)
	close(received)
	stamp.At("target: received")
	giveUp(cmp.Or(unreceived, errors.New("the source has left a stream out")))
	for _, lastRound := range lastRounds {
		lastRound.end()
	}
	for i := 0; i < len(p.arrivals) && unreceived == nil; i++ {
		jobs.Go(p.arrivals[i].checkMounts)
	}
	unfinished := jobs.Wait()
	if err := cmp.Or(unreceived, mover.Fallback(unfinished)); err != nil {
		return err
	}
	for i, a := range p.arrivals {
		p.trees[i].Root = a.pid
	}
	defer stamp.At("target: completed")
	if err := p.applyRules(t); err != nil {
		return err
	}
	for i, a := range p.arrivals {
		if !a.subscribes {
			continue
		}
		if err := dropNetworkNews(p.trees[i]); err != nil {
			return err
		}
	}
	return nil
}

// awaitAll has the standbys wait for some streams, whose readers it wraps. giveUp ends the wait for any that never began.
func (all arrivals) awaitAll(streams readers) (giveUp func(error)) {
	var mu sync.Mutex
	open := map[string]bool{}
	end := func(name string, err error) {
		mu.Lock()
		defer mu.Unlock()
		if !open[name] {
			return
		}
		delete(open, name)
		for _, a := range all {
			a.unapplied = cmp.Or(a.unapplied, err)
			a.pending.Done()
		}
	}
	var names []string
	for name, read := range streams {
		open[name], names = true, append(names, name)
		streams[name] = func(from io.Reader) error {
			err := read(from)
			end(name, err)
			stamp.Detail("target: applied " + name)
			return err
		}
	}
	for _, a := range all {
		a.pending.Add(len(names))
	}
	return func(err error) {
		for _, name := range names {
			end(name, err)
		}
	}
}

// finish applies the last round, and leaves the standby to its workload. So the copy outlives this process. finishMemory runs beside
// the last of that.
func (a *standbyArrival) finish(lastRound io.Reader, finishMemory func() error) error {
	if a.in.lend(lastRound, a.ended) {
		return errors.New("the standby's last round was cut short")
	}
	if a.failure != nil {
		return a.failure
	}
	stamp.At("target: restored")
	if err := a.databases.translate(a.standby.PIDs()); err != nil {
		return err
	}
	stamp.Detail("target: translated")
	for id, pid := range a.standby.PIDs() {
		a.processes = append(a.processes, precopy.Process{PID: pid, OwnID: id})
	}
	// That puts parents first, unless the ids have wrapped. The order only decides who gets spare room.
	slices.SortFunc(a.processes, func(a, b precopy.Process) int { return cmp.Compare(a.OwnID, b.OwnID) })
	return atOnce(a.handOver, finishMemory)
}

// handOver has the workload hold the finished standby in the place of its tracer.
func (a *standbyArrival) handOver() error {
	if err := a.checkMounts(); err != nil {
		return err
	}
	if err := a.workload.hold(); err != nil {
		return err
	}
	stamp.At("target: held")
	finished := a.standby
	a.standby, a.subscribes = nil, finished.Subscribes()
	return finished.Release()
}

// close kills the standbys that have not been finished.
func (all arrivals) close() {
	for _, a := range all {
		a.in.close()
		<-a.ended
		if a.standby != nil {
			_ = a.standby.Discard() // The workload's Discard follows.
		}
		a.workload.close()
	}
}
