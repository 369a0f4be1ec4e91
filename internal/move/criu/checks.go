package criu

import (
	"cmp"
	"errors"
	"iter"
	"runtime"
	"slices"
	"strings"

	"perch.example/perch/mover"
)

// A moment is a point in a move at which checks run.
type moment uint8

const (
	// running is before the freeze, when any process or descriptor may go while a check looks at it.
	running moment = 1 << iota
	// paused is just before the dump, when nothing runs.
	paused
	// held is when nothing runs, and CRIU has yet to look at any file.
	held
	// dumping is beside the dump, when nothing runs. It is for slow checks of what CRIU does not touch.
	dumping
	// standing is the freeze of a move by standbys. Their engine compares all that is a process's own, and these do the rest.
	standing
	// beforeCRIU is like running, for what a standby can carry. It comes once CRIU has been chosen.
	beforeCRIU
)

// A check finds something that a move would lose, or that would make it fail. It changes nothing that the task can see.
// It has one of tree, trees and network, which runs in the task's namespace.
type check struct {
	at      moment
	tree    func(Tree) error
	trees   func([]Tree) error
	network func(*Pipeline, mover.Task) error
	remedy  string
	// covered says why a check of a running task is not repeated in a standby's freeze. A task may change at any time until then.
	covered cover
}

// A cover is what takes the place of a check in a standby's freeze.
type cover uint8

const (
	uncovered cover = iota
	// byWitness: package kernelstate finds the state, and the standby refuses the task.
	byWitness
	// byKind: a kind of package standby carries or refuses the state.
	byKind
	// byPipeline: another row, the stop, or the reading of the surroundings or the outskirts makes the same check.
	byPipeline
	// harmless: only CRIU would lose the state, only a program has it, or it cannot change.
	harmless
)

// checks has all that hold for every workload. What lasts is looked for before the freeze, and again in it. What passes
// by itself, such as an unread event, is looked for only in the freeze.
var checks = []check{
	{at: running, tree: checkNoneHeadless, remedy: "stop it and start it elsewhere", covered: byKind},
	{at: beforeCRIU, tree: checkLimitsReadable, remedy: "give the agent, and perch run, that capability"},
	{at: beforeCRIU, tree: checkFilesOnNFS},
	{at: beforeCRIU, tree: checkRoomForDump, remedy: "give the agent CAP_SYS_RESOURCE, or wait until it has closed some"},
	{at: running | paused, tree: confirmed(checkNothingHidden), remedy: "stop it and start it elsewhere", covered: byWitness},
	{at: running, tree: func(Tree) error { return checkArchitecture(runtime.GOARCH) }, remedy: "move it cold", covered: harmless},
	{at: paused, tree: checkProcessorState},
	{at: running, tree: confirmed(checkKeys), remedy: "stop it and start it elsewhere", covered: byWitness},
	{at: running | held, tree: confirmed(checkCodeReadable), remedy: "stop it and start it elsewhere", covered: harmless},
	{at: running | dumping, tree: confirmed(checkNoHiddenFilter), remedy: "close it", covered: byWitness},
	{at: running | dumping, tree: confirmed(checkMappedLocks), remedy: "unmap the file", covered: byKind},
	{at: running | dumping, tree: checkMemorySettings, remedy: "run it without that", covered: byWitness},
	{at: running, tree: checkOwnAddressSpacesSoon, covered: byWitness}, // and again by the brake
	{at: running, tree: confirmed(checkStaysShared), remedy: "move it cold", covered: byKind},
	{at: running, tree: checkNoJavaChild(briefChild), covered: byPipeline},
	{at: beforeCRIU, tree: confirmed(checkRings), remedy: "close it"},
	{at: held, tree: checkStoppedRings},
	{at: beforeCRIU, tree: checkTerminalsGetRead},
	{at: running | dumping | standing, tree: checkNoDebts},
	{at: running, tree: confirmed(checkKeepsNoFileID(searchAhead)), covered: byPipeline},
	{at: dumping | standing, tree: checkKeepsNoFileID(searchInFreeze)},
	// The dump itself looks for these five again.
	{at: running, tree: checkDeletedFiles, covered: byKind},
	{at: running, tree: checkDescriptors, remedy: "close it", covered: byWitness},
	{at: running, tree: func(t Tree) error {
		_, err := findServices(t)
		return err
	}, remedy: "close it", covered: byKind},
	{at: running, tree: checkInputRead, covered: byPipeline},
	{at: running, tree: checkNoneDetached, remedy: "run it in the foreground", covered: harmless},
	{at: running | dumping, tree: checkUnnamedUnmapped, remedy: "link or unmap it, or make it with O_EXCL", covered: byKind},
	{at: running | dumping, tree: checkGainsNoRights, remedy: "close it", covered: byWitness},
	{at: running, tree: checkDatabases, covered: byPipeline},
	{at: running | held, tree: checkNoLease, remedy: "give up the lease", covered: byKind},
	{at: running | dumping, tree: ofProgram(checkNoSystemV), remedy: "run it in a container, whose System V objects are carried", covered: harmless},
	{at: running | dumping, tree: ofProgram(checkNoQueue), remedy: "remove the queue", covered: harmless},
	{at: running | dumping, tree: ofContainer(func(t Tree) error { return checkNoQueueOf(t.Root) }), remedy: "remove the queue", covered: byPipeline},
	{at: running | dumping | standing, tree: ofContainer(checkMachinesSystemV), remedy: "give it an IPC namespace of its own"},
	{at: running | dumping, trees: checkNoSharedGhost, remedy: "keep its name", covered: byKind},
	{at: running | dumping | standing, trees: checkNoSharedFile, remedy: "close it in all but one"},
	{at: dumping, trees: checkSharedPipesEmpty},
	{at: running, trees: func(trees []Tree) error { // and again in the pause
		_, err := systemVGuests(trees)
		return err
	}, covered: byPipeline},
	{at: running, tree: ofContainer(checkNoneStopped), remedy: "send it SIGCONT", covered: byKind},
	{at: paused, tree: ofContainer(checkAllRan), remedy: "send it SIGCONT"},
	{at: running, network: func(p *Pipeline, t mover.Task) error { // and again as they are sent
		rules, err := readRules(t.ID, !p.inside)
		if err == nil && p.inside && len(rules.Firewall) > 0 {
			return checkLoopbackOpen()
		}
		return err
	}, remedy: "remove it", covered: byPipeline},
	{at: running | dumping, tree: ofContainer(checkOutlivesParent), covered: harmless},
	{at: running | dumping | standing, network: func(p *Pipeline, _ mover.Task) error {
		if p.inside { // so it has no other interface
			return nil
		}
		return checkOwnConnections()
	}},
	// It follows the checks that know such state by name, and so have better words for it.
	{at: beforeCRIU | dumping, tree: ofContainer(checkNothingUndeclared)},
	{at: dumping, network: (*Pipeline).checkSettings},
	{at: held, tree: checkWatchesBeforeDump},
}

