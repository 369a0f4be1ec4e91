package services

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/kubernetes/api"
)

// A frozen pod answers no probe over the network, and the kubelets of both its records would kill it for that. So this
// file passes those probes in its place, as perch-runc holds back or passes those that use exec. Nor does any pod
// answer while its node's agent is away.

const (
	// excuseEvery is far below a probe's shortest period, so at most one probe meets a freeze unexcused.
	excuseEvery = 50 * time.Millisecond
	prober      = "kubelet"
)

// FollowMoves does so for the node's pods, and condemns its deleted twins, until ctx has ended and the agent runs.
func FollowMoves(ctx context.Context, from kube.Reader, cfg Config) error {
	s, err := newSubstitute()
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
	d, err := newDetour(cfg.Cgroup, prober)
	if err != nil {
		return fmt.Errorf("divert kubelet's probes: %w", err)
	}
	defer d.close()
	duty, err := openDuty(pod.Machine)
	if err != nil {
		return err
	}
	defer func() { _ = duty.Close() }()
	stopping := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	agent := watchAgent(ctx, cfg.Agent)
	go keepNotingProbes(ctx, from)
	held := holds{pod.Machine, prober, map[string]*hold{}}
	for wait.For(ctx, excuseEvery) && (stopping.Err() == nil || agent.isAway()) {
		var pods corev1.PodList
		if err := from.List(ctx, &pods, kube.UnsafeDisableDeepCopy); err != nil {
			return err
		}
		if err := d.apply(s.routes(pods.Items, runningPods, agent.isAway())); err != nil {
			return err
		}
		if err := duty.take(willFor(pods.Items)); err != nil {
			slog.Warn("the standby may pass probes that should fail", "err", err)
		}
		if err := condemnTwins(pods.Items); err != nil {
			slog.Warn("a pod may arrive in a twin that has been deleted", "err", err)
		}
		ports, err := touchyPorts(pods.Items)
		if err != nil {
			ports = held.withHeld(ports)
		}
		if err := errors.Join(err, held.update(ctx, ports, d.applied)); err != nil {
			slog.Warn("cannot keep a freeze apart from its pod's probes", "err", err)
		}
	}
	return nil
}

// willFor works out what this process would do for the pods that have addresses, if the agent were away.
func willFor(pods []corev1.Pod) (w will) {
	var started []corev1.Pod
	running := map[string]bool{}
	for i := range pods {
		p := &pods[i]
		ip, _ := netip.ParseAddr(p.Status.PodIP)
		if addr.Prefix().Contains(ip) && p.DeletionTimestamp == nil {
			started, w.Covered = append(started, asStarted(*p)), append(w.Covered, ip)
			running[string(p.UID)] = true
		}
	}
	var s substitute
	w.Ports = slices.SortedFunc(maps.Keys(s.routes(started, func() (map[string]bool, error) { return running, nil }, true)), netip.AddrPort.Compare)
	w.Failing = s.failing()
	w.noteUnready(pods)
	slices.SortFunc(w.Covered, netip.Addr.Compare) // In one order, the will is written only when it has changed.
	return w
}

// noteUnready adds what this process would do for the pods that have unready containers, if they could not answer.
func (w *will) noteUnready(pods []corev1.Pod) {
	var unready []corev1.Pod
	w.Unready = map[netip.Addr][]uint16{}
	for _, p := range pods {
		ip, _ := netip.ParseAddr(p.Status.PodIP)
		arrival, _ := pod.ParseArrival(p.Annotations[pod.ArrivalKey]) // which only a twin has
		isFailing := func(probe networkProbe) bool { return probe.failing }
		if !addr.Prefix().Contains(ip) || p.DeletionTimestamp != nil || !slices.ContainsFunc(networkProbes(&p, arrival), isFailing) {
			continue
		}
		p.Annotations = map[string]string{api.MovingKey: p.Name, pod.ArrivalKey: p.Annotations[pod.ArrivalKey]}
		unready, w.Unready[ip] = append(unready, p), nil
	}
	var s substitute
	noneRuns := func() (map[string]bool, error) { return nil, nil }
	for _, at := range slices.SortedFunc(maps.Keys(s.routes(unready, noneRuns, false)), netip.AddrPort.Compare) {
		w.Unready[at.Addr()] = append(w.Unready[at.Addr()], at.Port())
	}
	w.UnreadyProbes = s.failing()
}

// failing lists, in order, the host and subject of each probe that routes has decided to fail.
func (s *substitute) failing() (all [][2]string) {
	for q, passes := range *s.passes.Load() {
		if !passes {
			all = append(all, [2]string{q.host, q.subject})
		}
	}
	slices.SortFunc(all, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	return all
}

// failOnly has it pass every other probe.
func (s *substitute) failOnly(failing [][2]string) {
	passes := map[question]bool{}
	for _, q := range failing {
		passes[question{q[0], q[1]}] = false
	}
	s.passes.Store(&passes)
}

// asStarted returns a pod as it will be once all its containers have started, which may be before the will is read.
func asStarted(p corev1.Pod) corev1.Pod {
	p.Status.InitContainerStatuses, p.Status.ContainerStatuses = nil, nil
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		p.Status.ContainerStatuses = append(p.Status.ContainerStatuses, corev1.ContainerStatus{Name: c.Name, Started: new(true)})
	}
	return p
}

