package controller

import (
	"context"
	"errors"
	"slices"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/client"
)

// This file keeps Kubernetes' nodes and the store's hosts in step, so that nodes can come and go with no perch command.

// These taints keep the scheduler from the nodes at which the store would place no task.
const cordonTaint, unreachableTaint = "perch.example/cordoned", "perch.example/unreachable"

// rosterName is that of the ConfigMap whose keys are the hosts that have been seen to be nodes. A store may have other hosts,
// and nothing else tells them from a node that was deleted while no controller ran.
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
	setTaint(wanted, cordonTaint, h.State == client.HostCordoned)
	setTaint(wanted, unreachableTaint, h.Unreachable || h.State == client.HostOff)
	if slices.Equal(wanted.Spec.Taints, cached.Spec.Taints) {
		return nil
	}
	node := cached.DeepCopy()
	return c.edit(ctx, node, func() { node.Spec.Taints = wanted.Spec.Taints })
}

func setTaint(node *corev1.Node, key string, wanted bool) {
	ours := func(t corev1.Taint) bool { return t.Key == key }
	switch {
	case !wanted:
		node.Spec.Taints = slices.DeleteFunc(node.Spec.Taints, ours)
	case !slices.ContainsFunc(node.Spec.Taints, ours):
		node.Spec.Taints = append(node.Spec.Taints, corev1.Taint{Key: key, Effect: corev1.TaintEffectNoSchedule})
	}
}

func (c *Controller) keepRoster(ctx context.Context, nodes []corev1.Node, hosts map[string]client.Host) error {
	roster := new(corev1.ConfigMap)
	if err := c.api.Get(ctx, kube.ObjectKey{Namespace: c.Home, Name: rosterName}, roster); err != nil {
		return err
	}
	names := map[string]string{}
	for _, node := range nodes {
		if _, registered := hosts[node.Name]; registered {
			names[node.Name] = ""
		}
	}
	var failed error
	for name := range roster.Data {
		_, isNode := names[name]
		if h, registered := hosts[name]; registered && !isNode {
			names[name] = "" // until the store no longer lists it
			failed = errors.Join(failed, c.retire(ctx, h))
		}
	}
	return errors.Join(failed, c.edit(ctx, roster, func() { roster.Data = names }))
}

// retire takes a deleted node's host out of the fleet, once its agent is silent and nothing on it is wanted. That frees
// its address for the next machine.
func (c *Controller) retire(ctx context.Context, h client.Host) error {
	if !h.Unreachable && h.State != client.HostOff {
		return nil
	}
	if err := c.api.Get(ctx, kube.ObjectKey{Name: h.Name}, new(corev1.Node)); !apierrors.IsNotFound(err) { // The cache may be behind.
		return err
	}
	if h.State != client.HostOff {
		if wanted, err := c.mayHoldWantedState(ctx, h); wanted || err != nil {
			return err
		}
		request := client.SwitchOffManyRequest{Hosts: []string{h.Name}, ExpectedIncarnation: h.Incarnation, IfSilent: true, IfEmpty: h.Tasks == 0}
		if _, err := c.store.SwitchOffHosts(ctx, request); err != nil {
			return err
		}
	}
	if err := c.store.RetireHosts(ctx, client.CordonRequest{Hosts: []string{h.Name}}); err != nil {
		return err
	}
	log.FromContext(ctx).Info("retired the host of a deleted node", "node", h.Name, "tasks", h.Tasks)
	return nil
}

// mayHoldWantedState reports whether a silent host has a pod that Kubernetes has yet to give up, or a lost task's checkpoint.
// Its machine may only be cut off, and switching it off would end those for good.
func (c *Controller) mayHoldWantedState(ctx context.Context, h client.Host) (bool, error) {
	for task, err := range c.store.ListTasks(ctx, client.TaskFilter{State: client.TaskLost}) {
		if err != nil || task.CheckpointHost == h.Name {
			return true, err
		}
	}
	if h.Tasks == 0 {
		return false, nil
	}
	var pods corev1.PodList
	err := c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy)
	return slices.ContainsFunc(pods.Items, func(p corev1.Pod) bool { return p.Spec.NodeName == h.Name && !p.Spec.HostNetwork }), err
}
