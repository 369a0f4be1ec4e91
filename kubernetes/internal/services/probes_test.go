package services

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/kubernetes/api"
)

func TestProbesAreExcusedOnlyWhileAPodCannotAnswer(t *testing.T) {
	const address = "fd70:6572:6368::7"
	s := &substitute{at: netip.MustParseAddrPort("[::1]:1")}
	moving, twin := map[string]string{api.MovingKey: "db"}, map[string]string{api.MovingKey: "db", pod.ArrivalKey: `{"address": "` + address + `"}`}
	for name, c := range map[string]struct {
		annotations   map[string]string
		threshold     int32
		runs, excused bool
	}{
		"at rest": {nil, 1, true, false},
		"copied":  {moving, 3, true, false},
		"frozen":  {moving, 3, false, true},
		"touchy":  {moving, 1, true, false},
		"held":    {moving, 1, false, true},
		"awaited": {twin, 3, false, true},
		"arrived": {twin, 1, true, false},
	} {
		var p corev1.Pod
		p.UID, p.Annotations, p.Status.PodIP = "db", c.annotations, address
		p.Spec.Containers = []corev1.Container{{Ports: []corev1.ContainerPort{{Name: "web", ContainerPort: 443}}, LivenessProbe: &corev1.Probe{
			FailureThreshold: c.threshold, ProbeHandler: corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Port: intstr.FromString("web"), Scheme: corev1.URISchemeHTTPS}},
		}}}
		routes := s.routes([]corev1.Pod{p}, func() (map[string]bool, error) { return map[string]bool{"db": c.runs}, nil }, false)
		if (routes[netip.AddrPortFrom(netip.MustParseAddr(address), 443)] == s.at) != c.excused {
			t.Errorf("%s: the routes are %v", name, routes)
		}
	}
}

func TestTheSubstitutePassesOnlyTheProbersProbes(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	must(0, exec.Command("ip", "link", "set", "lo", "up").Run())
	s, plain, secure := must(newSubstitute()), netip.MustParseAddrPort("[::1]:80"), netip.MustParseAddrPort("[::1]:443")
	divert := func(command string) *detour {
		d := must(newDetour(cgroup, command))
		return must(d, d.apply(map[netip.AddrPort]netip.AddrPort{plain: s.at, secure: s.at}))
	}
	defer divert(prober).close()
	d := divert(filepath.Base(os.Args[0]))
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	for _, url := range []string{fmt.Sprintf("http://%v/live", plain), fmt.Sprintf("https://%v/live", secure)} {
		answer, err := web.Get(url)
		if must(0, err); must(answer.StatusCode, answer.Body.Close()) != http.StatusOK {
			t.Errorf("%s answers %s", url, answer.Status)
		}
	}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	health := grpchealth.NewClient(&http.Client{Transport: &http.Transport{Protocols: protocols}}, "http://"+plain.String(), connect.WithGRPC())
	if answer := must(health.Check(t.Context(), &grpchealth.CheckRequest{Service: "any"})); answer.Status != grpchealth.StatusServing {
		t.Errorf("gRPC answers %v", answer.Status)
	}
	d.close()
	if _, err := net.Dial("tcp", plain.String()); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("another program's connection gives %v", err)
	}
}

func TestAFreezePassesNoReadinessProbeThatWasFailing(t *testing.T) {
	s := must(newSubstitute())
	defer func() { _ = s.Close() }()
	port, url := int32(s.at.Port()), "http://"+s.at.String()
	get := func(path string) *corev1.Probe {
		return &corev1.Probe{ProbeHandler: corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Port: intstr.FromInt32(port), Path: path}}}
	}
	var p corev1.Pod
	p.Annotations, p.Status.PodIP = map[string]string{api.MovingKey: "db"}, "::1"
	p.Spec.Containers = []corev1.Container{
		{Name: "http", ReadinessProbe: get("/ready"), LivenessProbe: get("/live")},
		{Name: "grpc", ReadinessProbe: &corev1.Probe{ProbeHandler: corev1.ProbeHandler{GRPC: &corev1.GRPCAction{Port: port}}}},
		{Name: "tcp", ReadinessProbe: &corev1.Probe{ProbeHandler: corev1.ProbeHandler{TCPSocket: &corev1.TCPSocketAction{Port: intstr.FromInt32(1)}}}},
	}
	p.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: "http"}, {Name: "grpc"}, {Name: "tcp"}}
	if routes := s.routes([]corev1.Pod{p}, func() (map[string]bool, error) { return nil, nil }, false); len(routes) != 1 || routes[s.at] != s.at {
		t.Errorf("the routes are %v", routes)
	}
	for path, want := range map[string]int{"/ready": http.StatusServiceUnavailable, "/live": http.StatusOK} {
		answer, err := http.Get(url + path)
		if must(0, err); must(answer.StatusCode, answer.Body.Close()) != want {
			t.Errorf("%s answers %s", path, answer.Status)
		}
	}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	health := grpchealth.NewClient(&http.Client{Transport: &http.Transport{Protocols: protocols}}, url, connect.WithGRPC())
	if answer := must(health.Check(t.Context(), &grpchealth.CheckRequest{})); answer.Status != grpchealth.StatusNotServing {
		t.Errorf("gRPC answers %v", answer.Status)
	}
}

func TestAnAbsentAgentExcusesOnlyLiveness(t *testing.T) {
	s, ip := &substitute{at: netip.MustParseAddrPort("[::1]:1")}, netip.MustParseAddr("fd70:6572:6368::7")
	tcp := func(port int32) *corev1.Probe {
		return &corev1.Probe{ProbeHandler: corev1.ProbeHandler{TCPSocket: &corev1.TCPSocketAction{Port: intstr.FromInt32(port)}}}
	}
	var p corev1.Pod
	p.Status.PodIP, p.Spec.Containers = ip.String(), []corev1.Container{
		{LivenessProbe: tcp(80), ReadinessProbe: &corev1.Probe{ProbeHandler: corev1.ProbeHandler{HTTPGet: &corev1.HTTPGetAction{Port: intstr.FromInt32(80)}}}},
		{ReadinessProbe: tcp(81)},
		{StartupProbe: tcp(82), LivenessProbe: tcp(82)},
	}
	onNode, at := p, netip.AddrPortFrom(ip, 80)
	onNode.Status.PodIP = "fd00:18::11"
	if routes := s.routes([]corev1.Pod{p, onNode}, nil, true); len(routes) != 1 || routes[at] != s.at || !s.fails(question{host: at.String()}) {
		t.Errorf("the routes are %v, and the answers %v", routes, s.passes.Load())
	}
}