// ofProgram limits a check to a program, whose namespaces are the caller's.
func ofProgram(f func() error) func(Tree) error {
	return func(t Tree) error {
		if t.Container {
			return nil
		}
		return f()
	}
}

func ofContainer(f func(Tree) error) func(Tree) error {
	return func(t Tree) error {
		if !t.Container {
			return nil
		}
		return f(t)
	}
}

// withRemedy gives a failure a remedy, unless it has one of its own.
func withRemedy(err error, remedy string) mover.Obstacle {
	o, has := errors.AsType[mover.Obstacle](err)
	if !has {
		return mover.Obstacle{Reason: err.Error(), Remedy: remedy}
	}
	o.Reason = strings.TrimSuffix(err.Error(), "; "+o.Remedy) // with what its wrappers have added
	return o
}

// failures runs the checks of a moment, and gives each that fails.
func (p *Pipeline) failures(t mover.Task, trees []Tree, now moment) iter.Seq[mover.Obstacle] {
	return func(yield func(mover.Obstacle) bool) {
		if now&(running|beforeCRIU) != 0 {
			trees = listed(trees)
		}
		for _, c := range checks {
			if c.at&now == 0 {
				continue
			}
			var err error
			if c.network != nil {
				err = p.inNetwork(t, func() error { return c.network(p, t) })
			}
			if c.trees != nil && len(trees) > 1 {
				err = c.trees(trees)
			}
			for i := 0; c.tree != nil && err == nil && i < len(trees); i++ {
				err = c.tree(trees[i])
			}
			if err != nil && !yield(withRemedy(err, c.remedy)) {
				return
			}
		}
	}
}

// check returns the first failure among a moment's checks.
func (p *Pipeline) check(t mover.Task, trees []Tree, now moment) error {
	for err := range p.failures(t, trees, now) {
		return err
	}
	return nil
}

// listed returns running trees with their processes as of now, since one list serves all the checks.
func listed(trees []Tree) []Tree {
	trees = slices.Clone(trees)
	for i := range trees {
		if cmp.Or(trees[i].settle(), trees[i].settleDescriptors()) != nil {
			trees[i].still = nil // the checks meet that failure themselves
		}
	}
	return trees
}
