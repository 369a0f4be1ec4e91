package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"

	"perch.example/perch/kubernetes/api"
)

// This file keeps a pod's ties to its owners and to what it owns, while it changes records.

func isOwnedBy(o metav1.Object, uid types.UID) bool {
	return slices.ContainsFunc(o.GetOwnerReferences(), func(r metav1.OwnerReference) bool { return r.UID == uid })
}

// withoutControl returns references that only the garbage collector acts on.
func withoutControl(owners []metav1.OwnerReference) (all []metav1.OwnerReference) {
	for _, o := range owners {
		o.Controller, o.BlockOwnerDeletion = nil, nil
		all = append(all, o)
	}
	return all
}

// A parent is an owner that is a pod, and so gets another UID whenever it moves. A saved reference to one would go
// stale, and the garbage collector would delete the pod for it. So such references pass straight from record to record:
// the twin gets them before the old record loses them, which fails if passDependents has changed them since.
func isParent(r metav1.OwnerReference) bool { return r.APIVersion == "v1" && r.Kind == "Pod" }

func withoutParents(owners []metav1.OwnerReference) []metav1.OwnerReference {
	return slices.DeleteFunc(slices.Clone(owners), isParent)
}

// withParents returns the owners with a record's parents in the place of their own.
func withParents(owners []metav1.OwnerReference, of *corev1.Pod) []metav1.OwnerReference {
	owners = withoutParents(owners)
	if controller := metav1.GetControllerOf(of); controller != nil && isParent(*controller) { // there may be only one
		owners = withoutControl(owners)
	}
	for _, r := range of.OwnerReferences {
		if isParent(r) {
			owners = append(owners, r)
		}
	}
	return owners
}

// owners returns those that the pod had, but for its parents and any that have orphaned it since.
func (m *move) owners() []metav1.OwnerReference {
	return slices.DeleteFunc(slices.Clone(m.Status.Owners), func(o metav1.OwnerReference) bool { return !isOwnedBy(m, o.UID) })
}

// giveBack makes a record the pod's last.
func (m *move) giveBack(p *corev1.Pod) {
	delete(p.Annotations, api.NameKey)
	if finished(p) { // One that runs may yet restart a container, which reads that name.
		delete(p.Annotations, lastingNameKey)
	}
	p.OwnerReferences = withParents(m.owners(), p)
	for _, f := range m.Status.Finalizers {
		controllerutil.AddFinalizer(p, f)
	}
}

// asOwned returns a pod as it would be outside the move.
func (m *move) asOwned(p *corev1.Pod) *corev1.Pod {
	if p = p.DeepCopy(); m.Between() {
		m.giveBack(p)
	}
	return p
}

// obeyOwners does to a pod between hops what its owners would, which do not know it by that name.
func (m *move) obeyOwners(ctx context.Context) error {
	if !m.Between() || !alive(m.from) || finished(m.from) || m.from.Annotations[releasedKey] != "" {
		return nil
	} else if err := m.saveNewOwners(ctx); err != nil {
		return err
	}
	// Someone may delete a PodMove to cancel it, and the garbage collector does once the owners have gone. With only
	// those owners left, the pod is collected in just the second case. A PodMove has no parents, so it would keep a pod
	// that has only those from ending with them.
	owners := withoutControl(m.owners())
	if onlyParents := len(owners) == 0 && slices.ContainsFunc(m.from.OwnerReferences, isParent); m.DeletionTimestamp == nil && !onlyParents {
		owners = append(m.owner(), owners...)
	}
	if err := m.edit(ctx, m.from, func() {
		metav1.SetMetaDataAnnotation(&m.from.ObjectMeta, api.NameKey, m.Name)
		m.from.OwnerReferences = withParents(owners, m.from)
	}); err != nil {
		return err
	} else if err := m.orphanTwin(ctx); err != nil {
		return err
	}
	if spare, err := m.scaledAway(ctx); !spare || err != nil {
		return err
	} else if err := m.remove(ctx, m.from); err != nil {
		return err
	}
	return m.readPods(ctx, m.api)
}

// lendOwners gives a twin those that its old record is about to lose. A policy keeps the garbage collector from
// removing them, so that none can orphan the pod and go before the PodMove shows that.
func (m *move) lendOwners(owners []metav1.OwnerReference) {
	wanted := &metav1.ObjectMeta{OwnerReferences: append(m.owner(), owners...)}
	m.to.OwnerReferences = slices.DeleteFunc(m.to.OwnerReferences, func(r metav1.OwnerReference) bool { return !isOwnedBy(wanted, r.UID) })
	for _, r := range withoutControl(owners) {
		if !isOwnedBy(m.to, r.UID) {
			m.to.OwnerReferences = append(m.to.OwnerReferences, r)
		}
	}
	m.to.OwnerReferences = withParents(m.to.OwnerReferences, m.from)
}

// orphanTwin takes off a twin the owners that have orphaned its pod.
func (m *move) orphanTwin(ctx context.Context) error {
	if !alive(m.to) {
		return nil
	}
	saved := &metav1.ObjectMeta{OwnerReferences: m.Status.Owners}
	return m.edit(ctx, m.to, func() {
		m.to.OwnerReferences = slices.DeleteFunc(m.to.OwnerReferences, func(r metav1.OwnerReference) bool { return isOwnedBy(saved, r.UID) && !isOwnedBy(m, r.UID) })
	})
}

