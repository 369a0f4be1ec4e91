package services

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// A substitute answers probes as their pods last did.
type substitute struct {
	*http.Server
	plain, secure netip.AddrPort
	passes        atomic.Pointer[map[question]bool]
}

// A question tells apart the probes of one port. Its subject is an HTTP path or a gRPC service.
type question struct{ host, subject string }

func (s *substitute) fails(q question) bool {
	passes, known := (*cmp.Or(s.passes.Load(), new(map[question]bool)))[q]
	return known && !passes
}

type hostKey struct{}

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
		Server: &http.Server{Handler: mux, Protocols: protocols, ReadTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}, // a TCP probe just hangs up
		plain:  plain.Addr().(*net.TCPAddr).AddrPort(), secure: secure.Addr().(*net.TCPAddr).AddrPort(),
	}
	path, health := grpchealth.NewHandler(s)
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		health.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), hostKey{}, r.Host)))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if s.fails(question{r.Host, strings.TrimPrefix(r.RequestURI, "/")}) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	for _, l := range []net.Listener{plain, tls.NewListener(secure, &tls.Config{Certificates: []tls.Certificate{certificate}})} {
		go func() { _ = s.Serve(l) }() // until Close
	}
	return s, nil
}

// Check implements grpchealth.Checker.
func (s *substitute) Check(ctx context.Context, r *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if s.fails(question{ctx.Value(hostKey{}).(string), r.Service}) {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// routes returns where the probes that are excused now must go instead, and prepares their answers.
func (s *substitute) routes(pods []corev1.Pod, runningPods func() (map[string]bool, error)) map[netip.AddrPort]netip.AddrPort {
	runningPods = sync.OnceValues(runningPods)
	routes, passes := map[netip.AddrPort]netip.AddrPort{}, map[question]bool{}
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
			at := netip.AddrPortFrom(ip, probe.port)
			q := question{cmp.Or(probe.host, at.String()), probe.subject}
			if passes[q] = passes[q] || !probe.failing; probe.failing {
				continue
			} else if probe.secure {
				routes[at] = s.secure
			} else if !routes[at].IsValid() {
				routes[at] = s.plain
			}
		}
	}
	s.passes.Store(&passes)
	return routes
}

type networkProbe struct {
	question
	port             uint16
	secure           bool
	failureThreshold int32
	// failing marks the readiness probe of an unready container. A twin has none, since its own must get ready.
	failing bool
}

func networkProbes(p *corev1.Pod) (all []networkProbe) {
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		unready := p.Annotations[pod.ArrivalKey] == "" && slices.ContainsFunc(slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses),
			func(s corev1.ContainerStatus) bool { return s.Name == c.Name && !s.Ready })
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
			n := networkProbe{failureThreshold: probe.FailureThreshold, failing: unready && probe == c.ReadinessProbe}
			switch get := probe.HTTPGet; {
			case probe.TCPSocket != nil:
				n.port = number(probe.TCPSocket.Port)
			case get != nil:
				n.port, n.secure, n.subject = number(get.Port), get.Scheme == corev1.URISchemeHTTPS, strings.TrimPrefix(get.Path, "/")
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
