package services

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/tests/known"
)

// A node has no route to any pod, so a probe passes only if it is diverted.
type node struct {
	standby
	away, orphaned, empty atomic.Bool
}

func newNode(t *testing.T, cgroup string, tasks ...addr.ID) *node {
	must(0, exec.Command("ip", "link", "set", "lo", "up").Run())
	n := new(node)
	n.standby = standby{
		cgroup: cgroup, prober: filepath.Base(os.Args[0]), sandboxes: pod.Sandboxes(filepath.Join(t.TempDir(), "sandboxes")), agentIsAway: n.away.Load, isOrphan: n.orphaned.Load,
		listeners: listenersOf, // which fails, since these pods have no namespaces
		pods: func() (all []netns.Attachment, _ error) {
			for _, task := range tasks {
				if !n.empty.Load() {
					all = append(all, netns.Attachment{ID: task})
				}
			}
			return all, nil
		},
	}
	return n
}

// start returns a function that reports whether that standby has ended.
func (n *node) start(t *testing.T) func() bool {
	done := make(chan error, 1)
	go func() { done <- n.run(t.Context()) }()
	t.Cleanup(func() { must(0, <-done) })
	return func() bool { return len(done) > 0 }
}

func connects(task addr.ID, port uint16) bool {
	c, err := net.Dial("tcp", netip.AddrPortFrom(task.Addr(), port).String())
	return err == nil && c.Close() == nil
}

// discarded stands for an answer whose body is cut short, which kubelet counts as neither a pass nor a failure.
const discarded = -1

// status returns 0 if there is no answer.
func status(task addr.ID, path string) int {
	answer, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + netip.AddrPortFrom(task.Addr(), 8080).String() + path)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	if _, err := io.ReadAll(answer.Body); err != nil {
		return discarded
	}
	return answer.StatusCode
}

func TestTheStandbyPassesSilentPodsProbesWhileNobodyElseDoes(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const frozen, awaited, thawed addr.ID = 1, 2, 3
	n := newNode(t, cgroup, frozen, awaited, thawed)
	s := n.sandboxes
	must(0, errors.Join(s.NoteTask("frozen", frozen), s.CloseGate(t.Context(), "frozen"), s.Expect("twin", &pod.Arrival{Task: awaited}), s.NoteTask("thawed", thawed)))
	n.start(t)
	eventually(t, "both pass", func() bool { return connects(frozen, 80) && connects(awaited, 80) })
	if connects(thawed, 80) {
		t.Error("a running pod is excused")
	}
	services := must(openDuty(s))
	givesWay := func() bool { return services.take(will{}) == nil && !connects(frozen, 80) }
	eventually(t, "it gives way", givesWay)
	eventually(t, "it takes over from one that is paused", func() bool { return connects(frozen, 80) })
	eventually(t, "it gives way again", givesWay)
	must(0, services.Close())
	eventually(t, "it takes over from one that has ended", func() bool { return connects(frozen, 80) })
}

func TestTheStandbyKeepsPodsAliveWithoutTheAgent(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const seen, newer addr.ID = 1, 2
	get := func(path string) *corev1.Probe {
		return &corev1.Probe{ProbeHandler: corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Port: intstr.FromInt32(8080), Path: path}}}
	}
	var p corev1.Pod
	p.Status.PodIP, p.Spec.Containers = seen.Addr().String(), []corev1.Container{{Name: "web", LivenessProbe: get("/live"), ReadinessProbe: get("/ready")}}
	p.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: "web", Ready: true, Started: new(true)}}
	n := newNode(t, cgroup, seen, newer)
	services := must(openDuty(n.sandboxes))
	must(0, errors.Join(services.take(willFor([]corev1.Pod{p})), services.Close()))
	n.away.Store(true)
	n.start(t)
	eventually(t, "only liveness passes", func() bool {
		return status(seen, "/live") == http.StatusOK && status(seen, "/ready") == http.StatusServiceUnavailable && status(newer, "/any") == discarded
	})
	if connects(seen, 81) {
		t.Error("a port with no liveness probe is excused")
	}
	n.away.Store(false)
	eventually(t, "probes reach the pods again", func() bool { return !connects(seen, 8080) && !connects(newer, 8080) })
}