// saveNewOwners notes those that a pod has got between hops. A StatefulSet adopts it by its name, which is the twin's.
func (m *move) saveNewOwners(ctx context.Context) error {
	saved := &metav1.ObjectMeta{OwnerReferences: append(m.owner(), m.Status.Owners...)}
	added := withoutParents(m.from.OwnerReferences)
	if alive(m.to) && metav1.GetControllerOf(m.asOwned(m.from)) == nil {
		if adopter := metav1.GetControllerOf(m.to); adopter != nil && !isParent(*adopter) && !isOwnedBy(m.from, adopter.UID) {
			added = append(added, *adopter)
		}
	}
	added = slices.DeleteFunc(added, func(r metav1.OwnerReference) bool { return isOwnedBy(saved, r.UID) })
	if len(added) == 0 {
		return nil
	}
	status := m.DeepCopy().Status // which the edit reads anew
	if err := m.edit(ctx, m.PodMove, func() { m.OwnerReferences = withoutControl(append(m.owners(), added...)) }); err != nil {
		return err
	}
	m.Status = status
	m.Status.Owners = append(m.Status.Owners, added...)
	return m.api.Status().Update(ctx, m.PodMove)
}

// statefulSet returns the one that controls the pod, or nil.
func (m *move) statefulSet() *metav1.OwnerReference {
	owner := metav1.GetControllerOf(&metav1.ObjectMeta{OwnerReferences: m.owners()})
	if owner == nil || owner.APIVersion != "apps/v1" || owner.Kind != "StatefulSet" {
		return nil
	}
	return owner
}

// scaledAway reports whether the pod's StatefulSet would delete it now.
func (m *move) scaledAway(ctx context.Context) (bool, error) {
	owner := m.statefulSet()
	if owner == nil {
		return false, nil
	}
	var set appsv1.StatefulSet
	if err := m.api.Get(ctx, kube.ObjectKey{Namespace: m.Namespace, Name: owner.Name}, &set); err != nil || set.UID != owner.UID {
		return false, kube.IgnoreNotFound(err)
	}
	ordinal, err := strconv.Atoi(strings.TrimPrefix(m.Name, set.Name+"-"))
	first, count := int(cmp.Or(set.Spec.Ordinals, &appsv1.StatefulSetOrdinals{}).Start), int(*cmp.Or(set.Spec.Replicas, new(int32(1))))
	if err != nil || first <= ordinal && ordinal < first+count {
		return false, err
	} else if ordinal+1 == first || set.Spec.PodManagementPolicy == appsv1.ParallelPodManagement {
		return true, nil
	}
	next, err := readPod(ctx, m.api, m.Namespace, fmt.Sprintf("%s-%d", set.Name, ordinal+1)) // which goes first
	return next == nil, err
}

// dependentKinds are those that the controller may read. Others change owners as they are orphaned; see heirs.
var dependentKinds = []metav1.TypeMeta{
	{APIVersion: "v1", Kind: "Pod"},
	{APIVersion: "v1", Kind: "ConfigMap"},
	{APIVersion: "v1", Kind: "Service"},
	{APIVersion: "v1", Kind: "PersistentVolumeClaim"},
	{APIVersion: "batch/v1", Kind: "Job"},
}

// handOverDependents makes the twin the owner of what the old record owns.
func (m *move) handOverDependents(ctx context.Context) error {
	return m.passDependents(ctx, m.Status.From.UID, m.to)
}

// passDependents gives an heir what a record owns. If the API server refuses some, it passes the others and returns a refusal.
func (c *Controller) passDependents(ctx context.Context, from types.UID, heir *corev1.Pod) (refusal error) {
	for _, kind := range dependentKinds {
		if err := c.passKind(ctx, kind, from, heir); refused(err) {
			refusal = err
		} else if err != nil {
			return err
		}
	}
	return refusal
}

func (c *Controller) passKind(ctx context.Context, kind metav1.TypeMeta, from types.UID, heir *corev1.Pod) (refusal error) {
	all := metav1.PartialObjectMetadataList{TypeMeta: metav1.TypeMeta{APIVersion: kind.APIVersion, Kind: kind.Kind + "List"}}
	if err := c.api.List(ctx, &all, kube.InNamespace(heir.Namespace)); err != nil {
		return err
	}
	for _, o := range all.Items {
		at := slices.IndexFunc(o.OwnerReferences, func(r metav1.OwnerReference) bool { return r.UID == from })
		if at < 0 {
			continue
		}
		o.TypeMeta = kind
		err := c.edit(ctx, &o, func() { o.OwnerReferences[at].Name, o.OwnerReferences[at].UID = heir.Name, heir.UID })
		if refused(err) {
			refusal = err
		} else if apierrors.IsNotFound(err) { // it may be a pod that has changed records since the list
			return c.passKind(ctx, kind, from, heir)
		} else if err != nil {
			return err
		}
	}
	return refusal
}

// refused reports whether the API server would answer the same again.
func refused(err error) bool {
	return apierrors.IsForbidden(err) || apierrors.IsInvalid(err) || apierrors.IsBadRequest(err)
}
