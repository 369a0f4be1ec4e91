package services

import (
	"iter"
	"net/netip"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"perch.example/perch/addr"
)

// These leave a Service to someone else: the first to another proxy than kube-proxy, and the second to kube-proxy.
const proxyNameLabel, translateKey = "service.kubernetes.io/service-proxy-name", "perch.example/translate"

// A servicePort is what a frontend stands for.
type servicePort struct {
	name string
	// clusterIP is the frontend that an external address stands for. It is invalid for a ClusterIP itself.
	clusterIP netip.AddrPort
}

// frontends yields those of a Service that can be translated.
func frontends(s *corev1.Service) iter.Seq2[frontend, servicePort] {
	return func(yield func(frontend, servicePort) bool) {
		inner := ipv6Among(s.Spec.ClusterIPs)
		if _, foreign := s.Labels[proxyNameLabel]; foreign || len(inner) == 0 {
			return
		}
		addresses := slices.Concat(inner[:1], externalAddresses(s))
		for _, port := range s.Spec.Ports {
			protocol, known := protocols[port.Protocol]
			for i := 0; known && i < len(addresses); i++ {
				p := servicePort{name: port.Name}
				if i > 0 {
					p.clusterIP = netip.AddrPortFrom(inner[0], uint16(port.Port))
				}
				if !yield(frontend{netip.AddrPortFrom(addresses[i], uint16(port.Port)), protocol}, p) {
					return
				}
			}
		}
	}
}

func ipv6Among(texts []string) (all []netip.Addr) {
	for _, text := range texts {
		if ip, _ := netip.ParseAddr(text); ip.Is6() {
			all = append(all, ip)
		}
	}
	return all
}

// externalAddresses returns those at which kube-proxy would serve a pod without the load balancer. No Service may take a
// task's address, which would give it that task's connections.
func externalAddresses(s *corev1.Service) []netip.Addr {
	texts := slices.Clone(s.Spec.ExternalIPs)
	for _, ingress := range s.Status.LoadBalancer.Ingress {
		if isProxy := ingress.IPMode != nil && *ingress.IPMode == corev1.LoadBalancerIPModeProxy; !isProxy && admitsPods(s) {
			texts = append(texts, ingress.IP)
		}
	}
	return slices.DeleteFunc(ipv6Among(texts), func(ip netip.Addr) bool { return addr.Prefix().Contains(ip) || !ip.IsGlobalUnicast() })
}

// admitsPods reports whether a Service's load balancer is open to every pod's address.
func admitsPods(s *corev1.Service) bool {
	ranges := s.Spec.LoadBalancerSourceRanges
	if annotated := s.Annotations[corev1.AnnotationLoadBalancerSourceRangesKey]; len(ranges) == 0 && annotated != "" {
		ranges = strings.Split(annotated, ",")
	}
	return len(ranges) == 0 || slices.ContainsFunc(ranges, func(text string) bool {
		p, _ := netip.ParsePrefix(strings.TrimSpace(text))
		return p.Contains(addr.Prefix().Addr()) && p.Bits() <= addr.Prefix().Bits()
	})
}
