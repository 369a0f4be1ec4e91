package netguest

import (
	"context"
	"errors"

	"perch.example/perch/internal/agent/handoff/transfer"
)

// bypassAgent implements bypass.Agent for one step.
type bypassAgent struct {
	*transfer.Junction
	// preface is nil at the target.
	preface *transfer.Copier
}

func (a bypassAgent) Count(sent, arrived uint64) {
	if a.preface != nil {
		a.preface.CountBypassed(a.Junction, sent, arrived)
	}
}

func (a bypassAgent) Allow(ctx context.Context) (limit uint64, err error) {
	if a.preface == nil {
		return 0, errors.New("a target sends nothing")
	}
	return a.preface.AllowBypassed(ctx)
}
