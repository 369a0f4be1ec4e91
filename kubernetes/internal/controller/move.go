package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"
	"sigs.k8s.io/controller-runtime/pkg/log"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

const (
	// moveFinalizer keeps the garbage collector from a twin that the task may be in.
	moveFinalizer = "perch.example/move"
	// tries is how many twins a move makes before it fails.
	tries = 3
	// kept is how long a move that has ended can still be read.
	kept = 2 * time.Minute
	// poll is for what no watch reports.
	poll = 500 * time.Millisecond
)

// A move is a PodMove with its pods, for the length of one step.
type move struct {
	*Controller
	*api.PodMove
	id addr.ID
	// from and to are nil if there is no such pod.
	from, to *corev1.Pod
	// again is how soon the step wants to be repeated, if it stays in its phase.
	again time.Duration
}

// Reconcile takes a move as far as it can go without waiting.
func (c *Controller) Reconcile(ctx context.Context, r reconcile.Request) (reconcile.Result, error) {
	record := new(api.PodMove)
	if err := c.api.Get(ctx, r.NamespacedName, record); err != nil {
		return reconcile.Result{}, kube.IgnoreNotFound(err)
	}
	for {
		m, before := &move{Controller: c, PodMove: record}, record.DeepCopy().Status
		m.Status.Message = withoutError(m.Status.Message)
		err := m.step(ctx)
		if err == nil && !equality.Semantic.DeepEqual(before, m.Status) {
			err = c.api.Status().Update(ctx, record)
		}
		if apierrors.IsConflict(err) {
			return reconcile.Result{RequeueAfter: time.Millisecond}, nil
		}
		if err != nil {
			return reconcile.Result{}, errors.Join(err, c.showError(ctx, r.NamespacedName, err))
		}
		if m.Status.Phase == before.Phase {
			return reconcile.Result{RequeueAfter: m.again}, nil
		}
		log.FromContext(ctx).Info(string(m.Status.Phase), "from", m.Status.From.Node, "to", m.Status.To.Node, "message", m.Status.Message)
	}
}

func (m *move) step(ctx context.Context) (err error) {
	if err := m.showHold(ctx); err != nil {
		return err
	} else if m.Status.Phase == "" {
		return m.begin(ctx)
	} else if m.Ended() {
		return m.expire(ctx)
	}
	if m.id, err = addr.ParseID(m.Status.Address); err != nil {
		return err
	} else if err := m.readPods(ctx, m.api); err != nil {
		return err
	} else if err := m.obeyOwners(ctx); err != nil {
		return err
	}
	switch m.Status.Phase {
	case api.Placing:
		return m.whileAtSource(ctx, m.place)
	case api.Moving:
		return m.whileAtSource(ctx, m.carry)
	case api.Undoing:
		return m.whileAtSource(ctx, m.undo)
	case api.Releasing:
		return m.release(ctx)
	case api.Adopting:
		return m.adopt(ctx)
	case api.Lost:
		return m.salvage(ctx)
	case api.Abandoning:
		return m.abandon(ctx)
	}
	return fmt.Errorf("the phase %q is unknown", m.Status.Phase)
}

func (m *move) enter(phase api.Phase, message string) {
	m.Status.Phase, m.Status.Since, m.Status.Message = phase, metav1.Now(), message
	if m.Ended() {
		m.Status.Hold = api.Hold{}
	} else if phase == api.Abandoning || phase == api.Lost { // which may wait for a dead node
		m.Status.Hold.Owner = ""
	}
}

// readPod returns nil if there is none with the name.
func readPod(ctx context.Context, r kube.Reader, namespace, name string) (*corev1.Pod, error) {
	p := new(corev1.Pod)
	if err := r.Get(ctx, kube.ObjectKey{Namespace: namespace, Name: name}, p); err != nil {
		return nil, kube.IgnoreNotFound(err)
	}
	return p, nil
}

