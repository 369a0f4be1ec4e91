package services

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"

	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/kubernetes/api"
)

// A probe that is under way as a freeze begins fails, and some may not fail even once. For those this file stands in the
// pod's gate, as an exec does, so that the freeze waits until they are diverted and the last real one has ended.

// touchyPorts returns the addresses with such a probe, as leavingPorts does.
func touchyPorts(pods []corev1.Pod) (map[string][]netip.AddrPort, error) {
	return leavingPorts(pods, func(probe networkProbe) bool { return probe.failureThreshold == 1 && !probe.failing })
}

// leavingPorts returns the addresses of the wanted probes, by the sandboxes of the pods that are leaving the node.
func leavingPorts(pods []corev1.Pod, wanted func(networkProbe) bool) (map[string][]netip.AddrPort, error) {
	byUID, bySandbox := map[string][]netip.AddrPort{}, map[string][]netip.AddrPort{}
	for i := range pods {
		if p := &pods[i]; p.Annotations[api.MovingKey] != "" && p.Annotations[pod.ArrivalKey] == "" && p.DeletionTimestamp == nil {
			ip, _ := netip.ParseAddr(p.Status.PodIP)
			for _, probe := range networkProbes(p, nil) {
				if wanted(probe) {
					byUID[string(p.UID)] = append(byUID[string(p.UID)], netip.AddrPortFrom(ip, probe.port))
				}
			}
		}
	}
	if len(byUID) == 0 {
		return nil, nil
	}
	records, err := wrapper.Records()
	for _, r := range records {
		if r.Pod != nil && r.Pod.Name == "" && byUID[r.Pod.UID] != nil {
			bySandbox[r.Pod.Sandbox] = byUID[r.Pod.UID]
		}
	}
	return bySandbox, err
}

type hold struct {
	lock  *os.File
	ports []netip.AddrPort
	// diverted is as of the last round, since a connection that has just missed the detour is not listed at once.
	diverted bool
}

type holds struct {
	gates     pod.Sandboxes
	prober    string
	bySandbox map[string]*hold
}

// withHeld completes a list that may lack some sandboxes, since an error must let no freeze go.
func (all holds) withHeld(ports map[string][]netip.AddrPort) map[string][]netip.AddrPort {
	complete := map[string][]netip.AddrPort{}
	for sandbox, h := range all.bySandbox {
		complete[sandbox] = h.ports
	}
	maps.Copy(complete, ports)
	return complete
}

// update holds back the freeze of each of those sandboxes, until the routes in force keep all probes from its ports.
func (all holds) update(ctx context.Context, ports map[string][]netip.AddrPort, routes map[netip.AddrPort]netip.AddrPort) (failed error) {
	for sandbox, h := range all.bySandbox {
		was, needed := h.diverted, ports[sandbox] != nil
		if h.diverted = needed && routes[ports[sandbox][0]].IsValid(); was && h.diverted {
			probed, err := isConnected(all.prober, ports[sandbox])
			needed, failed = probed || err != nil, errors.Join(failed, err)
		}
		if !needed {
			failed = errors.Join(failed, h.lock.Close())
			delete(all.bySandbox, sandbox)
		}
	}
	once, cancel := context.WithCancel(ctx)
	cancel()
	for sandbox := range ports {
		if all.bySandbox[sandbox] != nil {
			continue
		} else if lock, err := all.gates.Pass(once, sandbox); err == nil {
			all.bySandbox[sandbox] = &hold{lock: lock, ports: ports[sandbox]}
		} else if !errors.Is(err, context.Canceled) { // which says that the gate is closed
			failed = errors.Join(failed, err)
		}
	}
	return failed
}

// isConnected reports whether a program of the node has, or is opening, a TCP connection to one of the addresses.
func isConnected(command string, to []netip.AddrPort) (bool, error) {
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET6)
	if err != nil {
		return false, err
	}
	return ownsConnection(sockets, command, to)
}

// ownsConnection is isConnected for a list of the node's sockets.
func ownsConnection(sockets []*netlink.Socket, command string, to []netip.AddrPort) (bool, error) {
	var links []string
	for _, s := range sockets {
		if ip, _ := netip.AddrFromSlice(s.ID.Destination); s.INode != 0 && slices.Contains(to, netip.AddrPortFrom(ip, s.ID.DestinationPort)) {
			links = append(links, socketLink(uint64(s.INode)))
		}
	}
	if len(links) == 0 {
		return false, nil
	}
	return holdsOneOf("/proc", command, links)
}

// holdsOneOf reports whether a process with that command has a descriptor that is one of the links.
func holdsOneOf(proc, command string, links []string) (bool, error) {
	entries, err := os.ReadDir(proc)
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		if _, err := strconv.Atoi(entry.Name()); err != nil { // It is no process.
			continue
		}
		holds, err := processHolds(filepath.Join(proc, entry.Name()), command, links)
		if err != nil && !hasGone(err) {
			return false, fmt.Errorf("see whether %s is probing, which a security profile may forbid: %w", command, err)
		}
		if holds {
			return true, nil
		}
	}
	return false, nil
}

// processHolds reads the links itself, since package procfs takes one that it may not read for empty.
func processHolds(dir, command string, links []string) (bool, error) {
	name, err := os.ReadFile(filepath.Join(dir, "comm"))
	if err != nil || strings.TrimSuffix(string(name), "\n") != command {
		return false, err
	}
	descriptors, err := os.ReadDir(filepath.Join(dir, "fd"))
	if err != nil {
		return false, err
	}
	for _, fd := range descriptors {
		link, err := os.Readlink(filepath.Join(dir, "fd", fd.Name()))
		if err != nil && !hasGone(err) {
			return false, err
		}
		if slices.Contains(links, link) {
			return true, nil
		}
	}
	return false, nil
}

// hasGone reports whether an error says that a process has ended, or closed a descriptor.
func hasGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }
