package services

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestWhichBackendsAServiceGets(t *testing.T) {
	const one, two = "fd70:6572:6368::1", "fd70:6572:6368::2"
	at := func(ip, node string, ready, ending bool) discoveryv1.Endpoint {
		return discoveryv1.Endpoint{Addresses: []string{ip}, NodeName: &node, Conditions: discoveryv1.EndpointConditions{Ready: &ready, Serving: new(ready || ending), Terminating: &ending}}
	}
	type endpoints = []discoveryv1.Endpoint
	const first, none, left = "[[" + one + "]:8080] true", "[] true", "[] false"
	for name, c := range map[string]struct {
		endpoints endpoints
		spec      corev1.ServiceSpec
		want      string
	}{
		"a pod and its twins": {endpoints: endpoints{at(one, "a", true, false), at(one, "b", true, false), at(one, "c", false, false)}, want: first},
		"ready before ending": {endpoints: endpoints{at(one, "a", true, false), at(two, "a", false, true)}, want: first},
		"ending before none":  {endpoints: endpoints{at(one, "a", false, true), at(two, "a", false, false)}, want: first},
		"none":                {want: none},
		"local":               {endpoints{at(one, "a", true, false), at(two, "b", true, false)}, corev1.ServiceSpec{InternalTrafficPolicy: new(corev1.ServiceInternalTrafficPolicyLocal)}, first},
		"affinity":            {endpoints{at(one, "a", true, false)}, corev1.ServiceSpec{SessionAffinity: corev1.ServiceAffinityClientIP}, left},
		"behind a gateway":    {endpoints: endpoints{at("2001:db8::1", "", true, false)}, want: "[[2001:db8::1]:8080] true"},
		"out of reach":        {endpoints: endpoints{at(one, "a", true, false), at("fd00::1", "", true, false)}, want: left},
	} {
		c.spec.ClusterIPs, c.spec.Ports = []string{"10.0.0.1", "fd00:96::5"}, []corev1.ServicePort{{Name: "web", Port: 80, Protocol: corev1.ProtocolTCP}}
		table := Config{Node: "a", Outside: []netip.Prefix{netip.MustParsePrefix("2001:db8::/32")}}.tableOf(
			[]corev1.Service{{ObjectMeta: metav1.ObjectMeta{Name: "s"}, Spec: c.spec}},
			[]discoveryv1.EndpointSlice{{
				ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{discoveryv1.LabelServiceName: "s"}}, AddressType: discoveryv1.AddressTypeIPv6, Endpoints: c.endpoints,
				Ports: []discoveryv1.EndpointPort{{Name: new("other"), Port: new(int32(1))}, {Name: new("web"), Port: new(int32(8080))}},
			}})
		if got, has := table[frontend{netip.MustParseAddrPort("[fd00:96::5]:80"), unix.IPPROTO_TCP}]; fmt.Sprint(got, has) != c.want || len(table) > 1 {
			t.Errorf("%s: the table is %v", name, table)
		}
	}
}

func TestWithTenantsNoPodIsLeftToKubeProxy(t *testing.T) {
	const pod = "fd70:6572:6368::1"
	table := Config{apart: true}.tableOf(
		[]corev1.Service{{ObjectMeta: metav1.ObjectMeta{Name: "s"}, Spec: corev1.ServiceSpec{
			ClusterIPs: []string{"fd00:96::5"}, Ports: []corev1.ServicePort{{Port: 80, Protocol: corev1.ProtocolTCP}}, SessionAffinity: corev1.ServiceAffinityClientIP,
		}}},
		[]discoveryv1.EndpointSlice{{
			ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{discoveryv1.LabelServiceName: "s"}}, AddressType: discoveryv1.AddressTypeIPv6,
			Endpoints: []discoveryv1.Endpoint{{Addresses: []string{pod}}, {Addresses: []string{"fd00::1"}}}, Ports: []discoveryv1.EndpointPort{{Port: new(int32(80))}},
		}})
	if got := table[frontend{netip.MustParseAddrPort("[fd00:96::5]:80"), unix.IPPROTO_TCP}]; fmt.Sprint(got) != "[["+pod+"]:80]" {
		t.Errorf("the table is %v", table)
	}
}

