// Package services sends pods' connections for a ClusterIP straight to a backend, by changing the address as a socket
// connects. The socket's peer is then a task, so no node holds any state of the connection, and either end can move.
package services

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/types"
	toolscache "k8s.io/client-go/tools/cache"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/kubernetes/internal/forward"
)

// Config describes a node.
type Config struct {
	Node string
	// Cgroup is the root of its cgroups.
	Cgroup string
	// Agent is where its agent serves /livez, if it does.
	Agent string
	// Outside has the prefixes that pods reach through gateways.
	Outside []netip.Prefix

	// apart says that the cluster has tenants.
	apart bool
	// zone is the node's.
	zone string
}

// A frontend is one port of a Service.
type frontend struct {
	netip.AddrPort
	protocol uint32
}

// A table has each frontend's backends, sorted. One that it lacks is left to kube-proxy.
type table map[frontend][]netip.AddrPort

var protocols = map[corev1.Protocol]uint32{corev1.ProtocolTCP: unix.IPPROTO_TCP, corev1.ProtocolUDP: unix.IPPROTO_UDP}

// Run keeps the kernel's table up to date until ctx ends. The last one stays in force until the next Run, or Remove.
// The cache has only this node and its pods.
func Run(ctx context.Context, from cache.Cache, cfg Config, ready func()) error {
	changed := make(chan struct{}, 1)
	poke := func(any) {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	for _, kind := range []kube.Object{&corev1.Service{}, &discoveryv1.EndpointSlice{}, &corev1.Namespace{}, &corev1.Pod{}, &corev1.Node{}} {
		informer, err := from.GetInformer(ctx, kind)
		if err != nil {
			return err
		}
		handler := toolscache.ResourceEventHandlerFuncs{AddFunc: poke, DeleteFunc: poke, UpdateFunc: func(_, o any) { poke(o) }}
		if _, err := informer.AddEventHandler(handler); err != nil {
			return err
		}
	}
	// kube-proxy keeps the client's address under externalTrafficPolicy: Local, but a node may send pods only its own.
	if err := forward.Masquerade("outsiders", slices.Concat(forward.To(addr.Prefix()), forward.Redirected(true))); err != nil {
		return fmt.Errorf("let outside clients reach pods: %w", err)
	}
	k, err := newKernel()
	if err != nil {
		return err
	}
	defer k.close()
	search := time.NewTicker(searchEvery)
	defer search.Stop()
	for first := true; ; first = false {
		began := time.Now()
		var services corev1.ServiceList
		var endpoints discoveryv1.EndpointSliceList
		was := cfg.apart
		if cfg.zone, err = zoneOf(ctx, from, cfg.Node); err != nil {
			return err
		}
		if cfg.apart, err = hasTenants(ctx, from); err != nil {
			return err
		} else if err := errors.Join(from.List(ctx, &services, kube.UnsafeDisableDeepCopy), from.List(ctx, &endpoints, kube.UnsafeDisableDeepCopy)); err != nil {
			return err
		}
		if err := errors.Join(
			k.list(listingOf(services.Items, endpoints.Items)),
			k.affine.set(affine(services.Items)),
			k.proxied.set(cfg.proxied(services.Items)),
			k.apply(cfg.tableOf(services.Items, endpoints.Items)),
		); err != nil {
			return err
		}
		if first || cfg.apart != was {
			if err := keepApart(cfg.apart); err != nil {
				return fmt.Errorf("keep kube-proxy from crossing tenants: %w", err)
			}
		}
		if first {
			if err := k.attach(cfg.Cgroup); err != nil {
				return err
			}
			ready()
		}
		wait.For(ctx, 4*time.Since(began)) // so a large and busy cluster costs a fifth of a core at most
		if !k.awaitChange(ctx, changed, search.C) {
			return nil
		}
	}
}

// awaitChange meanwhile looks for sockets whose backend has left, at each tick. It reports false once ctx has ended.
func (k *kernel) awaitChange(ctx context.Context, changed <-chan struct{}, tick <-chan time.Time) bool {
	for {
		select {
		case <-changed:
			return true
		case <-ctx.Done():
			return false
		case <-tick:
			if err := reconnect(k.departed.due(k.applied), procfs.AllProcs); err != nil {
				slog.Warn("some UDP sockets may keep a backend that has left", "err", err)
			}
		}
	}
}

func byService(all []discoveryv1.EndpointSlice) map[types.NamespacedName][]discoveryv1.EndpointSlice {
	sorted := map[types.NamespacedName][]discoveryv1.EndpointSlice{}
	for _, s := range all {
		if key := (types.NamespacedName{Namespace: s.Namespace, Name: s.Labels[discoveryv1.LabelServiceName]}); s.AddressType == discoveryv1.AddressTypeIPv6 {
			sorted[key] = append(sorted[key], s)
		}
	}
	return sorted
}

// listed yields the backends of a port, in whatever state.
func listed(port string, endpoints []discoveryv1.EndpointSlice) iter.Seq2[netip.AddrPort, discoveryv1.Endpoint] {
	return func(yield func(netip.AddrPort, discoveryv1.Endpoint) bool) {
		for _, s := range endpoints {
			at := slices.IndexFunc(s.Ports, func(p discoveryv1.EndpointPort) bool { return p.Port != nil && *cmp.Or(p.Name, new("")) == port })
			for _, e := range s.Endpoints {
				if at < 0 || len(e.Addresses) == 0 {
					continue
				}
				if ip, err := netip.ParseAddr(e.Addresses[0]); err == nil && !yield(netip.AddrPortFrom(ip, uint16(*s.Ports[at].Port)), e) {
					return
				}
			}
		}
	}
}

func (cfg Config) tableOf(services []corev1.Service, all []discoveryv1.EndpointSlice) table {
	t, endpoints := table{}, byService(all)
	// Two Services may claim an external address, and the first by name gets it. None gets another's ClusterIP.
	external, taken := table{}, map[netip.Addr]bool{}
	slices.SortFunc(services, func(a, b corev1.Service) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
	})
	for _, s := range services {
		for f, port := range frontends(&s) {
			backends, translated := cfg.translate(&s, port, endpoints[kube.ObjectKeyFromObject(&s)])
			_, claimed := external[f]
			switch {
			case !port.clusterIP.IsValid():
				taken[f.Addr()] = true
				if translated {
					t[f] = backends
				}
			case claimed:
			case translated:
				external[f] = backends
			default: // A pod has a route to kube-proxy only for ClusterIPs.
				external[f] = []netip.AddrPort{port.clusterIP}
			}
		}
	}
	for f, backends := range external {
		if !taken[f.Addr()] {
			t[f] = backends
		}
	}
	return t
}

