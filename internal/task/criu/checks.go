package criu

import (
	"iter"

	"perch.example/perch/mover"
)

// A moment is a point in a move at which checks run.
type moment uint8

const (
	// running is before the freeze, when any process or descriptor may go while a check looks at it.
	running moment = 1 << iota
	// paused is just before the dump. Containers are frozen, and a program is not.
	paused
	// dumped is after the dump, when nothing runs.
	dumped
)

// A check finds something that a move would lose, or that would make it fail. It changes nothing that the task can see.
// It has one of tree and network, which runs in the task's namespace.
type check struct {
	at      moment
	tree    func(Tree) error
	network func(*Pipeline) error
	remedy  string
}

// checks has all that hold for every workload. What lasts is looked for before the freeze, and again in it. What passes
// by itself, such as an unread event, is looked for only in the freeze.
var checks = []check{
	{at: running | dumped, tree: ofProgram(checkNoSystemV), remedy: "run it in a container, whose System V objects are carried"},
	{at: running | dumped, tree: ofProgram(checkNoQueue), remedy: "remove the queue"},
	{at: running | paused, tree: ofContainer(checkNoQueueOf), remedy: "remove the queue"},
	{at: running | paused, tree: ofContainer(checkNoneStopped), remedy: "send it SIGCONT"},
	{at: paused, tree: func(t Tree) error { return checkWatchesBeforeDump(t.Root) }},
	{at: dumped, network: func(p *Pipeline) error {
		if !p.loopback {
			return nil
		}
		return checkHeldLoopback()
	}},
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

func ofContainer(f func(root int) error) func(Tree) error {
	return func(t Tree) error {
		if !t.Container {
			return nil
		}
		return f(t.Root)
	}
}

// failures runs the checks of a moment, and gives each that fails.
func (p *Pipeline) failures(t mover.Task, trees []Tree, now moment) iter.Seq2[check, error] {
	return func(yield func(check, error) bool) {
		for _, c := range checks {
			if c.at&now == 0 {
				continue
			}
			var err error
			if c.network != nil {
				err = p.inNetwork(t, func() error { return c.network(p) })
			}
			for i := 0; c.tree != nil && err == nil && i < len(trees); i++ {
				err = c.tree(trees[i])
			}
			if err != nil && !yield(c, err) {
				return
			}
		}
	}
}

// check returns the first failure among a moment's checks.
func (p *Pipeline) check(t mover.Task, now moment) error {
	for _, err := range p.failures(t, p.trees, now) {
		return err
	}
	return nil
}
