package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/procmaps"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/part/sqlite"
	"perch.example/perch/internal/move/standby"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/mover"
)

// This file has the source's half of a move by standbys. Each tree has two streams: the engine's own, and
// one for its surroundings, which are all that it sees and that neither the engine nor a carrier takes.

func standbyStream(tree Tree) string      { return carrierPrefix + "standby-" + tree.Name }
func surroundingsStream(tree Tree) string { return carrierPrefix + "surroundings-" + tree.Name }

// A standbySource is a workload's part in one tree's departure.
type standbySource interface {
	// streams names the standard input, output and error that the tree was given.
	streams() [3]string
	// begin says that a standby is to carry the tree.
	begin() error
	// describe reads its surroundings: once before the rounds, and again when it has been stopped.
	describe() (surroundings, error)
	// hold keeps the stopped tree from running even if this process dies, until the workload's Resume.
	hold() error
	// check fails if a tree that is held has something which would be left behind.
	check(Tree) error
	close()
}

// A standbyDeparture is one tree that a standby is to carry.
type standbyDeparture struct {
	workload standbySource
	options  standby.SourceOptions
	source   *standby.SourceTree
	sizer    *precopy.Sizer
	// segments are those that its surroundings last had.
	segments []int
	// awaitMemory is set in the freeze, and returns once readyMemory has.
	awaitMemory func() error
	// news is of the task's network. Only the first tree's listens.
	news netrules.News
	// out is where the source writes, which is another stream in each part of the move.
	out struct{ io.Writer }
}

type departures []*standbyDeparture

func planDeparture(host standbyHost, tree Tree, company *standby.Company) (*standbyDeparture, error) {
	engine, err := standbyEngine()
	if err != nil {
		return nil, err
	}
	workload, err := host.standbySource(tree)
	if err != nil {
		return nil, err
	}
	d := &standbyDeparture{workload: workload, sizer: precopy.NewSizer(tree.memoryLimit)}
	d.options = standby.SourceOptions{Streams: workload.streams(), Company: company, BeforeRepair: workload.hold}
	d.options.AwaitMemory = func() error { return d.awaitMemory() }
	_, d.options.Contained = host.(*Container)
	d.options.Alone = !d.options.Contained
	d.options.CarriesSegments = d.options.Contained && !sameFile(procPath(tree.Root, "ns/ipc"), "/proc/thread-self/ns/ipc")
	if err := engine.Check(tree.Root, d.options); err != nil {
		workload.close()
		return nil, err
	}
	return d, nil
}

// thaw lets go of the processes, which run unless their workload holds them.
func (all departures) thaw() {
	for _, d := range all {
		if d.source != nil {
			d.source.Thaw()
		}
	}
}

func (all departures) close() {
	for _, d := range all {
		if d.source != nil {
			d.source.Close()
		}
		d.workload.close()
		d.news.Close()
	}
}

// beginStandbys sends what the target needs to start them. It follows the carriers' first copy, since the clocks age.
func (p *Pipeline) beginStandbys(out *sender) error {
	for i, d := range p.departures {
		if err := d.begin(p.trees[i], out); err != nil {
			return mover.Fallback(err)
		}
	}
	return nil
}

func (d *standbyDeparture) begin(tree Tree, out *sender) error {
	engine, err := standbyEngine()
	if err != nil {
		return err
	}
	if err := d.sendSurroundings(tree, out); err != nil {
		return err
	}
	return out.stream(standbyStream(tree), func(to io.Writer) (err error) {
		d.out.Writer = to
		d.source, err = engine.NewSource(tree.Root, &d.out, d.options)
		return err
	})
}

func (d *standbyDeparture) sendSurroundings(tree Tree, out *sender) error {
	s, err := d.workload.describe()
	if err != nil {
		return err
	}
	d.segments = s.segments
	if tree.still != nil {
		if s.Databases, err = readDatabases(tree); err != nil {
			return err
		}
		if s.Loaders, err = readLoaders(tree); err != nil {
			return err
		}
	}
	return out.stream(surroundingsStream(tree), s.write)
}

// copier returns what keeps the standby equal in rounds.
func (d *standbyDeparture) copier(tree Tree) copier {
	return copier{stream: standbyStream(tree), throttle: d.source.Throttle, round: func(ctx context.Context, to io.Writer, found func(uint64)) (bool, error) {
		if err := d.sizer.BeforeRound(func() ([]precopy.Process, error) { return parentsFirst(tree) }); err != nil {
			return false, err
		}
		d.out.Writer = to
		bytes, err := d.source.Round()
		found(bytes)
		if bytes > 0 {
			mover.BeginRound(ctx, 0)
		}
		return false, mover.Fallback(err)
	}}
}

