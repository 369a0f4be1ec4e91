package criu

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/move/priority"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// ErrOldSupervisor refuses a task whose supervisor would lose some of its state or files, live or cold.
var ErrOldSupervisor = mover.Obstacle{Reason: "a release before 0.7 started the task", Remedy: "start it again with this release", EvenCold: true}

// maxDescription leaves room for the configurations of a large pod.
const maxDescription = 16 << 20

// A Pipeline moves one task, whatever its workload. It implements [mover.Mover]. A move passes, in order:
//
//	   source                                     target
//	1. run the checks
//	2. describe the workload     -- preface ->    adopt it
//	3. carriers copy ahead       -- preface ->    carriers receive
//	   and again, with memory,
//	   in rounds                 -- preface ->    stage the memory
//	   (the agents begin to hold the task's packets)
//	4. brake, and hold loopback
//	5. run the checks again
//	6. dump each tree, beside
//	   the last round of memory  -- state --->    keep its images
//	7. carriers send the rest    -- state --->    carriers receive
//	8. run the last checks, and
//	   send what the images omit -- state --->    restore each tree, and add what they omit
//
// That is a move by CRIU. With standbys, which engine.go chooses after step 1, the target starts a stopped copy of each tree
// in step 3, and the rounds keep that equal. Steps 4 to 8 are then one last round, beside the carriers' and the checks.
//
// A cold move runs no checks, and stops the task in place of steps 4 to 6 and 8.
type Pipeline struct {
	// GhostNotes is a directory that outlasts the process, for [SweepGhosts]. It may be empty.
	GhostNotes string
	// KeepHere aborts the move for which a task is frozen, unless its host has released it. It may be nil.
	KeepHere func(mover.Task)

	workload Workload
	carriers []Carrier
	dir      scratch
	inside   bool // this process is in the task's namespaces

	trees    []Tree // of the latest move that this process has seen
	cold     bool
	network  Network
	settings settingsWatch
	rules    netrules.Rules // at the target, until they are applied
	loopback bool           // it may be held
	paths    claim
	urgency  urgency
	waits    *waitWatch   // at the source, from before the first stop until the move has ended
	signals  *signalWatch // at the source, from the stop until the copy resumes or ends

	// parking has the threads that were in slow calls at the task's turn, until the freeze has stopped the rest.
	parking trace.Parking
	// wasSlow says that the source's last step has failed because the task was slow to stop.
	wasSlow bool

	engine     mover.Engine
	departures departures // of each tree, at the source of a move by standbys
	arrivals   arrivals   // and at its target
	outskirts  outskirts

	pages  []*pagePipes     // of each tree, at the source
	memory []*departure     // likewise
	stages []*precopy.Stage // of each tree, at the target
	owed   resumeNote       // at the target
	source sourceClock
	// hiddenLists says that the arriving copy has hidden lists of robust mutexes.
	hiddenLists bool
}

// NewPipeline returns the mover of a workload. It owns dir, which is in memory.
func NewPipeline(dir string, w Workload, carriers ...Carrier) *Pipeline {
	_, inside := w.(interface{ sharesNamespaces() })
	return &Pipeline{workload: w, carriers: append([]Carrier{processor{}}, carriers...), dir: scratch(dir), inside: inside}
}

// Workload returns what the pipeline moves.
func (p *Pipeline) Workload() Workload { return p.workload }

// inNetwork runs f in the task's network namespace, where a program's mover is already.
func (p *Pipeline) inNetwork(t mover.Task, f func() error) error {
	if p.inside {
		return f()
	}
	return mover.Enter(t.Namespace, f)
}

func (p *Pipeline) images(tree Tree) Images {
	return Images{dir: scratch(p.dir.path("tree-" + tree.Name)), early: new(sync.WaitGroup), notice: func(string) {}}
}

// clearImages gives each tree an empty place for its images, with more of CRIU's settings.
func (p *Pipeline) clearImages(settings string) error {
	if err := p.dir.clear(); err != nil {
		return err
	}
	for _, tree := range p.trees {
		if err := checkName(tree.Name); err != nil {
			return err
		}
		if err := p.images(tree).create(settings); err != nil {
			return err
		}
	}
	return nil
}