func (m *move) readPods(ctx context.Context, r kube.Reader) error {
	m.from, m.to = nil, nil
	from, err := readPod(ctx, r, m.Namespace, m.Status.From.Name)
	if from != nil && from.UID == m.Status.From.UID {
		m.from = from
	}
	to, failed := readPod(ctx, r, m.Namespace, m.Status.To.Name)
	if to != nil && (to.UID == m.Status.To.UID || isOwnedBy(to, m.UID) && to.Annotations[pod.ArrivalKey] != "") {
		m.to, m.Status.To = to, placeOf(to)
	}
	return errors.Join(err, failed)
}

func placeOf(p *corev1.Pod) api.Place {
	return api.Place{Name: p.Name, UID: p.UID, Node: p.Spec.NodeName}
}

// alive reports whether a pod exists, and nobody has deleted it.
func alive(p *corev1.Pod) bool { return p != nil && p.DeletionTimestamp == nil }

// edit changes an object, unless it has changed since it was read.
func (c *Controller) edit(ctx context.Context, o kube.Object, change func()) error {
	before := copyOf(o)
	change()
	if equality.Semantic.DeepEqual(before, o) {
		return nil
	}
	return c.api.Patch(ctx, o, kube.MergeFromWithOptions(before, kube.MergeFromWithOptimisticLock{}))
}

// editStatus is edit for a pod's status.
func (c *Controller) editStatus(ctx context.Context, p *corev1.Pod, change func(*corev1.PodStatus)) error {
	before := p.DeepCopy()
	if change(&p.Status); equality.Semantic.DeepEqual(before, p) {
		return nil
	}
	return c.api.Status().Patch(ctx, p, kube.MergeFromWithOptions(before, kube.MergeFromWithOptimisticLock{}))
}

// remove deletes an object, and no later one with its name.
func (c *Controller) remove(ctx context.Context, o kube.Object, options ...kube.DeleteOption) error {
	return kube.IgnoreNotFound(c.api.Delete(ctx, o, append(options, kube.Preconditions{UID: new(o.GetUID())})...))
}

func (m *move) begin(ctx context.Context) (err error) {
	if m.from, err = readPod(ctx, m.api, m.Namespace, m.Name); err != nil {
		return err
	} else if !alive(m.from) || m.from.UID != m.Spec.UID || m.DeletionTimestamp != nil {
		m.enter(api.Failed, "it was deleted")
		return nil
	}
	m.Status.From = placeOf(m.from)
	obstacle, err := m.obstacle(ctx, m.from)
	if err != nil {
		return err
	} else if obstacle != "" {
		m.fail(obstacle)
		return nil
	}
	if err := m.edit(ctx, m.PodMove, func() { controllerutil.AddFinalizer(m.PodMove, moveFinalizer) }); err != nil {
		return err
	}
	m.Status = api.Status{Address: m.from.Status.PodIP, From: placeOf(m.from), KeepsName: keepsName(m.from), Tries: tries}
	m.Status.MaxStall.Duration, _ = m.maxStall(m.from) // A bad annotation is an obstacle.
	if m.Status.KeepsName {
		m.Status.Hold.Name = m.Name
	}
	m.try("")
	return nil
}

// try names the next twin.
func (m *move) try(message string) {
	m.Status.To, m.Status.Tries = api.Place{Name: m.Name}, max(m.Status.Tries-1, 0)
	if !m.Between() {
		m.Status.To.Name = twinName(m.from)
	}
	m.enter(api.Placing, message)
}

// tryElsewhere undoes a try that the twin's node may be to blame for.
func (m *move) tryElsewhere(why string) {
	if node := m.Status.To.Node; node != "" && !slices.Contains(m.Status.FailedNodes, node) {
		m.Status.FailedNodes = append(m.Status.FailedNodes, node)
	}
	m.enter(api.Undoing, why)
}

// tryAgain undoes a try that nothing is to blame for, and so does not count it.
func (m *move) tryAgain(why string) {
	m.Status.Tries++
	m.enter(api.Undoing, why)
}

