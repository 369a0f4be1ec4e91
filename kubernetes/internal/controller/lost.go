package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/client"
	"perch.example/perch/kubernetes/api"
)

// This file ends a move whose task has gone. A pod's record keeps its files, its log and its exit status on its node,
// so none is deleted that may have the last of those.

const lostMessage = "its task was lost in mid-move"

// ended is for a task that was deleted, as kubelet has it when a pod ends.
func (m *move) ended(ctx context.Context) error {
	switch committed, err := m.committed(ctx); {
	case err != nil:
		return err
	case committed:
		m.arrived()
	case m.wasCopied() && m.from.Spec.RestartPolicy == corev1.RestartPolicyAlways: // so it did not end by itself
		m.enter(api.Lost, lostMessage)
	default:
		return m.retreat(ctx, "it ended in mid-move")
	}
	return nil
}

// committed reports whether a task that has gone had reached the twin. Asking cannot start a move any more.
func (m *move) committed(ctx context.Context) (bool, error) {
	if m.Status.To.Node == "" {
		return false, nil
	}
	err := m.request(ctx)
	if undecided(err) {
		return false, err
	}
	return err == nil, nil
}

// wasCopied reports whether the copying had begun, after which a node that has failed does not start the pod again.
func (m *move) wasCopied() bool { return alive(m.from) && m.from.Annotations[api.MovingKey] != "" }

// hasCheckpoint reports whether a lost task can be resumed in one of the pods.
func (m *move) hasCheckpoint(task client.Task) bool {
	keeps := func(p *corev1.Pod) bool { return alive(p) && p.Spec.NodeName == task.CheckpointHost }
	return task.CheckpointHost != "" && (keeps(m.from) || keeps(m.to))
}

// salvage leaves a checkpoint to the operator, since the other node may have done later work.
func (m *move) salvage(ctx context.Context) error {
	switch task, err := m.store.GetTask(ctx, m.id); {
	case err != nil:
		return err
	case task.State != client.TaskLost && task.State != client.TaskDeleted: // that phase begins by asking where it is
		m.enter(api.Undoing, "its task was restarted")
	case m.hasCheckpoint(task):
		m.again, m.Status.Message = poll, fmt.Sprintf("%s, and %s has its checkpoint. Resume it with `perch task restart --from-checkpoint %[3]v`, "+
			"or give it up with `perch task delete %[3]v`", lostMessage, task.CheckpointHost, m.id)
	case m.from != nil && replaceable(m.asOwned(m.from)):
		m.enter(api.Abandoning, lostMessage)
	default:
		return m.keepFiles(ctx)
	}
	return nil
}

// keepFiles keeps the pod that the task last ran in.
func (m *move) keepFiles(ctx context.Context) error {
	if committed, err := m.committed(ctx); err != nil {
		return err
	} else if committed && alive(m.to) {
		m.arrived()
		return nil
	}
	if m.wasCopied() && !m.Status.KeepsName { // its owner can replace it all the same
		if err := m.unlabel(ctx, m.from, func() { m.from.OwnerReferences = withoutControl(m.from.OwnerReferences) }); err != nil {
			return err
		}
	}
	return m.retreat(ctx, fmt.Sprintf("%s. Its files stay on %s; delete the pod %s if it does not start again", lostMessage, m.Status.From.Node, m.Status.From.Name))
}

// retreat leaves a pod that no longer has the move's task to Kubernetes.
func (m *move) retreat(ctx context.Context, why string) error {
	if err := m.withdraw(ctx); err != nil {
		return err
	}
	switch {
	case !m.Between():
		m.fail(why)
	case !alive(m.from):
		m.enter(api.Abandoning, "it was deleted")
	case finished(m.from):
		if err := m.edit(ctx, m.from, func() { m.giveBack(m.from) }); err != nil {
			return err
		}
		m.fail("it ended as " + m.from.Name)
	case m.restarted(): // and still needs its name
		m.Status.Address, m.Status.To, m.again = m.from.Status.PodIP, api.Place{Name: m.Name}, poll
		m.enter(api.Undoing, "it was restarted with another address")
	default: // kubelet has yet to say which
		m.again, m.Status.Message = retryPause, why
	}
	return nil
}

func finished(p *corev1.Pod) bool {
	return p.Status.Phase == corev1.PodSucceeded || p.Status.Phase == corev1.PodFailed
}

// deleteLostTasks clears up those of pods that have moved.
func (c *Controller) deleteLostTasks(ctx context.Context) error {
	return c.deleteLostTasksIf(ctx, func(task client.Task) bool {
		name, _, _ := strings.Cut(task.Name, "@")
		return strings.HasSuffix(name, tagSuffix)
	})
}

// deleteLostTasksIf leaves a task that has a checkpoint or an open move, which is not its to judge.
func (c *Controller) deleteLostTasksIf(ctx context.Context, wasPods func(client.Task) bool) error {
	var moves api.PodMoveList
	if err := c.cache.List(ctx, &moves, kube.UnsafeDisableDeepCopy); err != nil {
		return err
	}
	for task, err := range c.store.ListTasks(ctx, client.TaskFilter{State: client.TaskLost}) {
		moving := func(m api.PodMove) bool { return !m.Ended() && m.Status.Address == task.ID.Addr().String() }
		if err == nil && wasPods(task) && task.CheckpointHost == "" && !slices.ContainsFunc(moves.Items, moving) {
			_, err = c.store.DeleteTasks(ctx, client.DeleteRequest{Tasks: []client.TaskRef{{ID: task.ID, Version: task.Version}}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
