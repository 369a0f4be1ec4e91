package controller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/client"
)

// This file keeps Kubernetes' nodes and the store's hosts in step, so that nodes can come and go with no perch command.

// These taints keep the scheduler from the nodes at which the store would place no task.
const cordonTaint, unreachableTaint = "perch.example/cordoned", "perch.example/unreachable"

// rosterName is that of the ConfigMap whose keys are the hosts that have been seen to be nodes. A store may have other hosts,
// and nothing else tells them from a node that was deleted while no controller ran. Each value has a [nodeTag] and [podTasks].
const rosterName = "perch-nodes"

func (c *Controller) followNodes(ctx context.Context) error {
	hosts := map[string]client.Host{}
	for h, err := range c.store.ListHosts(ctx, client.HostFilter{}) {
		if err != nil {
			return err
		}
		hosts[h.Name] = h
	}
	var nodes corev1.NodeList
	if err := c.cache.List(ctx, &nodes, kube.UnsafeDisableDeepCopy); err != nil {
		return err
	}
	var failed error
	for i := range nodes.Items {
		failed = errors.Join(failed, c.taint(ctx, &nodes.Items[i], hosts[nodes.Items[i].Name]))
	}
	if failed != nil {
		return failed
	}
	logOnce(ctx, &c.rosterError, c.keepRoster(ctx, nodes.Items, hosts), "cannot retire the hosts of deleted nodes; still trying") // No drain need wait for that.
	return nil
}

// taint takes the zero host for a node whose agent has never registered. Such a node has no network, and so is not ready.
func (c *Controller) taint(ctx context.Context, cached *corev1.Node, h client.Host) error {
	wanted := &corev1.Node{Spec: corev1.NodeSpec{Taints: slices.Clone(cached.Spec.Taints)}}
	unreachable := h.Unreachable || h.State == client.HostOff
	setTaint(wanted, cordonTaint, corev1.TaintEffectNoSchedule, h.State == client.HostCordoned)
	setTaint(wanted, unreachableTaint, corev1.TaintEffectNoSchedule, unreachable)
	// The controller tolerates that taint, since nothing else lifts it. This one sends it to a better node if there is any.
	setTaint(wanted, unreachableTaint, corev1.TaintEffectPreferNoSchedule, unreachable)
	if slices.Equal(wanted.Spec.Taints, cached.Spec.Taints) {
		return nil
	}
	node := cached.DeepCopy()
	return c.edit(ctx, node, func() { node.Spec.Taints = wanted.Spec.Taints })
}

func setTaint(node *corev1.Node, key string, effect corev1.TaintEffect, wanted bool) {
	ours := func(t corev1.Taint) bool { return t.Key == key && t.Effect == effect }
	switch {
	case !wanted:
		node.Spec.Taints = slices.DeleteFunc(node.Spec.Taints, ours)
	case !slices.ContainsFunc(node.Spec.Taints, ours):
		node.Spec.Taints = append(node.Spec.Taints, corev1.Taint{Key: key, Effect: effect})
	}
}

func (c *Controller) keepRoster(ctx context.Context, nodes []corev1.Node, hosts map[string]client.Host) error {
	roster := new(corev1.ConfigMap)
	if err := c.api.Get(ctx, kube.ObjectKey{Namespace: c.Home, Name: rosterName}, roster); err != nil {
		return err
	}
	byName := map[string]*corev1.Node{}
	for i := range nodes {
		byName[nodes[i].Name] = &nodes[i]
	}
	listPods := sync.OnceValues(func() (map[string][]*corev1.Pod, error) { return c.podsByNode(ctx) })
	deleted, noted := c.deleted.list()
	names, size := map[string]string{}, 0
	var failed error
	for _, name := range slices.Sorted(maps.Keys(hosts)) { // A name stays until the store no longer lists it.
		h, node := hosts[name], byName[name]
		if _, wasNode := roster.Data[name]; !wasNode && node == nil {
			continue
		}
		tag := latestTag(roster.Data[name], node, h)
		names[name], size = tag, size+len(tag)
		ofPods := parsePodTasks(roster.Data[name])
		maps.Copy(ofPods, deleted[name])
		isSound := node != nil && !h.Unreachable
		if isSound && len(ofPods) == 0 {
			continue
		}
		pods, err := listPods()
		if err != nil {
			return err
		}
		if isSound {
			failed = errors.Join(failed, c.keepOrphans(ctx, name, ofPods, tasksOf(pods[name]...)))
		} else {
			maps.Copy(ofPods, tasksOf(pods[name]...))
		}
		if text := ofPods.String(); size+len(text) <= maxRosterBytes {
			names[name], size = strings.TrimSpace(tag+" "+text), size+len(text)
		}
		hasWantedPod := len(pods[name]) > 0 && h.Tasks > 0 && h.State != client.HostOff // which Kubernetes has yet to give up
		if node == nil && !hasWantedPod {
			failed = errors.Join(failed, c.retire(ctx, h, ofPods))
		}
		if node != nil && isSuccessor(node, tag, h) && !slices.ContainsFunc(pods[name], runsContainer) {
			failed = errors.Join(failed, c.giveWay(ctx, h, tag, ofPods))
		}
	}
	if err := c.edit(ctx, roster, func() { roster.Data = names }); err != nil {
		return errors.Join(failed, err)
	}
	c.deleted.forgetUntil(noted)
	return failed
}
