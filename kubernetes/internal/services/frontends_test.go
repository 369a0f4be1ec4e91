package services

import (
	"fmt"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestWhereEachFieldOfAServiceSendsAPod(t *testing.T) {
	const near, far, inner, outer = "fd70:6572:6368::1", "fd70:6572:6368::2", "fd00:96::5", "2001:db8::5"
	const both, onlyNear, toProxy, left = "[[" + near + "]:80 [" + far + "]:80] true", "[[" + near + "]:80] true", "[[" + inner + "]:80] true", "[] false"
	type service = corev1.Service
	type hints = [2]*discoveryv1.EndpointHints
	zones := func(name string) *discoveryv1.EndpointHints {
		return &discoveryv1.EndpointHints{ForZones: []discoveryv1.ForZone{{Name: name}}}
	}
	nodes := func(name string) *discoveryv1.EndpointHints {
		return &discoveryv1.EndpointHints{ForZones: []discoveryv1.ForZone{{Name: "here"}}, ForNodes: []discoveryv1.ForNode{{Name: name}}}
	}
	for name, c := range map[string]struct {
		change       func(*service)
		hints        hints
		called, want string
	}{
		"a load balancer":       {called: outer, want: both},
		"an external address":   {change: func(s *service) { s.Spec.ExternalIPs = []string{"2001:db8::6"} }, called: "2001:db8::6", want: both},
		"a task's address":      {change: func(s *service) { s.Spec.ExternalIPs = []string{far} }, called: far, want: left},
		"another's ClusterIP":   {change: func(s *service) { s.Spec.ExternalIPs = []string{"fd00:96::6"} }, called: "fd00:96::6", want: "[] true"},
		"a proxying balancer":   {change: func(s *service) { s.Status.LoadBalancer.Ingress[0].IPMode = new(corev1.LoadBalancerIPModeProxy) }, called: outer, want: left},
		"one closed to pods":    {change: func(s *service) { s.Spec.LoadBalancerSourceRanges = []string{"2001:db8::/32"} }, called: outer, want: left},
		"one open to them":      {change: func(s *service) { s.Spec.LoadBalancerSourceRanges = []string{"fd00::/8"} }, called: outer, want: both},
		"one with affinity":     {change: func(s *service) { s.Spec.SessionAffinity = corev1.ServiceAffinityClientIP }, called: outer, want: toProxy},
		"one that is local":     {change: func(s *service) { s.Spec.InternalTrafficPolicy = new(corev1.ServiceInternalTrafficPolicyLocal) }, called: outer, want: both},
		"another proxy's":       {change: func(s *service) { s.Labels = map[string]string{proxyNameLabel: "x"} }, called: inner, want: left},
		"left to kube-proxy":    {change: func(s *service) { s.Annotations = map[string]string{translateKey: "false"} }, called: inner, want: left},
		"hints for its zone":    {hints: hints{zones("here"), zones("there")}, called: inner, want: onlyNear},
		"hints for other zones": {hints: hints{zones("there"), zones("there")}, called: inner, want: both},
		"hints on only some":    {hints: hints{zones("here"), nil}, called: inner, want: both},
		"hints for its node":    {hints: hints{nodes("a"), nodes("b")}, called: inner, want: onlyNear},
	} {
		ports := []corev1.ServicePort{{Port: 80, Protocol: corev1.ProtocolTCP}}
		s := service{ObjectMeta: metav1.ObjectMeta{Name: "s"}, Spec: corev1.ServiceSpec{ClusterIPs: []string{inner}, Ports: ports}}
		s.Status.LoadBalancer.Ingress = []corev1.LoadBalancerIngress{{IP: outer}}
		if c.change != nil {
			c.change(&s)
		}
		other := service{ObjectMeta: metav1.ObjectMeta{Name: "t"}, Spec: corev1.ServiceSpec{ClusterIPs: []string{"fd00:96::6"}, Ports: ports}}
		table := Config{Node: "a", zone: "here"}.tableOf([]service{s, other}, []discoveryv1.EndpointSlice{{
			ObjectMeta: metav1.ObjectMeta{Labels: map[string]string{discoveryv1.LabelServiceName: "s"}}, AddressType: discoveryv1.AddressTypeIPv6,
			Endpoints: []discoveryv1.Endpoint{{Addresses: []string{near}, Hints: c.hints[0]}, {Addresses: []string{far}, Hints: c.hints[1]}},
			Ports:     []discoveryv1.EndpointPort{{Port: new(int32(80))}},
		}})
		if got, has := table[frontend{netip.AddrPortFrom(netip.MustParseAddr(c.called), 80), unix.IPPROTO_TCP}]; fmt.Sprint(got, has) != c.want {
			t.Errorf("%s: the table is %v", name, table)
		}
	}
}