// PrepareCheckpoint implements mover.Mover.
func (p *Pipeline) PrepareCheckpoint(ctx context.Context, t mover.Task, preface io.Writer) (err error) {
	defer func() { err = p.judgeSlowness(err) }()
	p.waits.close()
	p.waits = watchWaits(t)
	defer func() {
		if err != nil { // No Tidy need follow.
			p.waits.close()
		}
	}()
	if p.trees, err = p.listTrees(ctx, t); err != nil {
		return err
	}
	if p.cold = t.Cold; !p.cold {
		if err := p.check(t, p.trees, running); err != nil {
			return err
		}
		for i := range p.trees {
			_ = p.trees[i].findWatches() // or it is stopped only once, and the freeze's checks meet that failure
			p.trees[i].findDatabases()
		}
		if err := p.readyEngine(ctx, t); err != nil {
			return err
		}
	}
	description, err := p.workload.Describe(ctx, t)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(preface).Encode(description); err != nil {
		return err
	}
	out := newSender(preface)
	if err := p.carry(out, func(c Carrier, to io.Writer) error { return c.SendAhead(ctx, p.trees, to) }); err != nil {
		return err
	}
	if err := p.sendEngine(out); err != nil {
		return err
	}
	p.waits.await(ctx)
	if err := p.beginStandbys(out); err != nil {
		return err
	}
	if err := out.close(); err != nil {
		return err
	}
	p.urgency.findCgroups(p.workload, p.trees)
	out = newSender(preface)
	park := func() error { return p.parking.Await(ctx, p.runningProcesses) }
	atTurn := func() error {
		if err := park(); err != nil {
			return err
		}
		p.urgency.begin(t)
		return p.sendOutskirtsAhead(t, out)
	}
	if err := copyInRounds(ctx, out, p.copiers(), atTurn, park); err != nil {
		return err
	}
	return out.close()
}

// runningProcesses lists those that a live move is about to stop.
func (p *Pipeline) runningProcesses() (all []int) {
	for i := 0; i < len(p.trees) && !p.cold; i++ {
		pids, _ := tree(p.trees[i].Root) // The stop meets any failure that lasts.
		all = append(all, pids...)
	}
	return all
}

// readyEngine chooses that of a live move, and does all that it can before the copy.
func (p *Pipeline) readyEngine(ctx context.Context, t mover.Task) error {
	p.closePages()
	var notStandby error
	p.departures, notStandby = p.planStandbys(p.trees)
	p.engine = engineFor(notStandby)
	for _, d := range p.departures {
		d.options.Parking = &p.parking
		d.options.StreamsContents = version.Number(t.Version) >= version.V8
		if err := d.workload.begin(); err != nil {
			return err
		}
	}
	if notStandby == nil {
		return nil
	}
	if err := p.check(t, p.trees, beforeCRIU); err != nil {
		return err
	}
	if err := p.prepareDump(); err != nil {
		return err
	}
	return p.ready(t, func(tree *Tree) error { return p.workload.ReadyDump(ctx, t, *tree, p.images(*tree)) })
}

func (p *Pipeline) copiers() (all []copier) {
	for _, c := range p.carriers {
		if r, repeats := c.(Repeater); repeats {
			all = append(all, copier{stream: carrierPrefix + c.Name(), round: func(ctx context.Context, to io.Writer, _ func(uint64)) (bool, error) {
				return false, r.SendAgain(ctx, p.trees, to)
			}})
		}
	}
	for i, d := range p.memory {
		all = append(all, d.copier(p.trees[i]))
	}
	for i, d := range p.departures {
		all = append(all, d.copier(p.trees[i]))
	}
	for i, c := range all {
		if c.throttle != nil {
			all[i].throttle = sparingProbes(c.throttle, p.isProbed)
		}
	}
	return all
}

func (p *Pipeline) letGo() {
	for _, c := range p.carriers {
		if r, repeats := c.(Repeater); repeats {
			r.LetGo()
		}
	}
}

func (p *Pipeline) prepareDump() error {
	loadFormats()
	err := p.clearImages(dumpSettings)
	for i := 0; i < len(p.trees) && err == nil; i++ {
		p.pages = append(p.pages, &pagePipes{images: p.images(p.trees[i])})
		p.memory = append(p.memory, &departure{Source: precopy.NewSource(memoryOptions(p.trees[i]))})
		err = p.pages[i].grow(pipesAhead)
	}
	return err
}

// ready visits all the trees of a live move at once.
func (p *Pipeline) ready(t mover.Task, visit func(*Tree) error) error {
	var jobs errgroup.Group
	for i := 0; i < len(p.trees) && !t.Cold; i++ {
		jobs.Go(func() error { return visit(&p.trees[i]) })
	}
	return jobs.Wait()
}

