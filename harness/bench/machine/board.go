package machine

import (
	"fmt"
	"slices"
	"sync"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/faultnet"
	"perch.example/perch/harness/scenario"
)

// A Board applies Changes to a fault board.
type Board struct {
	*faultnet.Board
	layout *layout.Layout

	mu   sync.Mutex
	heal map[int]func() // by the cut's ID
}

// NewBoard returns a board on which all of a run's nodes are up and connected.
func NewBoard(l *layout.Layout) (*Board, error) {
	board, err := faultnet.NewBoard(l.Size())
	if err != nil {
		return nil, err
	}
	return &Board{Board: board, layout: l, heal: map[int]func(){}}, nil
}

// Apply makes a change.
func (b *Board) Apply(c Change) error {
	named := slices.Concat(c.Kill, c.Revive)
	if c.Cut != nil {
		named = slices.Concat(named, c.Cut.Nodes, c.Cut.From)
	}
	for _, n := range named {
		if !b.layout.Has(n) {
			return fmt.Errorf("%q is not a node of this run", n)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range b.numbers(c.Kill) {
		b.Kill(n)
	}
	for _, n := range b.numbers(c.Revive) {
		b.Revive(n)
	}
	for _, id := range c.Heal {
		if heal := b.heal[id]; heal != nil {
			heal()
			delete(b.heal, id)
		}
	}
	if c.Cut == nil {
		return nil
	}
	near, far := b.numbers(c.Cut.Nodes), b.numbers(c.Cut.From)
	if len(far) == 0 {
		far = b.others(near)
	}
	heal, err := b.Cut(near, far, c.Cut.OneWay)
	b.heal[c.Cut.ID] = heal
	return err
}

func (b *Board) numbers(nodes []scenario.Node) []faultnet.Node {
	numbers := make([]faultnet.Node, len(nodes))
	for i, n := range nodes {
		numbers[i] = b.layout.Number(n)
	}
	return numbers
}

// others returns every node but these, the scheduler included.
func (b *Board) others(nodes []faultnet.Node) (others []faultnet.Node) {
	skip := make([]bool, b.layout.Size())
	for _, n := range nodes {
		skip[n] = true
	}
	for n, skipped := range skip {
		if !skipped {
			others = append(others, faultnet.Node(n))
		}
	}
	return others
}