// freezeForStandbys is the checkpoint of such a move. Once every tree has stopped, all its parts run at once.
func (p *Pipeline) freezeForStandbys(_ context.Context, t mover.Task, out *sender, sendRest func() error) error {
	defer p.urgency.raiseTask()()
	stamp.At("source: pause")
	lowerParents := p.urgency.raiseParents()
	err := p.ready(t, func(tree *Tree) error { return p.departureOf(tree).stop(tree) })
	lowerParents()
	if err != nil {
		return mover.Fallback(err)
	}
	stamp.At("source: stopped")
	if err := p.watchSignals(t); err != nil {
		return err
	}
	defer p.departures.shareMaps()()
	var own, shared errgroup.Group
	readyMemory := sync.OnceValue(func() error { return p.readyMemory(t, out) })
	for i, d := range p.departures {
		tree := p.trees[i]
		d.awaitMemory = readyMemory
		own.Go(stamped("source: last round sent", func() error { return d.sendLastRound(tree, out) }))
		shared.Go(func() error {
			if err := readyMemory(); err != nil {
				return err
			}
			return sendFootprint(d.sizer.Footprint(), tree, out)
		})
		own.Go(stamped("source: surroundings sent", out.flushAfter(func() error { return d.sendSurroundings(tree, out) })))
		own.Go(stamped("source: alone", func() error {
			if err := d.workload.hold(); err != nil {
				return err
			}
			stamp.At("source: held")
			return d.workload.check(tree)
		}))
	}
	shared.Go(stamped("source: carried", out.flushAfter(sendRest)))
	shared.Go(func() error { return p.sendOutskirts(t, out) })
	shared.Go(stamped("source: checked", func() error { return p.check(t, p.trees, standing) }))
	refusal := own.Wait()
	if refusal == nil {
		refusal = p.departures.checkSegments()
	}
	if err := cmp.Or(shared.Wait(), mover.Fallback(refusal)); err != nil {
		return err
	}
	if err := p.departures[0].options.Company.Check(); err != nil {
		return mover.Fallback(err)
	}
	if p.signals != nil {
		p.signals.noteSent()
	}
	if p.departures.haveFileEvents() { // The files that were sent may have that change, and the copy would never hear of it.
		return mover.Obstacle{Reason: "files that the task watches changed while it was frozen", Remedy: "try again", Passing: true}
	}
	return nil
}

// readyMemory makes the source's own changes to the stopped task's, for which the last round's pages wait.
func (p *Pipeline) readyMemory(t mover.Task, out *sender) error {
	if err := p.hideRobustLists(out); err != nil {
		return err
	}
	return p.ready(t, func(tree *Tree) error { return p.departureOf(tree).measure(*tree) })
}

// shareMaps has the steps of a freeze share one list of each stopped process's areas, until end is called.
func (all departures) shareMaps() (end func()) {
	var ends []func()
	for _, d := range all {
		for _, pid := range d.source.Stopped() {
			ends = append(ends, procmaps.Share(pid))
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (all departures) haveFileEvents() bool {
	return slices.ContainsFunc(all, func(d *standbyDeparture) bool { return d.source != nil && d.source.HasFileEvents() })
}

// checkSegments follows the last rounds. The trees of a pod have one namespace, and each carries the segments that it has attached.
func (all departures) checkSegments() error {
	var carried []int
	for _, d := range all {
		carried = append(carried, d.source.Segments()...)
	}
	for _, d := range all {
		if slices.ContainsFunc(d.segments, func(id int) bool { return !slices.Contains(carried, id) }) {
			return objectLeftBehind("shared memory segment")
		}
	}
	return nil
}

func stamped(event string, job func() error) func() error {
	return func() error {
		defer stamp.Detail(event)
		return job()
	}
}

func (p *Pipeline) departureOf(tree *Tree) *standbyDeparture {
	for i := range p.trees {
		if p.trees[i].Name == tree.Name {
			return p.departures[i]
		}
	}
	panic("criu: no departure has the tree " + tree.Name)
}

// stop lets the task run on for a moment whenever it is caught with unread events of files or with a JVM's child, or in the midst of
// SQLite's use of a file's numbers.
func (d *standbyDeparture) stop(tree *Tree) error {
	const tries, pause = 50, 200 * time.Microsecond
	for try := 1; ; try++ {
		if err := d.source.Stop(); err != nil {
			return err
		}
		if err := tree.settleAs(d.source.Stopped()); err != nil {
			return err
		}
		err := checkNoJavaChild(0)(*tree)
		if err == nil && tree.databases != nil {
			err = tree.databases.update(*tree, true)
		}
		_, mayPass := errors.AsType[mover.Obstacle](err)
		if try == tries || !mayPass && !errors.Is(err, sqlite.ErrBusy) && !d.source.AwaitsFileEvents() {
			return err
		}
		d.source.Thaw()
		doze(time.Duration(try) * pause)
	}
}

// measure follows stop.
func (d *standbyDeparture) measure(tree Tree) error {
	processes, err := parentsFirst(tree)
	if err != nil {
		return err
	}
	return d.sizer.BeforeLastRound(processes)
}

func (d *standbyDeparture) sendLastRound(tree Tree, out *sender) error {
	return out.flushable(standbyStream(tree), func(to *stream) error {
		d.out.Writer = eager{to}
		defer func() { stamp.Detail(fmt.Sprintf("source: last round of under %d KiB", 1<<bits.Len64(to.to.sent>>10))) }()
		return d.source.Freeze()
	})
}

// An eager stream passes on each write at once, so that the target works on one kind of state while the source reads the next.
type eager struct{ *stream }

func (e eager) Write(b []byte) (int, error) {
	n, err := e.stream.Write(b)
	if err != nil {
		return n, err
	}
	_, err = e.flush()
	return n, err
}