// affine returns the frontends at which a pod keeps its backend.
func affine(services []corev1.Service) map[frontend]bool {
	all := map[frontend]bool{}
	for _, s := range services {
		if s.Spec.SessionAffinity == corev1.ServiceAffinityClientIP {
			for f := range frontends(&s) {
				all[f] = true
			}
		}
	}
	return all
}

// proxied returns the UDP frontends at which kube-proxy would serve a pod too. A pod has a route to it only for ClusterIPs.
func (cfg Config) proxied(services []corev1.Service) map[frontend]bool {
	if cfg.apart {
		return nil
	}
	all := map[frontend]bool{}
	for _, s := range services {
		for f, port := range frontends(&s) {
			if f.protocol == unix.IPPROTO_UDP && !port.clusterIP.IsValid() {
				all[f] = true
			}
		}
	}
	return all
}

// translate returns a port's backends, or false if it is left to kube-proxy.
func (cfg Config) translate(s *corev1.Service, port servicePort, endpoints []discoveryv1.EndpointSlice) ([]netip.AddrPort, bool) {
	// Affinity is state that a node would hold.
	if !cfg.apart && (s.Spec.SessionAffinity == corev1.ServiceAffinityClientIP || s.Annotations[translateKey] == "false") {
		return nil, false
	}
	unreachable := func(b netip.AddrPort) bool {
		return !addr.Prefix().Contains(b.Addr()) && !slices.ContainsFunc(cfg.Outside, func(p netip.Prefix) bool { return p.Contains(b.Addr()) })
	}
	usable := cfg.hinted(port.name, endpoints)
	if policy := s.Spec.InternalTrafficPolicy; policy != nil && *policy == corev1.ServiceInternalTrafficPolicyLocal && !port.clusterIP.IsValid() {
		usable = cfg.onNode
	}
	all := backends(port.name, usable, endpoints)
	if cfg.apart && slices.ContainsFunc(all, func(b netip.AddrPort) bool { return addr.Prefix().Contains(b.Addr()) }) {
		all = slices.DeleteFunc(all, unreachable)
	}
	return all, !slices.ContainsFunc(all, unreachable)
}

// backends returns those that are ready or, as kube-proxy does if there are none, those that still serve as they end.
func backends(port string, usable reach, endpoints []discoveryv1.EndpointSlice) []netip.AddrPort {
	var ready, ending []netip.AddrPort
	for backend, e := range listed(port, endpoints) {
		switch is := e.Conditions; {
		case !usable(e):
		case *cmp.Or(is.Ready, new(true)):
			ready = append(ready, backend)
		case *cmp.Or(is.Serving, new(true)) && *cmp.Or(is.Terminating, new(false)):
			ending = append(ending, backend)
		}
	}
	if len(ready) == 0 {
		ready = ending
	}
	slices.SortFunc(ready, netip.AddrPort.Compare)
	return slices.Compact(ready) // a pod and its twin are one backend
}
