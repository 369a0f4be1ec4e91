package services

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"connectrpc.com/grpchealth"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/client-go/util/cert"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/task/pod"
	"perch.example/perch/internal/task/wrapper"
	"perch.example/perch/kubernetes/api"
)

// A frozen pod answers no probe over the network, and the kubelets of both its records would kill it for that. So this
// file passes those probes in its place, as perch-runc holds back or passes those that use exec.

const (
	// excuseEvery is far below a probe's shortest period, so at most one probe meets a freeze unexcused.
	excuseEvery = 50 * time.Millisecond
	prober      = "kubelet"
)

// FollowMoves does so for the node's pods, and condemns its deleted twins, until ctx ends.
func FollowMoves(ctx context.Context, from kube.Reader, cgroup string) error {
	s, err := newSubstitute()
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
	d, err := newDetour(cgroup, prober)
	if err != nil {
		return fmt.Errorf("divert kubelet's probes: %w", err)
	}
	defer d.close()
	held := holds{pod.Machine, prober, map[string]*hold{}}
	for wait.For(ctx, excuseEvery) {
		var pods corev1.PodList
		if err := from.List(ctx, &pods, kube.UnsafeDisableDeepCopy); err != nil {
			return err
		} else if err := d.apply(s.routes(pods.Items, runningPods)); err != nil {
			return err
		} else if err := condemnTwins(pods.Items); err != nil {
			slog.Warn("a pod may arrive in a twin that has been deleted", "err", err)
		}
		ports, err := touchyPorts(pods.Items)
		if err := errors.Join(err, held.update(ctx, ports, d.applied)); err != nil {
			slog.Warn("cannot keep a freeze apart from its pod's probes", "err", err)
		}
	}
	return nil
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

// A substitute passes every probe.
type substitute struct {
	*http.Server
	plain, secure netip.AddrPort
}

func newSubstitute() (*substitute, error) {
	chain, key, err := cert.GenerateSelfSignedCertKey("localhost", nil, nil) // kubelet verifies none
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	plain, err := net.ListenTCP("tcp6", &net.TCPAddr{IP: net.IPv6loopback})
	if err != nil {
		return nil, err
	}
	secure, err := net.ListenTCP("tcp6", &net.TCPAddr{IP: net.IPv6loopback})
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	mux, protocols := http.NewServeMux(), new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	s := &substitute{
		&http.Server{Handler: mux, Protocols: protocols, ReadTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}, // a TCP probe just hangs up
		plain.Addr().(*net.TCPAddr).AddrPort(), secure.Addr().(*net.TCPAddr).AddrPort(),
	}
	mux.Handle(grpchealth.NewHandler(s))
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	for _, l := range []net.Listener{plain, tls.NewListener(secure, &tls.Config{Certificates: []tls.Certificate{certificate}})} {
		go func() { _ = s.Serve(l) }() // until Close
	}
	return s, nil
}

// Check implements grpchealth.Checker.
func (*substitute) Check(context.Context, *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// routes returns where the probes that are excused now must go instead.
func (s *substitute) routes(pods []corev1.Pod, runningPods func() (map[string]bool, error)) map[netip.AddrPort]netip.AddrPort {
	runningPods = sync.OnceValues(runningPods)
	routes := map[netip.AddrPort]netip.AddrPort{}
	for i := range pods {
		p := &pods[i]
		if p.Annotations[api.MovingKey] == "" || p.DeletionTimestamp != nil {
			continue
		}
		ip, _ := netip.ParseAddr(p.Status.PodIP)
		arrival, _ := pod.ParseArrival(p.Annotations[pod.ArrivalKey]) // which only a twin has
		if arrival != nil {
			ip = arrival.Task.Addr()
		}
		for _, probe := range networkProbes(p) {
			if running, err := runningPods(); err == nil && running[string(p.UID)] {
				break
			}
			if at := netip.AddrPortFrom(ip, probe.port); probe.secure {
				routes[at] = s.secure
			} else if !routes[at].IsValid() {
				routes[at] = s.plain
			}
		}
	}
	return routes
}

type networkProbe struct {
	port             uint16
	secure           bool
	failureThreshold int32
}

func networkProbes(p *corev1.Pod) (all []networkProbe) {
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		number := func(port intstr.IntOrString) uint16 {
			if at := slices.IndexFunc(c.Ports, func(p corev1.ContainerPort) bool { return p.Name == port.String() }); at >= 0 {
				return uint16(c.Ports[at].ContainerPort)
			}
			return uint16(port.IntValue())
		}
		for _, probe := range []*corev1.Probe{c.StartupProbe, c.ReadinessProbe, c.LivenessProbe} {
			switch {
			case probe == nil:
			case probe.TCPSocket != nil:
				all = append(all, networkProbe{number(probe.TCPSocket.Port), false, probe.FailureThreshold})
			case probe.HTTPGet != nil:
				all = append(all, networkProbe{number(probe.HTTPGet.Port), probe.HTTPGet.Scheme == corev1.URISchemeHTTPS, probe.FailureThreshold})
			case probe.GRPC != nil:
				all = append(all, networkProbe{uint16(probe.GRPC.Port), false, probe.FailureThreshold})
			}
		}
	}
	return all
}
