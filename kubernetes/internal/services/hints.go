package services

import (
	"cmp"
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
)

// Kubernetes turns a Service's trafficDistribution, and its annotation topology-mode, into hints on its endpoints.

// zoneOf returns a node's, or "".
func zoneOf(ctx context.Context, from kube.Reader, name string) (string, error) {
	var node corev1.Node
	err := from.Get(ctx, kube.ObjectKey{Name: name}, &node)
	return node.Labels[corev1.LabelTopologyZone], kube.IgnoreNotFound(err)
}

// A reach says which endpoints a node may use.
type reach func(discoveryv1.Endpoint) bool

func everywhere(discoveryv1.Endpoint) bool { return true }

func (cfg Config) onNode(e discoveryv1.Endpoint) bool {
	return *cmp.Or(e.NodeName, new("")) == cfg.Node
}

// hinted follows the hints for this node, or else those for its zone. As for kube-proxy, a kind of hint counts only if every
// ready endpoint has one, and some are for here.
func (cfg Config) hinted(port string, endpoints []discoveryv1.EndpointSlice) reach {
	forNode := func(e discoveryv1.Endpoint) bool {
		return e.Hints != nil && slices.Contains(e.Hints.ForNodes, discoveryv1.ForNode{Name: cfg.Node})
	}
	forZone := func(e discoveryv1.Endpoint) bool {
		return e.Hints != nil && slices.Contains(e.Hints.ForZones, discoveryv1.ForZone{Name: cfg.zone})
	}
	allNameNodes, allNameZones, anyForNode, anyForZone := true, true, false, false
	for _, e := range listed(port, endpoints) {
		if !*cmp.Or(e.Conditions.Ready, new(true)) {
			continue
		}
		if e.Hints == nil {
			return everywhere
		}
		allNameNodes, anyForNode = allNameNodes && len(e.Hints.ForNodes) > 0, anyForNode || forNode(e)
		allNameZones, anyForZone = allNameZones && len(e.Hints.ForZones) > 0, anyForZone || forZone(e)
	}
	switch {
	case allNameNodes && anyForNode:
		return forNode
	case allNameZones && anyForZone:
		return forZone
	}
	return everywhere
}