func TestTheStandbyMakesNoSilentPodReady(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const unready, unseen, twin addr.ID = 1, 2, 3
	connect := func(port int32) *corev1.Probe {
		return &corev1.Probe{ProbeHandler: corev1.ProbeHandler{TCPSocket: &corev1.TCPSocketAction{Port: intstr.FromInt32(port)}}}
	}
	var p corev1.Pod
	p.Name, p.Status.PodIP = "db", unready.Addr().String()
	p.Spec.Containers = []corev1.Container{{Name: "db", LivenessProbe: connect(80), ReadinessProbe: connect(81)}}
	p.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: "db", Started: new(true)}}
	n := newNode(t, cgroup, unready, unseen, twin)
	s, services := n.sandboxes, must(openDuty(n.sandboxes))
	must(0, errors.Join(services.take(willFor([]corev1.Pod{p})), services.Close(), s.Expect("twin", &pod.Arrival{Task: twin})))
	for name, task := range map[string]addr.ID{"unready": unready, "unseen": unseen} {
		must(0, errors.Join(s.NoteTask(name, task), s.CloseGate(t.Context(), name)))
	}
	n.start(t)
	eventually(t, "the unready pod is kept alive", func() bool { return connects(unready, 80) })
	if connects(unready, 81) {
		t.Error("its readiness probe passes")
	}
	eventually(t, "the unseen pod keeps its last result", func() bool { return status(unseen, "/ready") == discarded })
	eventually(t, "the twin gets ready", func() bool { return status(twin, "/ready") == http.StatusOK })
}

func TestTheStandbyPassesAnUnseenPodsProbesOnlyWhereItListens(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const unseen addr.ID = 1
	n := newNode(t, cgroup, unseen)
	n.listeners = func(netns.Attachment) ([]uint16, error) { return ownListeners() }
	for network, port := range map[string]string{"tcp6": ":80", "tcp4": ":81"} {
		defer must(net.Listen(network, port)).Close()
	}
	n.away.Store(true)
	n.start(t)
	eventually(t, "its open ports pass", func() bool { return connects(unseen, 80) && connects(unseen, 81) })
	if connects(unseen, 82) {
		t.Error("a port on which nothing listens passes")
	}

	must(0, errors.Join(n.sandboxes.NoteTask("unseen", unseen), n.sandboxes.CloseGate(t.Context(), "unseen")))
	s := substitutes{new(substitute), new(substitute), new(substitute)}
	var passes error
	if _, diverted := must(n.routes(must(openDuty(n.sandboxes)), s))[netip.AddrPortFrom(unseen.Addr(), anyPort)]; diverted {
		passes = errors.New("a frozen pod passes probes of the ports on which nothing listens")
	}
	known.Fails(t, "probe-standby-makes-an-unready-pod-ready", passes)
}

func TestAStandbyEndsOnlyWhenItIsSpare(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	n := newNode(t, cgroup, 1)
	n.away.Store(true)
	n.orphaned.Store(true)
	first := n.start(t)
	eventually(t, "the first has named itself", func() bool { _, err := os.Stat(n.namePath()); return err == nil })
	second := n.start(t)
	eventually(t, "the first gives way", first)
	eventually(t, "the second excuses the pod", func() bool { return connects(1, 80) && !second() })
	n.empty.Store(true)
	eventually(t, "the second ends with the last pod", second)
}

func TestAPausedProcessDivertsNoProbe(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	n, s := newNode(t, cgroup), must(newSubstitute())
	d := must(newDetour(cgroup, n.prober))
	defer d.close()
	routes := map[netip.AddrPort]netip.AddrPort{netip.AddrPortFrom(addr.ID(1).Addr(), 80): s.at}
	for range 2 {
		eventually(t, "a route that is renewed works", func() bool { return d.apply(routes) == nil && connects(1, 80) })
		eventually(t, "one that is not lapses", func() bool { return !connects(1, 80) })
	}
}