func (p *Pipeline) closePages() {
	for _, pages := range p.pages {
		pages.close()
	}
	for _, d := range p.memory {
		d.Close()
	}
	for _, stage := range p.stages {
		stage.Close()
	}
	p.pages, p.memory, p.stages = nil, nil, nil
	p.closeStandbys()
}

func (p *Pipeline) closeStandbys() {
	p.departures.close()
	p.arrivals.close()
	p.departures, p.arrivals = nil, nil
}

// carry has every carrier send its stream, all at once.
func (p *Pipeline) carry(out *sender, send func(Carrier, io.Writer) error) error {
	var jobs errgroup.Group
	for _, c := range p.carriers {
		if _, forMemory := c.(processor); forMemory && p.cold {
			continue
		}
		jobs.Go(func() error {
			return out.flushable(carrierPrefix+c.Name(), func(to *stream) error {
				if err := to.announce(); err != nil {
					return err
				}
				return send(c, to)
			})
		})
	}
	return jobs.Wait()
}

// Checkpoint implements mover.Mover.
func (p *Pipeline) Checkpoint(ctx context.Context, t mover.Task, state io.Writer) error {
	out := newSender(state)
	sendRest := func() error {
		return p.carry(out, func(c Carrier, to io.Writer) error { return c.Send(ctx, p.trees, to) })
	}
	if stopper, can := p.workload.(Stopper); can && p.cold {
		p.letGo()
		if err := stopper.Stop(ctx, t); err != nil {
			return err
		}
		if err := sendRest(); err != nil {
			return err
		}
		return out.close()
	}
	freeze := p.freeze
	if p.departures != nil {
		freeze = p.freezeForStandbys
	}
	defer p.parking.Release()
	if err := freeze(ctx, t, out, sendRest); err != nil {
		return p.judgeSlowness(err)
	}
	return out.close()
}

// PrepareRestore implements mover.Mover.
func (p *Pipeline) PrepareRestore(ctx context.Context, t mover.Task, preface io.Reader) error {
	limited := &io.LimitedReader{R: preface, N: maxDescription}
	head := bufio.NewReader(limited)
	description, err := head.ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the task's description: %w", err)
	}
	if p.trees, err = p.workload.Adopt(ctx, t, description); err != nil {
		return err
	}
	if err := p.clearImages(restoreSettings); err != nil {
		return err
	}
	for range p.trees {
		p.stages = append(p.stages, new(precopy.Stage))
	}
	limited.N = math.MaxInt64
	ahead := func(c Carrier, from io.Reader) error { return c.ReceiveAhead(ctx, p.trees, from) }
	streams, openings := p.carrierStreams(ahead), make([]opening, len(p.trees))
	var choice engineChoice
	streams[engineStream] = choice.receive
	for i, tree := range p.trees {
		streams[standbyStream(tree)] = keepIn(&openings[i].engine)
		streams[surroundingsStream(tree)] = keepIn(&openings[i].surroundings)
	}
	if err := p.receive(head, streams); err != nil {
		return err
	}
	p.engine = choice.Engine
	if p.engine.Name != "" {
		mover.UsesEngine(ctx, p.engine)
	}
	defer p.urgency.begin(t) // the rounds end at the task's turn
	if p.engine.Name != mover.Standby {
		if err := p.readyRestore(ctx, t); err != nil {
			return err
		}
		p.urgency.findCgroups(p.workload, p.trees)
		return p.receive(head, p.withMemory(p.carrierStreams(ahead)))
	}
	rounds, release := prefetch(head, prefetchLimit(choice.FirstRound))
	defer release()
	if err := p.launchStandbys(ctx, openings); err != nil {
		return mover.Fallback(err)
	}
	p.urgency.findCgroups(p.workload, p.trees)
	streams = p.carrierStreams(ahead)
	for i, a := range p.arrivals {
		streams[standbyStream(p.trees[i])] = a.receiveRounds
	}
	streams[rulesStream] = func(from io.Reader) error {
		p.urgency.begin(t) // They come at the turn, so the last rounds need not wait for a core.
		if err := p.receiveRules(from); err != nil {
			return err
		}
		return p.applyRules(t)
	}
	return p.receive(rounds, streams)
}

// readyRestore brings CRIU to the brink of each tree's restore.
func (p *Pipeline) readyRestore(ctx context.Context, t mover.Task) error {
	loadFormats()
	if !t.Cold {
		loadProbes()
	}
	if err := p.ready(t, func(tree *Tree) (err error) {
		tree.restorer, err = p.workload.ReadyRestore(ctx, t, *tree, p.images(*tree))
		return err
	}); err != nil {
		return err
	}
	for i, tree := range p.trees {
		p.stages[i].Restorer = tree.restorer
	}
	return nil
}

