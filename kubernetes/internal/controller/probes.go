package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/runtime/pod"
)

// A twin's probes pass unrun. But where perch-services is of 0.5, those over the network go to the running pod, from
// another node and so as a task of the default tenant. Most of this file is for the pods that admit no such task.

// excusesKey marks a pod of perch-services that passes such probes.
const excusesKey = "perch.example/excuses-probes"

func (c *Controller) allNodesExcuse(ctx context.Context) (bool, error) {
	var pods corev1.PodList
	err := c.cache.List(ctx, &pods, kube.InNamespace(c.Home), kube.MatchingLabels{"app": "perch-services"}, kube.UnsafeDisableDeepCopy)
	return len(pods.Items) > 0 && !slices.ContainsFunc(pods.Items, func(p corev1.Pod) bool { return p.Annotations[excusesKey] == "" }), err
}

func failsReadiness(p *corev1.Pod, c corev1.Container) bool {
	unready := func(s corev1.ContainerStatus) bool { return s.Name == c.Name && !s.Ready }
	return c.ReadinessProbe != nil && slices.ContainsFunc(slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses), unready)
}

func hasUnreadyContainer(p *corev1.Pod) bool {
	return condition(p, corev1.ContainersReady).Status == corev1.ConditionFalse
}

// awaitsFailure reports whether a pod has arrived with a readiness probe that failed after its twin was made, which its
// new kubelet has had no time to find. That would report it ready.
func (m *move) awaitsFailure() bool {
	return hasUnreadyContainer(m.from) && !hasUnreadyContainer(m.to) && slices.ContainsFunc(containers(m.to), func(c corev1.Container) bool {
		p := c.ReadinessProbe
		return p != nil && time.Since(m.Status.Since.Time) < time.Duration(1+max(p.PeriodSeconds, p.TimeoutSeconds)*(p.FailureThreshold+1))*time.Second
	})
}

// unprobedKey marks a twin that may report that it has started, though it is not ready. It then gets its pod's readiness.
const unprobedKey = "perch.example/unprobed"

func unprobed(twin *corev1.Pod) bool { return twin.Annotations[unprobedKey] != "" }

// hasStarted reports whether a twin can take its pod. One that shows the readiness of a pod between hops has no address.
func hasStarted(twin *corev1.Pod) bool {
	all := twin.Status.ContainerStatuses
	waits := func(c corev1.ContainerStatus) bool { return c.Started == nil || !*c.Started }
	return twin.Status.PodIP != "" && (isReady(twin) || unprobed(twin) && len(all) > 0 && !slices.ContainsFunc(all, waits))
}

// isStarting reports whether a container has restarted, and has yet to pass its startup probe. Its twin has passed that
// unrun, so the new kubelet would hold it to its liveness probe.
func isStarting(p *corev1.Pod) bool {
	return slices.ContainsFunc(slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses), func(s corev1.ContainerStatus) bool {
		probed := func(c corev1.Container) bool { return c.Name == s.Name && c.StartupProbe != nil }
		return (s.Started == nil || !*s.Started) && slices.ContainsFunc(containers(p), probed)
	})
}

func overNetwork(probe *corev1.Probe) bool { return probe != nil && probe.Exec == nil }

// refusesProbes reports whether a pod has such a container, and only its own node may probe it.
func (c *Controller) refusesProbes(ctx context.Context, p *corev1.Pod, probed func(corev1.Container) bool) (bool, error) {
	if p.Annotations[pod.TenantKey] == "" || !slices.ContainsFunc(containers(p), probed) {
		return false, nil
	}
	tenant, err := addr.ParseTenant(p.Annotations[pod.TenantKey])
	if tenant == addr.DefaultTenant {
		return false, err
	}
	if excused, err := c.allNodesExcuse(ctx); excused || err != nil {
		return false, err
	}
	peerings, _, err := c.store.ListPeerings(ctx)
	return !slices.Contains(peerings, client.Peering{A: tenant}) && !slices.Contains(peerings, client.Peering{B: tenant}), err
}

// obstacleInProbes finds a twin that kubelet would end, perhaps just as the pod arrives in it.
func (c *Controller) obstacleInProbes(ctx context.Context, p *corev1.Pod) (string, error) {
	fatal := func(c corev1.Container) bool { return overNetwork(c.StartupProbe) || overNetwork(c.LivenessProbe) }
	if refuses, err := c.refusesProbes(ctx, p, fatal); !refuses || err != nil {
		return "", err
	}
	return fmt.Sprintf("no other node may probe its startup or liveness; finish upgrading perch-services, run `perch tenant peer %s default`, or use exec probes", p.Annotations[pod.TenantKey]), nil
}

// excuseProbes marks a twin that cannot get ready.
func (m *move) excuseProbes(ctx context.Context) error {
	if unprobed(m.to) {
		return nil
	}
	if refuses, err := m.refusesProbes(ctx, m.to, func(c corev1.Container) bool { return overNetwork(c.ReadinessProbe) }); !refuses || err != nil {
		return err
	}
	return m.edit(ctx, m.to, func() { m.to.Annotations[unprobedKey] = "true" })
}

// awaitsProbes reports whether such a twin has the pod, and has had no time to get ready. The old record keeps the
// address in its Services meanwhile.
func (m *move) awaitsProbes() bool {
	passed := condition(m.to, corev1.ContainersReady).Status == corev1.ConditionTrue
	return unprobed(m.to) && !passed && !hasUnreadyContainer(m.from) && slices.ContainsFunc(containers(m.to), func(c corev1.Container) bool {
		const reporting = 10 * time.Second // kubelet's period
		p := c.ReadinessProbe
		return p != nil && time.Since(m.Status.Since.Time) < reporting+time.Duration(p.InitialDelaySeconds+p.PeriodSeconds*(p.SuccessThreshold+1))*time.Second
	})
}
