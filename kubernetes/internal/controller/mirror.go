package controller

import (
	"cmp"
	"context"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"perch.example/perch/kubernetes/api"
)

// This file keeps a twin in just the Services that its pod is in. The pod's record goes on changing, and the twin's own
// probes pass unrun. Taking the twin's labels away would do too, but the pod may read them as soon as it arrives.

const (
	// mirroredReason is that of a twin's readiness once the controller has set it.
	mirroredReason = "AsItsPod"
	// unreadyKey marks a twin whose pod is not ready. A policy keeps kubelet from reporting on such a twin.
	unreadyKey = "perch.example/unready"
	// arrivalGate lets the twin of such a pod start without getting ready. It opens at the handover.
	arrivalGate corev1.PodConditionType = "perch.example/arrived"
)

func isArrivalGate(g corev1.PodReadinessGate) bool { return g.ConditionType == arrivalGate }

func gated(twin *corev1.Pod) bool {
	return slices.ContainsFunc(twin.Spec.ReadinessGates, isArrivalGate)
}

func (m *move) openArrivalGate(ctx context.Context) error {
	return m.editStatus(ctx, m.to, func(s *corev1.PodStatus) {
		if gated(m.to) && condition(m.to, arrivalGate).Type == "" {
			s.Conditions = append(s.Conditions, corev1.PodCondition{Type: arrivalGate, Status: corev1.ConditionTrue, LastTransitionTime: metav1.Now()})
		}
	})
}

// mirrored reports whether mirror has nothing to do.
func (m *move) mirrored() bool {
	return isReady(m.from) == isReady(m.to) && isReady(m.from) == (m.to.Annotations[unreadyKey] == "") &&
		len(m.changedGates()) == 0 && maps.Equal(m.to.Labels, withPlacement(m.from.Labels, m.to.Labels))
}

// changedGates returns the pod's readiness gates that differ on the twin. Whoever sets them knows only the pod.
func (m *move) changedGates() (changed []corev1.PodCondition) {
	for _, gate := range m.to.Spec.ReadinessGates {
		c := condition(m.from, gate.ConditionType)
		if c.Type, c.Status = gate.ConditionType, cmp.Or(c.Status, corev1.ConditionFalse); !isArrivalGate(gate) && c.Status != condition(m.to, c.Type).Status {
			changed = append(changed, c)
		}
	}
	return changed
}

func (m *move) mirror(ctx context.Context) error {
	changed := m.changedGates()
	// Once the pod has left, its old record is also unready if that node fails.
	follows := m.Status.Phase != api.Releasing || len(changed) > 0
	if err := m.edit(ctx, m.to, func() {
		if m.to.Labels = withPlacement(m.from.Labels, m.to.Labels); isReady(m.from) {
			delete(m.to.Annotations, unreadyKey)
		} else if follows {
			m.to.Annotations[unreadyKey] = "true"
		}
	}); err != nil {
		return err
	}
	if follows && m.Status.Phase != api.Placing && isReady(m.from) != isReady(m.to) { // until then, ready means started
		changed = append(changed, corev1.PodCondition{
			Type: corev1.PodReady, Status: cmp.Or(condition(m.from, corev1.PodReady).Status, corev1.ConditionFalse), Reason: mirroredReason, LastTransitionTime: metav1.Now(),
		})
	}
	return m.editStatus(ctx, m.to, func(s *corev1.PodStatus) {
		for _, c := range changed {
			s.Conditions = append(slices.DeleteFunc(s.Conditions, func(old corev1.PodCondition) bool { return old.Type == c.Type }), c)
		}
	})
}
