package criu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"perch.example/perch/internal/move/standby"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover"
)

// This file chooses what carries a task's processes in a live move: a standby if one can, and otherwise CRIU.

// EngineVariable is the variable of an agent's environment that names the first engine for the tasks which leave its host.
// That is the standby, unless it is "criu". See journal/standby.md.
const EngineVariable = "PERCH_ENGINE"

func wantsStandby() error {
	switch name := mover.EngineName(os.Getenv(EngineVariable)); name {
	case "", mover.Standby:
		return nil
	case mover.CRIU:
		return errSwitchedOff
	default:
		return fmt.Errorf("%s is %q, which is no engine", EngineVariable, name)
	}
}

var errSwitchedOff = errors.New("the standby is switched off")

var standbyEngine = sync.OnceValues(standby.Open)

// Warm opens what a process keeps for all its moves.
func Warm() {
	lastingThread()
	_ = netns.OpenHome() // A move reports the failure.
}

// WarmStandbys does ahead what the first move by a standby would wait for.
func WarmStandbys() {
	if wantsStandby() == nil {
		_, _ = standbyEngine() // A move reports the failure.
	}
}

// A standbyHost is a [Workload] whose trees standbys can carry.
type standbyHost interface {
	// standbySource returns a tree's part at the source, which has changed nothing yet. Its error says why CRIU must carry the tree.
	standbySource(tree Tree) (standbySource, error)
	standbyTarget(tree Tree) standbyTarget
	// checkUnchanged fails if the task has other limits than at the move's start, or has been joined by other processes.
	checkUnchanged(t mover.Task) error
	// checkCgroupsUnchanged is the quick part of that.
	checkCgroupsUnchanged() error
	// isPrivileged reports whether the task itself could change those, or its network.
	isPrivileged() bool
}

// planStandbys returns the departures of some running trees, which the caller must close. Its error says why CRIU must
// carry them.
func (p *Pipeline) planStandbys(trees []Tree) (all departures, err error) {
	if err := p.checkMayUseStandbys(); err != nil {
		return nil, err
	}
	company := new(standby.Company) // The containers of a pod may be connected to one another.
	for _, tree := range trees {
		d, err := planDeparture(p.workload.(standbyHost), tree, company)
		if err != nil {
			all.close()
			return nil, err
		}
		all = append(all, d)
	}
	return all, nil
}

func (p *Pipeline) checkMayUseStandbys() error {
	if err := wantsStandby(); err != nil {
		return err
	}
	if _, can := p.workload.(standbyHost); !can {
		return errors.New("a standby cannot carry a program of `perch run`")
	}
	return p.checkNotRefused()
}

func engineFor(notStandby error) mover.Engine {
	switch {
	case notStandby == nil:
		return mover.Engine{Name: mover.Standby}
	case errors.Is(notStandby, errSwitchedOff):
		return mover.Engine{Name: mover.CRIU}
	}
	return mover.Engine{Name: mover.CRIU, NotStandby: notStandby.Error()}
}

// engineStream names the engine, beside the carriers' first copy.
const engineStream = carrierPrefix + "engine"

// An engineChoice is what that stream has.
type engineChoice struct {
	mover.Engine
	// FirstRound is about how many bytes the standbys' first round has at least. Release 0.7 leaves it out, and ignores it.
	FirstRound uint64 `json:"firstRound,omitempty"`
}

func (p *Pipeline) sendEngine(out *sender) error {
	if p.cold {
		return nil
	}
	choice := engineChoice{Engine: p.engine}
	if p.departures != nil {
		choice.FirstRound = leastFirstRound(p.trees)
	}
	return out.stream(engineStream, func(to io.Writer) error { return json.NewEncoder(to).Encode(choice) })
}

func (c *engineChoice) receive(from io.Reader) error { return json.NewDecoder(from).Decode(c) }
