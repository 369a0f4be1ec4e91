package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/wire"
	"perch.example/perch/kubernetes/api"
)

// obstacle says why a pod cannot move, as far as can be told before it has a twin.
func (c *Controller) obstacle(ctx context.Context, p *corev1.Pod) (string, error) {
	if why := obstacleInSpec(p); why != "" {
		return why, nil
	}
	maxStall, err := c.maxStall(p)
	if err != nil {
		return fmt.Sprintf("its annotation %s is wrong: %v", api.MaxStallKey, err), nil
	}
	for _, v := range p.Spec.Volumes {
		if why, err := c.obstacleInVolume(ctx, p, v); why != "" || err != nil {
			return why, err
		}
	}
	id, err := addr.ParseID(p.Status.PodIP)
	if err != nil {
		return "its address is not one of Perch's", nil
	}
	task, err := c.store.GetTask(ctx, id)
	switch {
	case err != nil:
		return "Perch's store does not answer for it: " + err.Error(), nil
	case task.Host == "":
		return "its task is " + string(task.State), nil
	case task.Host != p.Spec.NodeName:
		return fmt.Sprintf("its task is on the host %q; give each agent its node's name", task.Host), nil
	}
	if why := c.obstacleOnNode(ctx, task, maxStall); why != "" {
		return why, nil
	}
	return "", c.tag(ctx, task, p)
}

// maxStall returns the longest that a move may freeze a pod, or zero for Perch's default.
func (c *Controller) maxStall(p *corev1.Pod) (time.Duration, error) {
	if text, set := p.Annotations[api.MaxStallKey]; set {
		return wire.ParseMaxStall(text)
	}
	if c.MaxStall == 0 && c.policy(p) == api.Prefer { // It would be evicted, to be spared a stall that nobody has objected to.
		return client.NoMaxStall, nil
	}
	return c.MaxStall, nil
}

func obstacleInSpec(p *corev1.Pod) string {
	switch s := p.Spec; {
	case !isReady(p):
		return "it is not ready"
	case s.HostNetwork || s.HostPID || s.HostIPC:
		return "it shares a namespace of its node"
	case s.HostUsers != nil && !*s.HostUsers:
		return "it has a user namespace"
	case len(s.ResourceClaims) > 0:
		return "it has claimed a device"
	case slices.ContainsFunc(p.Status.EphemeralContainerStatuses, func(c corev1.ContainerStatus) bool { return c.State.Terminated == nil }):
		return "it has an ephemeral container that has not ended"
	}
	for _, c := range containers(p) {
		if why := obstacleInContainer(c); why != "" {
			return fmt.Sprintf("its container %s %s", c.Name, why)
		}
	}
	return ""
}

func obstacleInContainer(c corev1.Container) string {
	overHTTP := func(h *corev1.LifecycleHandler) bool { return h != nil && h.HTTPGet != nil }
	switch {
	case c.TTY || c.Stdin:
		return "has a terminal or an input"
	case slices.ContainsFunc(c.Ports, func(p corev1.ContainerPort) bool { return p.HostPort != 0 }):
		return "has a port of the node"
	case c.SecurityContext != nil && c.SecurityContext.Privileged != nil && *c.SecurityContext.Privileged:
		return "is privileged, and so has the node's devices"
	case c.Lifecycle != nil && (overHTTP(c.Lifecycle.PostStart) || overHTTP(c.Lifecycle.PreStop)):
		return "has an HTTP lifecycle hook, which kubelet would send to the running pod; use exec or sleep"
	}
	for name := range c.Resources.Limits {
		if strings.Contains(string(name), "/") || strings.HasPrefix(string(name), corev1.ResourceHugePagesPrefix) {
			return "has the node's " + string(name)
		}
	}
	return ""
}

func (c *Controller) obstacleInVolume(ctx context.Context, p *corev1.Pod, v corev1.Volume) (string, error) {
	switch {
	case v.EmptyDir != nil || v.ConfigMap != nil || v.Secret != nil || v.Projected != nil || v.DownwardAPI != nil:
		return "", nil
	case v.PersistentVolumeClaim == nil:
		return fmt.Sprintf("its volume %s belongs to its node", v.Name), nil
	}
	var claim corev1.PersistentVolumeClaim
	if err := c.api.Get(ctx, kube.ObjectKey{Namespace: p.Namespace, Name: v.PersistentVolumeClaim.ClaimName}, &claim); err != nil {
		return "", err
	}
	readOnly, modes := v.PersistentVolumeClaim.ReadOnly, claim.Spec.AccessModes
	switch {
	case !slices.Contains(modes, corev1.ReadWriteMany) && (!readOnly || !slices.Contains(modes, corev1.ReadOnlyMany)):
		return fmt.Sprintf("its volume %s can be on only one node, and a move needs it on two at once; use a claim that is ReadWriteMany", v.Name), nil
	case !readOnly && claim.Spec.VolumeMode != nil && *claim.Spec.VolumeMode == corev1.PersistentVolumeBlock:
		return fmt.Sprintf("its volume %s is a block device, which belongs to its node", v.Name), nil
	}
	return "", nil // The agents prove that a writable one is the same storage on both nodes.
}

// obstacleOnNode asks the agents, by a dry run of a drain that covers only this task. If that fails, the move itself
// finds the obstacle, still before the freeze.
func (c *Controller) obstacleOnNode(ctx context.Context, task client.Task, maxStall time.Duration) string {
	forecast, _ := c.store.CheckDrain(ctx, client.DrainRequest{
		Hosts: []string{task.Host}, Mode: client.MovePlanned, Plan: client.Plan{Steps: []client.Step{{ID: task.ID}}}, MaxStall: maxStall,
	})
	for _, f := range forecast.Tasks {
		if f.ID == task.ID && f.Method != client.MovesLive {
			return strings.TrimSuffix(f.Obstacle+"; "+f.Remedy, "; ")
		}
	}
	return ""
}
