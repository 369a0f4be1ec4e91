package services

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
)

// A socket may have got its backend on another node, or from an earlier process. So this file follows every backend
// that a Service lists, whether or not this node would offer it.

const listingName = "perch_listing"

// A listing says of each whether it serves.
type listing map[pairing]bool

func listingOf(services []corev1.Service, all []discoveryv1.EndpointSlice) listing {
	l, endpoints := listing{}, byService(all)
	for _, s := range services {
		own := endpoints[kube.ObjectKeyFromObject(&s)]
		for f, port := range frontends(&s) {
			serving := backends(port.name, everywhere, own)
			for b := range listed(port.name, own) {
				_, l[pairing{f, b}] = slices.BinarySearchFunc(serving, b, netip.AddrPort.Compare)
			}
			if port.clusterIP.IsValid() { // which is the backend of an external address that is left to kube-proxy
				l[pairing{f, port.clusterIP}] = true
			}
		}
	}
	return l
}

func (k *kernel) list(now listing) (err error) {
	for p, serves := range now {
		if err = errors.Join(err, k.remember(p)); serves && !k.listed[p] {
			delete(k.departed, p)
		}
	}
	for p, served := range k.listed {
		if served && !now[p] {
			k.departed.add(p)
		}
	}
	for p := range k.remembered {
		if _, stays := now[p]; !stays && k.departed[p] == 0 {
			err = errors.Join(err, k.byMark.Delete(p.key()))
			_ = k.byPairing.Delete(p.ownKey()) // It has no pairing of TCP's.
			delete(k.remembered, p)
		}
	}
	k.listed = now
	return err
}

// remember puts a backend in byMark and byPairing. It stays while its sockets are looked for, so that the next process hears of it.
func (k *kernel) remember(p pairing) error {
	if k.remembered[p] {
		return nil
	}
	k.remembered[p] = true
	front := endpointOf(p.from.AddrPort, p.from.protocol, 0)
	if p.from.protocol == unix.IPPROTO_UDP {
		if err := k.byPairing.Put(p.ownKey(), front); err != nil {
			return err
		}
	}
	return k.byMark.Put(p.key(), front)
}

// succeed notes the backends that have left since an earlier process last wrote the maps of its program.
func (k *kernel) succeed(earlier *ebpf.ProgramInfo) (failed error) {
	ids, _ := earlier.MapIDs()
	for _, id := range ids {
		m, err := ebpf.NewMapFromID(id)
		if err != nil {
			return err
		}
		failed = cmp.Or(failed, k.noteDepartures(m), m.Close())
	}
	return failed
}

func (k *kernel) noteDepartures(m *ebpf.Map) error {
	if info, err := m.Info(); err != nil || info.Name != listingName {
		return err
	}
	var backend, front endpoint
	entries := m.Iterate()
	for entries.Next(&backend, &front) {
		if p := (pairing{frontend{front.addrPort(), front.Protocol}, backend.addrPort()}); !k.listed[p] {
			k.departed.add(p)
			if err := k.remember(p); err != nil {
				return err
			}
		}
	}
	return entries.Err()
}
