package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// A dry run tells a target what a task needs of its runtime, in front of the inner mover's needs. There is room only for
// hashes: the mark, the engine, a count, and then a kind with a hash for each need.
const (
	needsMark = "\x00engine"
	needsHead = len(needsMark) + 2
	needSize  = 5
	// present is set in a kind that the target must have. Otherwise the name must be free.
	present = 0x80
)

var (
	engines = []transit.Engine{transit.Podman, transit.Containerd}
	kinds   = []string{"network", "image", "container", "volume", "pod", "secret"}
)

func hash(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// prependNeeds leaves out what does not fit, which the move itself still checks.
func prependNeeds(inner []byte, engine transit.Engine, needs []transit.Need) []byte {
	needs = needs[:min(len(needs), max(0, mover.MaxNeeds-len(inner)-needsHead)/needSize)]
	if len(needs) == 0 {
		return inner
	}
	out := append([]byte(needsMark), byte(slices.Index(engines, engine)), byte(len(needs)))
	for _, need := range needs {
		kind := byte(slices.Index(kinds, need.Kind))
		if need.Present {
			kind |= present
		}
		out = binary.BigEndian.AppendUint32(append(out, kind), hash(need.Name))
	}
	return append(out, inner...)
}

var errNeeds = errors.New("cannot read what the task needs of its runtime")

// splitNeeds undoes prependNeeds.
func splitNeeds(needs []byte) (engine transit.Engine, own, inner []byte, err error) {
	if len(needs) < needsHead || string(needs[:len(needsMark)]) != needsMark {
		return engine, nil, needs, nil
	}
	i, end := int(needs[needsHead-2]), needsHead+int(needs[needsHead-1])*needSize
	if i >= len(engines) || end > len(needs) {
		return engine, nil, nil, errNeeds
	}
	return engines[i], needs[needsHead:end], needs[end:], nil
}

// CheckTarget implements mover.TargetChecker.
func (m *Mover) CheckTarget(ctx context.Context, t mover.Task, needs []byte) (obstacles []mover.Obstacle, err error) {
	engine, own, needs, err := splitNeeds(needs)
	if err != nil {
		return nil, err
	} else if own != nil {
		if err := m.inTurn(ctx, t.ID, enginePatience, func(ctx context.Context, turn *turn) error {
			return m.checkNeeds(ctx, m.engine(engine, turn), t, own)
		}); err != nil {
			obstacles = []mover.Obstacle{{Reason: err.Error(), EvenCold: true}}
		}
	}
	more, err := mover.CheckTarget(ctx, m.Inner, t, needs)
	return append(obstacles, more...), err
}

// Demands implements headroom.Forecaster.
func (m *Mover) Demands(needs []byte) ([]headroom.Demand, error) {
	_, _, needs, err := splitNeeds(needs)
	if inner, ok := m.Inner.(headroom.Forecaster); ok && err == nil {
		return inner.Demands(needs)
	}
	return nil, err
}

func (m *Mover) checkNeeds(ctx context.Context, engine Engine, t mover.Task, needs []byte) error {
	notes, err := m.ownNotes()
	if err != nil {
		return err
	}
	// The task's last stay may still have its names, and so has a move that is bringing it now.
	stayed := slices.ContainsFunc(notes, func(n *transit.Note) bool {
		return n.Task == t.ID && (n.Stage == transit.Gone || n.Stage == transit.Arriving)
	})
	listed := map[string][]string{}
	for need := range slices.Chunk(needs, needSize) {
		if int(need[0]&^present) >= len(kinds) {
			return errNeeds
		}
		kind, wanted := kinds[need[0]&^present], need[0]&present != 0
		if _, done := listed[kind]; !done {
			if listed[kind], err = engine.Names(ctx, kind); err != nil {
				return err
			}
		}
		switch at := slices.IndexFunc(listed[kind], func(name string) bool { return hash(name) == binary.BigEndian.Uint32(need[1:]) }); {
		case at < 0 && wanted:
			return fmt.Errorf("the target's runtime lacks the task's %s", kind)
		case at >= 0 && !wanted && !stayed:
			return fmt.Errorf("the target's runtime already has a %s %s", kind, listed[kind][at])
		}
	}
	return nil
}
