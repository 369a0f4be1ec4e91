package services

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/controller-runtime/pkg/client/fake"

	"perch.example/perch/internal/runtime/pod"
)

func TestANodeFollowsBackendsThatItNeverOffered(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	f := frontend{netip.MustParseAddrPort("[fd00:96::5]:80"), unix.IPPROTO_UDP}
	elsewhere, next := pairing{f, netip.MustParseAddrPort("[fd70:6572:6368::1]:81")}, table{f: {netip.MustParseAddrPort("[fd70:6572:6368::2]:81")}}
	first := must(newKernel())
	must(0, errors.Join(first.list(listingOf(
		[]corev1.Service{{Spec: corev1.ServiceSpec{
			ClusterIPs: []string{"fd00:96::5"}, Ports: []corev1.ServicePort{{Port: 80, Protocol: corev1.ProtocolUDP}}, InternalTrafficPolicy: new(corev1.ServiceInternalTrafficPolicyLocal),
		}}},
		[]discoveryv1.EndpointSlice{{
			AddressType: discoveryv1.AddressTypeIPv6, Ports: []discoveryv1.EndpointPort{{Port: new(int32(81))}},
			Endpoints: []discoveryv1.Endpoint{{Addresses: []string{"fd70:6572:6368::1"}, NodeName: new("other")}},
		}})), first.attach(cgroup)))
	var seen endpoint
	if err := first.byMark.Lookup(elsewhere.key(), &seen); seen.addrPort() != f.AddrPort {
		t.Errorf("a socket that arrives would see %v: %v", seen.addrPort(), err)
	}

	second := must(newKernel()) // which starts once the Service has gone
	must(0, errors.Join(second.attach(cgroup), first.list(nil)))
	for name, k := range map[string]*kernel{"first": first, "second": second} {
		if early, due := k.departed.due(nil), k.departed.due(next); len(early) > 0 || !slices.Equal(due, []pairing{elsewhere}) {
			t.Errorf("the %s process looks for %v, and for %v once the Service is back", name, early, due)
		}
	}
}

func TestAPodsTenantOutlastsItsNamespacesLabel(t *testing.T) {
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "db", Annotations: map[string]string{pod.TenantKey: "acme"}}}
	if !must(hasTenants(t.Context(), fake.NewFakeClient(p))) || must(hasTenants(t.Context(), fake.NewFakeClient())) {
		t.Error("the node's pods do not decide")
	}
}

func TestADepartureOutlastsRestartsUntilItsSocketsHaveBeenLookedFor(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	f := frontend{netip.MustParseAddrPort("[fd00:96::5]:80"), unix.IPPROTO_UDP}
	dead, next := pairing{f, netip.MustParseAddrPort("[fd70:6572:6368::1]:81")}, table{f: {netip.MustParseAddrPort("[fd70:6572:6368::2]:81")}}
	k := must(newKernel())
	must(0, errors.Join(k.list(listing{dead: true}), k.attach(cgroup), k.list(nil)))
	for range 2 {
		k = must(newKernel())
		must(0, errors.Join(k.list(nil), k.attach(cgroup), k.list(nil)))
	}
	for range searches {
		if due := k.departed.due(next); !slices.Equal(due, []pairing{dead}) {
			t.Fatalf("it looks for %v", due)
		}
	}
	if must(0, k.list(nil)); k.byMark.Lookup(dead.key(), new(endpoint)) == nil {
		t.Error("the kernel keeps it for good")
	}
}
