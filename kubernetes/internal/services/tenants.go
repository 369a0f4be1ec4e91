package services

import (
	"context"
	"errors"
	"slices"

	"github.com/google/nftables/expr"
	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/internal/forward"
)

// What kube-proxy carries to a pod comes from the node's address, and so has lost its tenant. In a cluster with tenants
// it therefore carries nothing from one pod to another, and every Service that has a pod as a backend is translated.

// hasTenants also looks at the node's pods, which keep their tenant when their namespace loses its label. A node with
// none of those lends its address only to pods of the default tenant, which is its own.
func hasTenants(ctx context.Context, from kube.Reader) (bool, error) {
	var namespaces corev1.NamespaceList
	var pods corev1.PodList
	err := errors.Join(from.List(ctx, &namespaces, kube.HasLabels{pod.TenantKey}, kube.UnsafeDisableDeepCopy), from.List(ctx, &pods, kube.UnsafeDisableDeepCopy))
	return len(namespaces.Items) > 0 || slices.ContainsFunc(pods.Items, func(p corev1.Pod) bool { return p.Annotations[pod.TenantKey] != "" }), err
}

// keepApart begins or ends that.
func keepApart(apart bool) error {
	const chain = "tenants"
	if !apart {
		return forward.Drop(chain)
	}
	fromPod := forward.Match{&expr.Meta{Key: expr.MetaKeyIIFNAME, Register: 1}, &expr.Cmp{Register: 1, Data: []byte("veth")}}
	toHostPort := forward.Match{&expr.Meta{Key: expr.MetaKeyOIFNAME, Register: 1}, &expr.Cmp{Register: 1, Data: []byte("veth")}}
	return forward.Drop(chain, slices.Concat(fromPod, forward.To(addr.Prefix()), forward.Unasked()), slices.Concat(fromPod, toHostPort, forward.Unasked()))
}
