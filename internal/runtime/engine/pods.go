package engine

import (
	"context"
	"errors"

	"perch.example/perch/internal/runtime/engine/kubelet"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/mover"
)

// quiescePod holds back a Kubernetes pod's probes and execs, and waits for those that run.
func (m *Mover) quiescePod(ctx context.Context, t mover.Task, n *transit.Note) error {
	return m.inTurn(ctx, t.ID, enginePatience, func(ctx context.Context, _ *turn) error {
		return kubelet.Engine{Machine: m.Machine}.Quiesce(ctx, n)
	})
}

// checkWanted is a pod's last check before its move commits.
func (m *Mover) checkWanted(t mover.Task) error {
	n, err := m.notes.Get(t.Token)
	if n == nil || n.Engine() != transit.Kubelet {
		return err
	}
	return pod.Machine.CheckWanted(n.Attached)
}

// checkMeant fails unless a pod's move is the controller's, whose request id is the twin's UID. Any other could arrive
// in a twin that the controller is deleting.
func (m *Mover) checkMeant(ctx context.Context, n *transit.Note) error {
	if n.Engine() != transit.Kubelet {
		return nil
	}
	task, err := m.Store.GetTask(ctx, n.Task)
	if err == nil && (task.Move == nil || task.Move.RequestID != n.PodUID) {
		err = errors.New("only its controller can move a pod; evict it")
	}
	return err
}