// readers has what takes each arriving stream, by its name.
type readers = map[string]func(io.Reader) error

func (p *Pipeline) carrierStreams(take func(Carrier, io.Reader) error) readers {
	streams := readers{}
	for _, c := range p.carriers {
		streams[carrierPrefix+c.Name()] = func(from io.Reader) error { return take(c, from) }
	}
	return streams
}

// withMemory adds the streams of the memory that is staged for CRIU.
func (p *Pipeline) withMemory(streams readers) readers {
	for i, tree := range p.trees {
		streams[memoryStream(tree)] = p.stages[i].Receive
	}
	return streams
}

// receive gives each arriving stream to its reader, or keeps it among its tree's images.
func (p *Pipeline) receive(from io.Reader, streams readers) error {
	in := sorter{carriers: streams, images: map[string]Images{}}
	streams[robustStream] = p.receiveHiddenLists
	if streams[rulesStream] == nil {
		streams[rulesStream] = p.receiveRules
	}
	for _, tree := range p.trees {
		in.images[imagePrefix(tree)] = p.images(tree)
	}
	err := in.receive(from)
	p.source = in.source
	return err
}

// Restore implements mover.Mover.
func (p *Pipeline) Restore(ctx context.Context, t mover.Task, state io.Reader) error {
	if err := p.restoreAll(ctx, t, state); err != nil || !p.hiddenLists {
		return err
	}
	p.hiddenLists = false
	return p.noteHiddenLists()
}

func (p *Pipeline) restoreAll(ctx context.Context, t mover.Task, state io.Reader) error {
	if len(p.stages) == 0 || p.trees[0].Root != 0 {
		return errors.New("the restore was not prepared")
	}
	if !t.Cold {
		defer p.urgency.raiseTask()()
	}
	streams := p.carrierStreams(func(c Carrier, from io.Reader) error { return c.Receive(ctx, p.trees, from) })
	if p.arrivals != nil {
		return p.restoreStandbys(t, state, streams)
	}
	if err := p.receive(state, p.withMemory(streams)); err != nil {
		return err
	}
	stamp.At("target: received")
	received := time.Now()
	if loader, can := p.workload.(Loader); can && t.Cold {
		return loader.Load(ctx, t)
	} else if t.Cold {
		return nil
	}
	found := make([]omitted, len(p.trees))
	var ports []uint16
	var files []socketFile
	for i, tree := range p.trees {
		if err := p.images(tree).readJSON(omittedName, &found[i]); err != nil {
			return err
		}
		if found[i].Inventory == nil { // an agent of 0.6 passes such a task on
			return ErrOldSupervisor
		}
		if err := found[i].spareUnboundFiles(p.images(tree)); err != nil {
			return err
		}
		if err := found[i].keepRelinkedFiles(p.images(tree)); err != nil {
			return err
		}
		ports = append(ports, found[i].Loopback...)
		for _, f := range found[i].Files {
			f.Path = tree.socketPath(f)
			files = append(files, f)
		}
	}
	if err := p.paths.take(files, func(f socketFile) string { return f.Path }); err != nil {
		return err
	}
	if len(ports) > 0 {
		p.loopback = true
		if err := p.inNetwork(t, func() error { return holdLoopback(ports) }); err != nil {
			return err
		}
	}
	var jobs errgroup.Group
	for i := range p.trees {
		jobs.Go(func() error { return p.restore(ctx, t, &p.trees[i], p.stages[i], found[i]) })
	}
	unrestored := jobs.Wait()
	if unrestored != nil {
		_ = p.inNetwork(t, p.paths.noteAnothers) // Otherwise every socket is taken for the restore's.
	}
	if err := errors.Join(unrestored, p.paths.noteMade()); err != nil {
		return err
	}
	for i, tree := range p.trees { // only now, since one tree may serve another
		if err := connectServices(tree, found[i].Services); err != nil {
			return err
		}
	}
	if err := p.applyRules(t); err != nil {
		return err
	}
	for i, tree := range p.trees {
		if err := dropNetworkNews(tree); err != nil {
			return err
		}
		if err := giveLinkNews(tree, found[i].LinkNews); err != nil {
			return fmt.Errorf("restore a netlink socket's unread message: %w", err)
		}
	}
	if err := checkWatchGaps(p.trees, found, received); err != nil {
		return err
	}
	stamp.At("target: completed")
	if err := p.noteResume(found); err != nil {
		return err
	}
	return p.releaseLoopback(t)
}

