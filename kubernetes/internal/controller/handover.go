package controller

import (
	"context"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

// This file gives the twin the old pod's place, once the task is in it. An owner that saw a pod too many would choose
// which to delete. So it sees one too few, and a hold keeps it from making up for that.

// heldMessage is in the refusal of the admission policy that enforces holds, and holdingKey in its selector.
const heldMessage, holdingKey = "Perch is moving", "perch.example/holding"

const notHeldMessage = "the admission policy perch-hold is not in force; apply the manifest"

func (m *move) arrived() {
	m.Status.Hold.Name = m.Name
	if m.from != nil && !m.Status.KeepsName {
		if owner := metav1.GetControllerOf(m.from); owner != nil {
			m.Status.Hold.Owner = owner.UID
		}
	}
	m.enter(api.Releasing, "")
}

// showHold labels a move that has a hold. The API server checks every new pod against each of those.
func (m *move) showHold(ctx context.Context) error {
	return m.edit(ctx, m.PodMove, func() {
		if delete(m.Labels, holdingKey); m.Status.Hold != (api.Hold{}) {
			metav1.SetMetaDataLabel(&m.ObjectMeta, holdingKey, "true")
		}
	})
}

// held reports whether the API server has heard of the hold, by trying to break it. It gives only its first objection,
// so the trial is like the twin, which the cluster's other rules have admitted.
func (m *move) held(ctx context.Context) bool {
	twin := m.to.DeepCopy()
	trial := &corev1.Pod{Spec: twin.Spec, ObjectMeta: metav1.ObjectMeta{
		Namespace: m.Namespace, Name: m.Status.Hold.Name, GenerateName: twin.GenerateName, Labels: twin.Labels, Annotations: twin.Annotations, OwnerReferences: twin.OwnerReferences,
	}}
	trial.Spec.NodeName, trial.Spec.EphemeralContainers = "", nil
	delete(trial.Annotations, pod.ArrivalKey)
	err := m.api.Create(ctx, trial, kube.DryRunAll)
	return err != nil && strings.Contains(err.Error(), heldMessage)
}

func (m *move) release(ctx context.Context) error {
	switch unwanted, err := m.unwanted(ctx); {
	case err != nil:
		return err
	case unwanted:
		m.enter(api.Abandoning, "it was deleted in mid-move")
		return nil
	case m.from == nil: // its owner adopts the twin by its labels
		m.enter(api.Adopting, "")
		return nil
	}
	if m.from.Annotations[releasedKey] == "" {
		if err := m.mirror(ctx); err != nil {
			return err
		} else if m.awaitsProbes() || m.awaitsFailure() {
			m.again = poll
			return nil
		} else if !m.held(ctx) {
			m.Status.Message = notHeldMessage
			m.again = min(10*time.Millisecond+time.Since(m.Status.Since.Time)/20, poll)
			return nil
		} else if err := m.inherit(ctx); err != nil {
			return err
		}
	}
	if err := m.disown(ctx); err != nil {
		return err
	}
	m.enter(api.Adopting, "")
	return nil
}

// disown takes the old record from its owner and out of its Services.
func (m *move) disown(ctx context.Context) error {
	return m.unlabel(ctx, m.from, func() {
		metav1.SetMetaDataAnnotation(&m.from.ObjectMeta, releasedKey, m.to.Name)
		m.from.OwnerReferences, m.from.Finalizers = m.owner(), nil
		if alive(m.from) { // or it takes no new finalizer
			m.from.Finalizers = []string{lingerFinalizer}
		}
		if !m.isLastHop() {
			m.from.Annotations[api.RunsAsKey] = m.to.Name
		}
	})
}

func (m *move) isLastHop() bool { return !m.Status.KeepsName || m.Between() }

// unwanted reports whether someone has deleted the pod, which is now in the twin. The old record is also deleted to
// make room on its node, or because that has failed, and neither says anything of the twin.
func (m *move) unwanted(ctx context.Context) (bool, error) {
	if !alive(m.to) {
		return true, nil
	} else if alive(m.from) || m.from != nil && condition(m.from, corev1.DisruptionTarget).Status == corev1.ConditionTrue {
		return false, nil
	}
	var node corev1.Node
	err := m.api.Get(ctx, kube.ObjectKey{Name: m.Status.From.Node}, &node)
	return slices.ContainsFunc(node.Status.Conditions, func(c corev1.NodeCondition) bool {
		return c.Type == corev1.NodeReady && c.Status == corev1.ConditionTrue
	}), kube.IgnoreNotFound(err)
}

// releasedKey names, on the old pod, the twin that has taken its place.
const releasedKey = "perch.example/moved-to"

func (m *move) owner() []metav1.OwnerReference {
	owner := metav1.NewControllerRef(m, api.Kind)
	owner.BlockOwnerDeletion = nil
	return []metav1.OwnerReference{*owner}
}

// inherit saves what the old pod is about to lose. Its record may have changed since the twin was made.
func (m *move) inherit(ctx context.Context) error {
	owners := withoutParents(m.from.OwnerReferences)
	if m.Between() {
		owners = m.owners()
	}
	if err := m.edit(ctx, m.to, func() {
		m.lendOwners(owners)
		inheritAnnotations(m.to, m.from)
		if m.Status.KeepsName { // so it may stay long in a record that is not its last
			for _, f := range m.from.Finalizers {
				controllerutil.AddFinalizer(m.to, f)
			}
		}
		m.to.Spec.ActiveDeadlineSeconds = deadlineLeft(m.from, m.to)
	}); err != nil || m.Between() {
		return err
	}
	// The garbage collector tells a PodMove what becomes of the pod's owners, as it would have told the pod.
	if err := m.edit(ctx, m.PodMove, func() { m.OwnerReferences = withoutControl(owners) }); err != nil {
		return err
	}
	if m.Status.Owners = owners; !m.Status.KeepsName { // a Job takes its finalizer off a record that it does not own
		m.Status.Finalizers = m.from.Finalizers
	}
	return m.api.Status().Update(ctx, m.PodMove)
}

func (m *move) adopt(ctx context.Context) error {
	if alive(m.to) {
		if err := m.promoteTwin(ctx); err != nil {
			return err
		}
		if err := m.handOverDependents(ctx); refused(err) { // by a rule or for an object that is newer than the rehearsal
			m.events.Eventf(m.to, m.PodMove, corev1.EventTypeWarning, "Orphaned", "Move", "What it owned will outlast it: %.900s", err.Error())
		} else if err != nil {
			return err
		}
	}
	if err := m.deleteOldRecord(ctx); err != nil {
		return err
	}
	if !alive(m.to) {
		m.enter(api.Abandoning, "it was deleted in mid-move")
		return nil
	}
	m.events.Eventf(m.to, m.PodMove, corev1.EventTypeNormal, "Moved", "Move", "Moved here from %s, where it was %s", m.Status.From.Node, m.Status.From.Name)
	if m.isLastHop() {
		m.enter(api.Succeeded, "")
	} else {
		m.Status.From = m.Status.To
		m.try("")
	}
	return nil
}

// promoteTwin makes the twin the pod's record.
func (m *move) promoteTwin(ctx context.Context) error {
	if err := m.openArrivalGate(ctx); err != nil {
		return err
	}
	return m.edit(ctx, m.to, func() {
		for _, key := range []string{pod.ArrivalKey, api.MovingKey, api.RunsAsKey, digestKey, unprobedKey, unreadyKey, inheritedKey} {
			delete(m.to.Annotations, key)
		}
		controllerutil.RemoveFinalizer(m.to, dependentsFinalizer)
		noteUID(m.to, m.Status.From.UID)
		if m.isLastHop() {
			m.giveBack(m.to)
		} else {
			m.to.Annotations[api.NameKey] = m.Name
		}
	})
}

// deleteOldRecord needs no grace, since its node has ended the pod. Whatever the record still owns outlasts it, if the twin does.
func (m *move) deleteOldRecord(ctx context.Context) error {
	dependents := metav1.DeletePropagationOrphan
	if !alive(m.to) {
		dependents = metav1.DeletePropagationBackground
	}
	return m.discard(ctx, m.from, kube.GracePeriodSeconds(0), kube.PropagationPolicy(dependents))
}

const (
	// lingerFinalizer keeps an old record for a while after its deletion.
	lingerFinalizer = "perch.example/token"
	// A service account's token is bound to the record, and works for tokenGrace after its deletion if the record stays.
	// Clients read the twin's token within that time.
	tokenGrace = time.Minute
	// The eviction that has moved the pod succeeds only if it finds the record. A deletion's time is rounded down to a second.
	evictionGrace = 3 * time.Second
)

func lingerTime(p *corev1.Pod) time.Duration {
	if hasToken(p) {
		return tokenGrace
	}
	return evictionGrace
}

func hasToken(p *corev1.Pod) bool {
	for _, v := range p.Spec.Volumes {
		if v.Projected != nil && slices.ContainsFunc(v.Projected.Sources, func(s corev1.VolumeProjection) bool { return s.ServiceAccountToken != nil }) {
			return true
		}
	}
	return false
}

func lingers(p kube.Object) bool {
	return p.GetDeletionTimestamp() != nil && controllerutil.ContainsFinalizer(p, lingerFinalizer)
}

func (c *Controller) endLingering(ctx context.Context, r reconcile.Request) (reconcile.Result, error) {
	p, err := readPod(ctx, c.api, r.Namespace, r.Name)
	if p == nil || !lingers(p) {
		return reconcile.Result{}, err
	} else if left := lingerTime(p) - time.Since(p.DeletionTimestamp.Time); left > 0 {
		// Nobody adopts it now. A budget that selects it would ask its controller for a scale, and allow nothing without one.
		if len(p.Labels) > 0 {
			if err := c.edit(ctx, p, func() { p.OwnerReferences = withoutControl(p.OwnerReferences) }); err != nil {
				return reconcile.Result{}, kube.IgnoreNotFound(err)
			}
		}
		return reconcile.Result{RequeueAfter: left}, nil
	}
	return reconcile.Result{}, kube.IgnoreNotFound(c.edit(ctx, p, func() { controllerutil.RemoveFinalizer(p, lingerFinalizer) }))
}