// inOwnCgroup runs the test again in a cgroup that only it has. It returns that in the child, and otherwise nothing.
func inOwnCgroup(t *testing.T) string {
	const variable = "PERCH_TEST_CGROUP"
	if dir := os.Getenv(variable); dir != "" {
		return dir
	} else if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	root := must(openCgroup("/sys/fs/cgroup"))
	defer root.Close()
	dir := must(os.Open(must(os.MkdirTemp(root.Name(), "perch-test"))))
	defer func() { must(0, errors.Join(dir.Close(), os.Remove(dir.Name()))) }()
	cmd := exec.Command(must(filepath.Abs(os.Args[0])), "-test.run", "^"+t.Name()+"$", "-test.timeout", "2m")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), variable+"="+dir.Name()), &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(dir.Fd()), Cloneflags: unix.CLONE_NEWNET}
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return ""
}

func TestASocketSeesOnlyTheService(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	runtime.LockOSThread() // This thread is the pod, and the others the node.
	must(0, errors.Join(unix.Unshare(unix.CLONE_NEWNET), exec.Command("ip", "link", "set", "lo", "up").Run()))
	listener, server, client := must(net.Listen("tcp", "[::1]:80")), must(net.ListenUDP("udp6", &net.UDPAddr{Port: 80})), must(net.ListenUDP("udp6", nil))
	backend := netip.MustParseAddrPort("[::1]:80")
	one, two, empty := netip.MustParseAddrPort("[fd00:96::1]:1"), netip.MustParseAddrPort("[fd00:96::2]:2"), netip.MustParseAddrPort("[fd00:96::3]:3")
	start := func() *kernel {
		k, attached := must(newKernel()), make(chan error)
		must(0, k.apply(table{{one, unix.IPPROTO_TCP}: {backend}, {one, unix.IPPROTO_UDP}: {backend}, {two, unix.IPPROTO_UDP}: {backend}, {empty, unix.IPPROTO_TCP}: nil}))
		must(0, k.list(listing{{frontend{one, unix.IPPROTO_TCP}, backend}: true, {frontend{one, unix.IPPROTO_UDP}, backend}: true, {frontend{two, unix.IPPROTO_UDP}, backend}: true}))
		go func() { attached <- k.attach(cgroup) }()
		return must(k, <-attached)
	}
	echo := func(to netip.AddrPort) {
		must(client.WriteToUDPAddrPort([]byte{1}, to))
		_, from, err := server.ReadFromUDPAddrPort(make([]byte, 1))
		must(server.WriteToUDPAddrPort([]byte{1}, must(from, err)))
	}
	hears := func(want netip.AddrPort) {
		t.Helper()
		if _, from, err := client.ReadFromUDPAddrPort(make([]byte, 1)); from != want {
			t.Errorf("the answer came from %v, want %v: %v", from, want, err)
		}
	}

	start()
	conn := must(net.Dial("tcp", one.String())).(*net.TCPConn)
	must(listener.Accept())
	if _, err := net.Dial("tcp", empty.String()); !errors.Is(err, unix.ECONNREFUSED) {
		t.Errorf("a Service with no backend gives %v", err)
	}
	for _, to := range []netip.AddrPort{one, two, backend, one} {
		echo(to)
		hears(to)
	}

	echo(two)
	k := start() // which knows nothing of the sockets, as on a move's target
	hears(two)
	if peer := must(unix.Getpeername(int(must(conn.File()).Fd()))).(*unix.SockaddrInet6); peer.Addr != one.Addr().As16() || peer.Port != 1 {
		t.Errorf("its peer is %v", peer)
	}

	must(0, k.apply(table{}))
	if _, err := net.Dial("tcp", one.String()); !errors.Is(err, unix.ENETUNREACH) {
		t.Errorf("a Service that has gone gives %v", err)
	}
	start()
	must(0, Remove(cgroup))
	if _, err := net.Dial("tcp", one.String()); !errors.Is(err, unix.ENETUNREACH) {
		t.Errorf("after Remove, a Service gives %v", err)
	}
}