// restore rebuilds one tree, and adds what its images omit.
func (p *Pipeline) restore(ctx context.Context, t mover.Task, tree *Tree, stage *precopy.Stage, found omitted) error {
	images := p.images(*tree)
	connections := sync.OnceValues(func() (map[int][]reopening, error) { return readConnections(images) })
	go func() { _, _ = connections() }()
	if err := followCgroups(images, found.CgroupFiles); err != nil {
		return err
	}
	if err := p.paths.guardListeners(*tree, found.Files, images); err != nil {
		return err
	}
	if err := freeTerminals(found.Terminals); err != nil {
		return err
	}
	if err := found.during(func() error {
		return withMemory(ctx, stage, tree, images, func(ctx context.Context, images Images) error {
			return withGhosts(tree, found.Ghosts, p.GhostNotes, func() error {
				return withEndings(tree, images, found.Endings, func() (err error) {
					tree.Root, err = p.workload.Restore(ctx, t, *tree, images)
					return err
				})
			})
		})
	}, images, p.source); err != nil {
		return err
	}
	stamp.At("target: restored")
	lacking, err := connections()
	if err != nil {
		return err
	}
	if err := p.inNetwork(t, func() error { return found.complete(*tree, lacking) }); err != nil {
		return err
	}
	processes, err := parentsFirst(*tree)
	if err != nil {
		return err
	}
	return finishMemory(images, processes, found.Loaders)
}

// Resume implements mover.Mover.
func (p *Pipeline) Resume(ctx context.Context, t mover.Task) error {
	stamp.At("resume")
	p.parking.Release()
	p.urgency.awaitLowered()
	p.endSignalWatch()
	if p.trees == nil && !t.Untouched { // the last mover died in a move
		priority.Sweep()
		p.loopback = true
		if err := p.takeOverResume(); err != nil {
			return err
		}
	}
	if err := p.releaseLoopback(t); err != nil {
		return err
	}
	for _, d := range p.memory {
		d.reveal()
	}
	if err := p.revealRobustLists(); err != nil { // That must not keep the task stopped.
		mover.Warn(ctx, "the end of a thread may not release its robust mutexes: "+err.Error())
	}
	p.departures.thaw()
	p.rememberRefusal(t)
	sleeps, err := p.workload.mend(ctx, t)
	if err != nil {
		return err
	}
	stamp.At("resume: mended")
	p.oweSleeps(sleeps)
	resumeSleeps(p.owed.sleeps())
	p.owed.Sleeps = nil
	stamp.At("resume: sleeping")
	if err := p.workload.Resume(ctx, t, p.owed.Continued); err != nil {
		return err
	}
	stamp.At("resume: continued")
	for root, stops := range p.owed.Stops {
		repeatStops(root, stops)
	}
	p.owed = resumeNote{}
	return os.RemoveAll(p.workload.notePath(resumeNoteName))
}

func (p *Pipeline) releaseLoopback(t mover.Task) error {
	if p.loopback {
		if err := p.inNetwork(t, releaseLoopback); err != nil && !gone(err) {
			return err
		}
	}
	p.loopback = false
	return nil
}

// Tidy frees what the last move held. It is for after Resume, which packets wait for.
func (p *Pipeline) Tidy() error {
	p.urgency.end()
	p.waits.close()
	p.settings.close()
	p.closePages()
	err := errors.Join(p.workload.Tidy(), p.dir.clear(), p.paths.keep())
	for _, c := range p.carriers {
		err = errors.Join(err, c.Keep())
	}
	return err
}

// Discard implements mover.Mover.
func (p *Pipeline) Discard(ctx context.Context, t mover.Task) error {
	p.urgency.end()
	p.parking.Release()
	p.waits.close()
	p.reportLateSignals(t)
	p.letGo()
	p.closeStandbys() // first, since a process does not end until its tracer lets go
	if err := p.workload.Discard(ctx, t); err != nil {
		return err
	}
	p.settings.close()
	p.closePages()
	err := errors.Join(p.releaseLoopback(t), p.paths.undo(), os.RemoveAll(p.workload.notePath(resumeNoteName)))
	err = errors.Join(err, p.forgetFailures(), os.RemoveAll(p.workload.notePath(robustNoteName)))
	for _, c := range p.carriers {
		err = errors.Join(err, c.Discard(t.Fate))
	}
	return err
}
