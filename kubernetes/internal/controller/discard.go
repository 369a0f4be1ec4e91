package controller

import (
	"context"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
)

// discard takes a pod out of its Services, where it would count against the other's address, and then deletes it.
func (m *move) discard(ctx context.Context, p *corev1.Pod, options ...kube.DeleteOption) error {
	if p == nil {
		return nil
	}
	err := m.unlabel(ctx, p, func() {})
	if err == nil && len(p.Labels) > 0 { // a Service also passes over a record with no address
		err = m.editStatus(ctx, p, func(s *corev1.PodStatus) { s.PodIP, s.PodIPs = "", nil })
	}
	if err != nil || !alive(p) {
		return kube.IgnoreNotFound(err)
	}
	return m.remove(ctx, p, options...)
}

// unlabel makes a change to a record, and removes every label that the cluster's admission rules do not demand.
func (m *move) unlabel(ctx context.Context, p *corev1.Pod, change func()) error {
	try := func(change func()) error {
		before := p.DeepCopy()
		err := m.edit(ctx, p, change)
		if err != nil {
			*p = *before
		}
		return err
	}
	if err := try(func() { change(); p.Labels = nil }); !refused(err) {
		return err
	} else if err := try(change); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(p.Labels)) {
		if err := try(func() { delete(p.Labels, key) }); err != nil && !refused(err) {
			return err
		}
	}
	return nil
}
