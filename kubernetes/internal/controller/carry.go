package controller

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/kubernetes/api"
)

// overseeEvery is how often the cached pods are looked at while the task waits for its turn, or is copied.
const overseeEvery = 20 * time.Millisecond

// carry has the store move the task. It waits for its turn, and then for the outcome.
func (m *move) carry(ctx context.Context) error {
	defer m.keepOverseeing(ctx)()
	if alive(m.from) && !cancelled(m.PodMove) {
		end, err := m.awaitTurn(ctx, m.from)
		if err != nil {
			return err
		}
		defer end()
	}
	now := new(api.PodMove)
	switch err := errors.Join(m.api.Get(ctx, kube.ObjectKeyFromObject(m), now), m.readPods(ctx, m.api)); {
	case err != nil:
		return err
	case cancelled(now):
		m.giveUp("the move was cancelled")
		return nil
	case !alive(m.from):
		m.giveUp("it was deleted")
		return nil
	case !alive(m.to):
		m.enter(api.Undoing, "its twin was deleted")
		return nil
	case isStarting(m.from):
		m.enter(api.Placing, "")
		return nil
	case outdated(m.from, m.to): // Once it is marked, a policy refuses changes.
		m.remake()
		return nil
	}
	if err := m.listMoved(ctx); err != nil {
		return err
	} else if err := m.dateRequest(ctx); err != nil {
		return err
	}
	if err := m.edit(ctx, m.from, func() { metav1.SetMetaDataAnnotation(&m.from.ObjectMeta, api.MovingKey, m.Name) }); err != nil {
		return err
	}
	err := m.request(ctx)
	if client.OutcomeOf(err) == client.Aborted {
		fellBack, unknown := m.fellBack(ctx)
		if unknown != nil {
			return unknown
		}
		if fellBack {
			m.tryAgain("a standby could not carry it")
			return nil
		}
	}
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case err == nil:
		m.arrived()
	case undecided(err):
		return err
	case refusal != nil && refusal.Cause == client.HasObstacle:
		m.giveUp(refusal.Detail)
	case refusal != nil && refusal.Cause == client.Stalled && len(m.Status.FailedNodes) > 0: // Each try stalls the pod again.
		m.giveUp(refusal.Detail)
	default: // that phase begins by asking where the task is
		m.tryElsewhere(err.Error())
	}
	return nil
}

// requestID is the twin's UID, with its date if that has been recorded.
func (m *move) requestID() string {
	if uid := string(m.Status.To.UID); !strings.HasPrefix(m.Status.RequestID, uid+"@") {
		return uid
	}
	return m.Status.RequestID
}

// dateRequest records the request's id before it is first sent. A restored store takes only one that is dated since.
func (m *move) dateRequest(ctx context.Context) (err error) {
	if m.requestID() == m.Status.RequestID {
		return nil
	}
	if m.Status.RequestID, err = m.store.DateRequestID(ctx, string(m.Status.To.UID)); err != nil {
		return err
	}
	return m.api.Status().Update(ctx, m.PodMove)
}

// request moves the task, or repeats how that ended. Under this id the move happens once, and the twin takes no other.
func (m *move) request(ctx context.Context) error {
	moved, err := m.store.Move(ctx, client.MoveRequest{RequestID: m.requestID(), ID: m.id, To: m.Status.To.Node, MaxStall: m.Status.MaxStall.Duration})
	m.Status.Frozen.Duration = max(m.Status.Frozen.Duration, moved.Frozen.Round(100*time.Microsecond))
	return err
}

// undecided reports whether asking again may give another answer.
func undecided(err error) bool {
	return err != nil && client.OutcomeOf(err) == client.Unknown && client.ReasonOf(err) != client.Forgotten
}

func (m *move) keepOverseeing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	seen := &move{Controller: m.Controller, PodMove: m.DeepCopy(), id: m.id}
	var overseer sync.WaitGroup
	overseer.Go(func() {
		for wait.For(ctx, overseeEvery) {
			if seen.readPods(ctx, m.cache) == nil && !seen.disturbed() {
				continue
			}
			err := seen.readPods(ctx, m.api) // since the cache may be behind
			if err == nil {
				err = seen.oversee(ctx)
			}
			if wait.For(ctx, poll) && err != nil {
				log.FromContext(ctx).Error(err, "cannot follow a change to a pod that is being copied; still trying")
			}
		}
	})
	return func() {
		cancel()
		overseer.Wait()
	}
}

// disturbed reports whether oversee has anything to do.
func (m *move) disturbed() bool {
	return !alive(m.from) || !alive(m.to) || !m.mirrored()
}

// oversee stops the copying once either pod is deleted. kubelet may take long to end a twin, and the task would die in it.
func (m *move) oversee(ctx context.Context) error {
	if alive(m.from) && alive(m.to) {
		return m.mirror(ctx)
	}
	task, err := m.store.GetTask(ctx, m.id)
	if err != nil || task.Move == nil || task.Move.RequestID != string(m.Status.To.UID) {
		return err
	}
	if err := m.store.CancelMove(ctx, client.CancelMoveRequest{ID: m.id, MoveID: task.Move.MoveID}); undecided(err) {
		return err
	}
	return nil // the move's own outcome says whether that was in time
}
