package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/controller/controllerutil"
	"sigs.k8s.io/controller-runtime/pkg/webhook/admission"

	"perch.example/perch/kubernetes/api"
)

// An evictor with a limit, such as the descheduler, counts only the evictions that succeed, and takes another pod for
// each other. A webhook cannot answer "success" itself. So this file lets the eviction that has moved a pod through to
// the old record, which is terminating already and lingers for it.

// pinnedKey marks an eviction whose precondition is from pinEviction, and not from the evictor.
const pinnedKey = "perch.example/pinned"

// An eviction is what the webhooks read of a request.
type eviction struct {
	metav1.DeleteOptions // whose Preconditions are not nil
	// byName says that the evictor gave no UID.
	byName bool
	dryRun bool
	user   string
	// byKubectl says that the evictor is kubectl drain, as far as the request shows.
	byKubectl bool
}

func parseEviction(r admission.Request) (eviction, error) {
	var body policyv1.Eviction
	if err := json.Unmarshal(r.Object.Raw, &body); err != nil {
		return eviction{}, err
	}
	e := eviction{DeleteOptions: *cmp.Or(body.DeleteOptions, &metav1.DeleteOptions{}), user: r.UserInfo.Username}
	e.Preconditions = cmp.Or(e.Preconditions, &metav1.Preconditions{})
	e.byName = e.Preconditions.UID == nil || body.Annotations[pinnedKey] != ""
	e.dryRun = len(e.DryRun) > 0 || r.DryRun != nil && *r.DryRun
	// An admission request has no user agent. But the API server names the manager of the body's fields after that agent, and
	// kubectl drain always sends the field deleteOptions.
	e.byKubectl = slices.ContainsFunc(body.ManagedFields, func(f metav1.ManagedFieldsEntry) bool { return slices.Contains(kubectlNames, f.Manager) })
	return e, nil
}

// kubectlNames are those of the programs that have kubectl's drain, which has no limit.
var kubectlNames = []string{"kubectl", "kubectl.exe", "oc"}

// pinEviction ties an eviction by name to the record that has the name now. Otherwise, if the API server were slow, the
// eviction could delete the pod after its second hop had given it that name back.
func (c *Controller) pinEviction(ctx context.Context, r admission.Request) admission.Response {
	e, err := parseEviction(r)
	if err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	p, err := readPod(ctx, c.api, r.Namespace, r.Name)
	if err != nil {
		return notYet("%v", err)
	}
	if p == nil || e.Preconditions.UID != nil || !lingers(p) && (!keepsName(p) || c.policy(p) == api.Never) {
		return admission.Allowed("")
	}
	var body map[string]any // which keeps fields that are newer than we are
	if err := json.Unmarshal(r.Object.Raw, &body); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	if err := unstructured.SetNestedField(body, string(p.UID), "deleteOptions", "preconditions", "uid"); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	if err := unstructured.SetNestedField(body, "true", "metadata", "annotations", pinnedKey); err != nil {
		return admission.Errored(http.StatusBadRequest, err)
	}
	changed, _ := json.Marshal(body) // it came from JSON
	return admission.PatchResponseFromRaw(r.Object.Raw, changed)
}

// succeed answers the eviction that has waited for a move, once the pod has left its record.
func (c *Controller) succeed(ctx context.Context, e eviction, p *corev1.Pod, m *api.PodMove) (admission.Response, error) {
	old, err := readPod(ctx, c.api, p.Namespace, p.Name)
	if err != nil {
		return admission.Response{}, err
	}
	if old == nil || old.UID != p.UID || !isHarmless(e, old, m) {
		return moved(m), nil
	}
	if waits, err := c.onlyDelaysADrain(ctx, e, old); waits || err != nil {
		return moved(m), err
	}
	return admission.Allowed("").WithWarnings(moved(m).Warnings...), nil
}

// isHarmless reports whether an eviction would succeed, and change nothing.
func isHarmless(e eviction, old *corev1.Pod, m *api.PodMove) bool {
	mayMeetASuccessor := m.Status.KeepsName && e.Preconditions.UID == nil
	// A policy of the evictor's would replace the record's own, by which its dependents pass to the twin.
	hasPolicy := e.PropagationPolicy != nil || e.OrphanDependents != nil //nolint:staticcheck // The API server still obeys that field.
	mayDeleteDependents := hasPolicy && controllerutil.ContainsFinalizer(old, metav1.FinalizerOrphanDependents)
	return lingers(old) && !mayMeetASuccessor && !mayDeleteDependents && e.Preconditions.ResourceVersion == nil
}

// onlyDelaysADrain recognises kubectl drain, which after a success waits until the old record has gone, and takes "not found"
// for done. A token keeps that record for a minute. Under another name, such a drain is known only by its effect: a person
// has asked for every pod of a cordoned node, so no limit is at stake.
func (c *Controller) onlyDelaysADrain(ctx context.Context, e eviction, old *corev1.Pod) (bool, error) {
	if !e.byKubectl && (!hasToken(old) || strings.HasPrefix(e.user, "system:serviceaccount:")) {
		return false, nil
	}
	var node corev1.Node
	if err := c.api.Get(ctx, kube.ObjectKey{Name: old.Spec.NodeName}, &node); err != nil || !node.Spec.Unschedulable {
		return false, kube.IgnoreNotFound(err)
	}
	if e.byKubectl {
		return true, nil
	}
	var pods corev1.PodList
	if err := c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(pods.Items, func(p corev1.Pod) bool {
		stays := p.Spec.NodeName == node.Name && alive(&p) && !finished(&p) && !belongsToNode(&p)
		return stays && len(c.moveOf(ctx, &p)) == 0
	}), nil
}
