package engine

import (
	"context"

	"perch.example/perch/internal/task/engine/kubelet"
	"perch.example/perch/internal/task/transit"
	"perch.example/perch/mover"
)

// quiesce readies a Kubernetes pod for the freeze, which is about to begin.
func (m *Mover) quiesce(ctx context.Context, t mover.Task, n *transit.Note) error {
	if n == nil || n.Engine() != transit.Kubelet {
		return nil
	}
	return m.inTurn(ctx, t.ID, enginePatience, func(ctx context.Context, _ *turn) error {
		return kubelet.Engine{Machine: m.Machine}.Quiesce(ctx, n)
	})
}
