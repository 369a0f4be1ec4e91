package handoff

import (
	"fmt"
	"slices"
)

// phase is how far one host has got with a move.
type phase uint8

const (
	// At the source.
	pending    phase = iota + 1 // it waits for its turn to prepare
	assessing                   // its runtime finds the task's size and obstacles
	lined                       // it is large, and waits for a share of both links
	reserving                   // it waits for room here
	applying                    // it waits for room at the target
	asking                      // both hosts prepare, while the task runs
	queued                      // both are ready, and it waits for its turn to freeze
	confirming                  // it has its turn, and asks whether the target still lives
	deferred                    // it waits for the target's turn
	closing                     // it has both turns, and its runtime ends the rounds that went on meanwhile
	copying                     // the task is frozen, and its state is on its way
	released                    // this host will never run that copy again
	confirmed                   // and the target knows
	kept                        // this host will never release it

	// At the target.
	ordered   // the source has yet to ask
	admitting // it waits for room
	expecting // the guest prepares
	ready
	restoring
	restored // the source may release the task at any moment
	starting // it has, and the guest has not finished Resume
	arrived
	refused   // before restored, so the source cannot release
	discarded // after it
)

// phases has each one's name, and those that may follow it.
var phases = [...]struct {
	name string
	next []phase
}{
	pending:    {"pending", []phase{assessing, asking, kept}},
	assessing:  {"assessing", []phase{lined, reserving, kept}},
	lined:      {"lined", []phase{reserving, kept}},
	reserving:  {"reserving", []phase{applying, asking, kept}},
	applying:   {"applying", []phase{lined, asking, kept}},
	asking:     {"asking", []phase{queued, kept}},
	queued:     {"queued", []phase{confirming, deferred, closing, copying, kept}},
	confirming: {"confirming", []phase{deferred, closing, copying, kept}},
	deferred:   {"deferred", []phase{queued, kept}},
	closing:    {"closing", []phase{copying, kept}},
	copying:    {"copying", []phase{released, kept}},
	released:   {"released", []phase{confirmed}},
	confirmed:  {"confirmed", nil},
	kept:       {"kept", nil},

	ordered:   {"ordered", []phase{admitting, refused}},
	admitting: {"admitting", []phase{expecting, refused}},
	expecting: {"expecting", []phase{ready, refused}},
	ready:     {"ready", []phase{restoring, refused}},
	restoring: {"restoring", []phase{restored, refused}},
	restored:  {"restored", []phase{starting, discarded}},
	starting:  {"starting", []phase{arrived, discarded}},
	arrived:   {"arrived", nil},
	refused:   {"refused", nil},
	discarded: {"discarded", nil},
}

func (p phase) String() string { return phases[p].name }

func (p phase) leadsTo(next phase) bool { return slices.Contains(phases[p].next, next) }

// enter panics at a transition that is not in phases: going on could run a task twice.
func (mv *move) enter(next phase) {
	if !mv.phase.leadsTo(next) {
		panic(fmt.Sprintf("handoff: move %d cannot go from %v to %v", mv.id, mv.phase, next))
	}
	mv.phase = next
}
