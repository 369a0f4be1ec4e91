package controller

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/validation"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/kubernetes/api"
)

// This file keeps a twin from some nodes. It names them by a label of Perch's, since Karpenter makes no node for a pod whose
// affinity has matchFields or the label kubernetes.io/hostname. Only those nodes get the label, because the cluster
// autoscaler copies a node's labels to the new node that it imagines.

// labelOf returns a node's value of api.NodeKey.
func labelOf(node string) string {
	if len(validation.IsValidLabelValue(node)) == 0 {
		return node
	}
	return fmt.Sprintf("%.20x", sha256.Sum256([]byte(node)))
}

// labelNodes must come before the twin is made.
func (c *Controller) labelNodes(ctx context.Context, names []string) error {
	for _, name := range names {
		node := new(corev1.Node)
		if err := c.cache.Get(ctx, kube.ObjectKey{Name: name}, node); err == nil && node.Labels[api.NodeKey] == labelOf(name) {
			continue
		}
		node.Name = name
		patch := fmt.Appendf(nil, `{"metadata": {"labels": {%q: %q}}}`, api.NodeKey, labelOf(name))
		if err := c.api.Patch(ctx, node, kube.RawPatch(types.MergePatchType, patch)); kube.IgnoreNotFound(err) != nil {
			return err
		}
	}
	return nil
}

func notOn(nodes ...string) corev1.NodeSelectorRequirement {
	r := corev1.NodeSelectorRequirement{Key: api.NodeKey, Operator: corev1.NodeSelectorOpNotIn}
	for _, node := range nodes {
		r.Values = append(r.Values, labelOf(node))
	}
	return r
}

func isOurs(r corev1.NodeSelectorRequirement) bool { return r.Key == api.NodeKey }

// avoid rules a node out, in the place of the one that the pod's last move did. An address has one sandbox on a node.
func avoid(spec *corev1.PodSpec, node, last string) {
	spec.Affinity = cmp.Or(spec.Affinity, &corev1.Affinity{})
	spec.Affinity.NodeAffinity = cmp.Or(spec.Affinity.NodeAffinity, &corev1.NodeAffinity{})
	required := &spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution
	*required = cmp.Or(*required, &corev1.NodeSelector{NodeSelectorTerms: make([]corev1.NodeSelectorTerm, 1)})
	ofRelease06 := func(r corev1.NodeSelectorRequirement) bool {
		return r.Operator == corev1.NodeSelectorOpNotIn && slices.Equal(r.Values, []string{last})
	}
	for i := range (*required).NodeSelectorTerms {
		term := &(*required).NodeSelectorTerms[i]
		if !slices.ContainsFunc(term.MatchExpressions, isOurs) {
			term.MatchFields = slices.DeleteFunc(term.MatchFields, ofRelease06)
		}
		term.MatchExpressions = append(slices.DeleteFunc(term.MatchExpressions, isOurs), notOn(node))
	}
}

// shun has the scheduler prefer any other node to these, in the place of those that the pod's last move shunned. It does
// not rule them out, since a failure may pass, and there may be no other node.
func shun(affinity *corev1.NodeAffinity, nodes []string) {
	const greatestWeight = 100
	preferred := &affinity.PreferredDuringSchedulingIgnoredDuringExecution
	*preferred = slices.DeleteFunc(*preferred, func(t corev1.PreferredSchedulingTerm) bool {
		return slices.ContainsFunc(t.Preference.MatchExpressions, isOurs)
	})
	if len(nodes) > 0 {
		term := corev1.NodeSelectorTerm{MatchExpressions: []corev1.NodeSelectorRequirement{notOn(nodes...)}}
		*preferred = append(*preferred, corev1.PreferredSchedulingTerm{Weight: greatestWeight, Preference: term})
	}
}

// failedBeforeKey lists, on a PodMove, the nodes that failed the same pod's earlier moves. Without it, each eviction would spend
// its tries on the same few nodes. maxFailedBefore bounds the list, and so the twin's affinity.
const failedBeforeKey, maxFailedBefore = "perch.example/failed-before", 32

// shunnedBy returns the nodes that a move's twins should avoid.
func shunnedBy(m *api.PodMove) []string {
	before := slices.DeleteFunc(strings.Fields(m.Annotations[failedBeforeKey]), func(node string) bool { return slices.Contains(m.Status.FailedNodes, node) })
	return append(before, m.Status.FailedNodes...)
}

// inheritFailures gives a new move the nodes that its pod's last one shunned.
func inheritFailures(m, last *api.PodMove) {
	nodes := shunnedBy(last)
	if last.Spec.UID != m.Spec.UID || len(nodes) == 0 {
		return
	}
	m.Annotations = map[string]string{failedBeforeKey: strings.Join(nodes[max(len(nodes)-maxFailedBefore, 0):], " ")}
}