// giveUp undoes a move that another twin would not help.
func (m *move) giveUp(why string) {
	m.Status.Tries = 0
	m.enter(api.Undoing, why)
}

func (m *move) fail(why string) {
	m.enter(api.Failed, why)
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: m.Namespace, Name: m.Name, UID: m.Spec.UID}}
	m.events.Eventf(p, m.PodMove, corev1.EventTypeWarning, "MoveFailed", "Move", "%.1000s", why)
}

// whileAtSource runs a step only if the task is still in the old pod. A crash may have hidden that it left.
func (m *move) whileAtSource(ctx context.Context, step func(context.Context) error) error {
	switch task, err := m.store.GetTask(ctx, m.id); {
	case err != nil:
		return err
	case task.State == client.TaskLost:
		m.enter(api.Lost, lostMessage)
	case task.State == client.TaskDeleted:
		return m.ended(ctx)
	case task.State == client.TaskMoving || task.State == client.TaskUnknown || task.Unconfirmed:
		m.again = poll
		return m.oversee(ctx)
	case task.Host == m.Status.To.Node:
		m.arrived()
	case m.restarted():
		return m.retreat(ctx, "it was restarted with another address")
	default:
		return step(ctx)
	}
	return nil
}

func (m *move) restarted() bool {
	return m.from != nil && m.from.Status.PodIP != "" && m.from.Status.PodIP != m.Status.Address
}

// retryPause spaces a move's tries, which for a second hop never end. Each also waits for the last twin to free the
// address on its node, but for no longer than twinPatience, since that node may be dead.
const retryPause, twinPatience = 2 * time.Second, 15 * time.Second

// withdraw deletes a twin that the task is known not to be in, and lets the pod report its status again.
func (m *move) withdraw(ctx context.Context) error {
	if m.from != nil {
		if err := m.edit(ctx, m.from, func() { delete(m.from.Annotations, api.MovingKey) }); err != nil {
			return err
		}
	}
	return m.discard(ctx, m.to, kube.GracePeriodSeconds(1))
}

// cancelled reports whether the PodMove's deletion stops it. After a first hop, only the second gives the pod its name back.
func cancelled(m *api.PodMove) bool { return m.DeletionTimestamp != nil && !m.Between() }

func (m *move) undo(ctx context.Context) error {
	if err := m.withdraw(ctx); err != nil {
		return err
	}
	switch waited := time.Since(m.Status.Since.Time); {
	case m.Between() && !alive(m.from):
		m.enter(api.Abandoning, m.Status.Message)
	case !alive(m.from) || cancelled(m.PodMove) || !m.Between() && m.Status.Tries == 0:
		m.fail(m.Status.Message)
	case waited < retryPause || m.to != nil && waited < twinPatience:
		m.again = poll
	default:
		m.try(m.Status.Message)
	}
	return nil
}

// abandon ends both pods as a deletion would, and then the task, which may by now be neither's.
func (m *move) abandon(ctx context.Context) error {
	for _, p := range []*corev1.Pod{m.to, m.from} {
		if !alive(p) {
			continue
		} else if err := m.remove(ctx, p); err != nil {
			return err
		}
	}
	task, err := m.store.GetTask(ctx, m.id)
	switch {
	case err != nil:
		return err
	case task.State == client.TaskDeleted:
	case task.State != client.TaskLost && (m.from != nil || m.to != nil):
		m.again = poll
		return nil
	default:
		if _, err := m.store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{m.id}}); err != nil {
			return err
		}
	}
	m.fail(m.Status.Message)
	return nil
}

func (m *move) expire(ctx context.Context) error {
	if err := m.edit(ctx, m.PodMove, func() { controllerutil.RemoveFinalizer(m.PodMove, moveFinalizer) }); err != nil {
		return kube.IgnoreNotFound(err)
	} else if left := kept - time.Since(m.Status.Since.Time); left > 0 {
		m.again = left
		return nil
	}
	return m.remove(ctx, m.PodMove)
}