// runningPods says, by their UIDs, whether the node's pods can answer: they have arrived, and their gates are open.
func runningPods() (map[string]bool, error) {
	records, failed := wrapper.Records()
	running := map[string]bool{}
	for _, r := range records {
		if r.Pod != nil && r.Pod.Name == "" {
			closed, err := pod.Machine.IsClosed(r.Pod.Sandbox)
			arrival, unread := pod.Machine.Expected(r.Pod.Sandbox)
			others, several := running[r.Pod.UID]
			running[r.Pod.UID], failed = !closed && arrival == nil && (others || !several), errors.Join(failed, err, unread)
		}
	}
	return running, failed
}

// routes returns where the probes that are excused now must go instead, and prepares their answers.
func (s *substitute) routes(pods []corev1.Pod, runningPods func() (map[string]bool, error), agentAway bool) map[netip.AddrPort]netip.AddrPort {
	runningPods = sync.OnceValues(runningPods)
	routes, passes := map[netip.AddrPort]netip.AddrPort{}, map[question]bool{}
	for i := range pods {
		p := &pods[i]
		moving := p.Annotations[api.MovingKey] != ""
		if !moving && !agentAway || p.DeletionTimestamp != nil {
			continue
		}
		ip, _ := netip.ParseAddr(p.Status.PodIP)
		arrival, _ := pod.ParseArrival(p.Annotations[pod.ArrivalKey]) // which only a twin has
		if arrival != nil {
			ip = arrival.Task.Addr()
		}
		for _, probe := range networkProbes(p, arrival) {
			silent := moving
			if moving {
				running, err := runningPods()
				silent = err != nil || !running[string(p.UID)]
			}
			if cutOff := agentAway && addr.Prefix().Contains(ip); !silent && !cutOff {
				break
			}
			// A pod that is cut off serves nobody, so it is only kept alive.
			excused := silent && !probe.failing || !silent && probe.vital
			at := netip.AddrPortFrom(ip, probe.port)
			if q := (question{cmp.Or(probe.host, at.String()), probe.subject}); !probe.mute {
				passes[q] = passes[q] || excused
			}
			if excused {
				routes[at] = s.at
			}
		}
	}
	s.passes.Store(&passes)
	return routes
}

type networkProbe struct {
	question
	port             uint16
	failureThreshold int32
	// failing marks the readiness probe of an unready container.
	failing bool
	// vital marks a liveness probe that kubelet runs by now, and mute a probe that only connects.
	vital, mute bool
}

// networkProbes takes a nil arrival for any pod but a twin.
func networkProbes(p *corev1.Pod, arrival *pod.Arrival) (all []networkProbe) {
	statuses := slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses)
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		unready := slices.ContainsFunc(statuses, func(s corev1.ContainerStatus) bool { return s.Name == c.Name && !s.Ready })
		if arrival != nil {
			unready = slices.Contains(arrival.Unready, c.Name)
		}
		started := c.StartupProbe == nil || slices.ContainsFunc(statuses, func(s corev1.ContainerStatus) bool { return s.Name == c.Name && s.Started != nil && *s.Started })
		number := func(port intstr.IntOrString) uint16 {
			if at := slices.IndexFunc(c.Ports, func(p corev1.ContainerPort) bool { return p.Name == port.String() }); at >= 0 {
				return uint16(c.Ports[at].ContainerPort)
			}
			return uint16(port.IntValue())
		}
		for _, probe := range []*corev1.Probe{c.StartupProbe, c.ReadinessProbe, c.LivenessProbe} {
			if probe == nil || probe.Exec != nil {
				continue
			}
			n := networkProbe{failureThreshold: probe.FailureThreshold, failing: unready && probe == c.ReadinessProbe, vital: started && probe == c.LivenessProbe}
			switch get := probe.HTTPGet; {
			case probe.TCPSocket != nil:
				n.port, n.mute = number(probe.TCPSocket.Port), true
			case get != nil:
				n.port, n.subject = number(get.Port), strings.TrimPrefix(get.Path, "/")
				if at := slices.IndexFunc(get.HTTPHeaders, func(h corev1.HTTPHeader) bool { return strings.EqualFold(h.Name, "Host") }); at >= 0 {
					n.host = get.HTTPHeaders[at].Value
				}
			case probe.GRPC != nil:
				n.port, n.subject = uint16(probe.GRPC.Port), *cmp.Or(probe.GRPC.Service, new(""))
			}
			all = append(all, n)
		}
	}
	return all
}
