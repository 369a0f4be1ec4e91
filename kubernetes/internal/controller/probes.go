package controller

import (
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
)

// A twin's probes pass unrun. This file has the waits that keep that from hiding what its pod's own probes would find.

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

// awaitsProbes reports whether the twin of a pod that has recovered since has had no time to get ready. The old record keeps the
// address in its Services meanwhile.
func (m *move) awaitsProbes() bool {
	passed := condition(m.to, corev1.ContainersReady).Status == corev1.ConditionTrue
	return unprobed(m.to) && !passed && !hasUnreadyContainer(m.from) && slices.ContainsFunc(containers(m.to), func(c corev1.Container) bool {
		const reporting = 10 * time.Second // kubelet's period
		p := c.ReadinessProbe
		return p != nil && time.Since(m.Status.Since.Time) < reporting+time.Duration(p.InitialDelaySeconds+p.PeriodSeconds*(p.SuccessThreshold+1))*time.Second
	})
}
