package services

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"slices"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/task/records"
)

// A standby passes probes whenever no [FollowMoves] does, because that has ended or is paused. It is a process of the
// node's and of no pod's, so it is still there when both DaemonSets have gone. It cannot read a pod's spec.
type standby struct {
	cgroup, prober string
	sandboxes      pod.Sandboxes
	agentIsAway    func() bool
	// pods returns the node's.
	pods func() ([]netns.Attachment, error)
	// listeners returns the TCP ports on which one listens.
	listeners func(netns.Attachment) ([]uint16, error)
	// isOrphan reports whether the process that started it has ended.
	isOrphan func() bool
}

// StandBy runs the node's standby. It ends once another has started, or once it has outlived both its starter and the node's last pod.
func StandBy(ctx context.Context, agent string, machine *records.Machine) error {
	starter := os.Getppid()
	return standby{
		cgroup: "/sys/fs/cgroup", prober: prober, sandboxes: pod.Machine, agentIsAway: watchAgent(ctx, agent).isAway,
		pods:      func() ([]netns.Attachment, error) { return attachedPods(machine) },
		listeners: listenersOf,
		isOrphan:  func() bool { return os.Getppid() != starter },
	}.run(ctx)
}

func attachedPods(machine *records.Machine) (all []netns.Attachment, _ error) {
	attachments, err := machine.Attachments()
	for _, a := range attachments {
		if a.Container != "" { // The machine's own address has none.
			all = append(all, a)
		}
	}
	return all, err
}

// substitutes are a standby's, one for each thing that it may know of a pod.
type substitutes struct {
	// passing answers for a twin whose pod was ready.
	passing *substitute
	// willed answers as the will says, for a pod that is only cut off.
	willed *substitute
	// unsure answers for any other. It leaves an HTTP probe's last result standing. A probe of another kind must pass or fail,
	// and may be a liveness probe, so it passes unless the will has it failing.
	unsure *substitute
}

func (b standby) run(ctx context.Context) error {
	var s substitutes
	for _, each := range []**substitute{&s.passing, &s.willed, &s.unsure} {
		made, err := newSubstitute()
		if err != nil {
			return err
		}
		defer func() { _ = made.Close() }()
		*each = made
	}
	s.unsure.abstains.Store(true)
	d, err := newDetour(b.cgroup, b.prober)
	if err != nil {
		return err
	}
	defer d.close()
	duty, err := openDuty(b.sandboxes)
	if err != nil {
		return err
	}
	defer func() { _ = duty.Close() }()
	name := rand.Text()
	for said, first := "", true; wait.For(ctx, excuseEvery); first = false {
		routes, err := b.routes(duty, s)
		if err != nil && err.Error() != said {
			said = err.Error()
			slog.Warn("some pods that cannot answer may fail their probes", "err", err)
		}
		if err := d.apply(routes); err != nil {
			return err
		}
		if first { // Its routes are in force, so its predecessor may end.
			if err := os.WriteFile(b.namePath(), []byte(name), 0o600); err != nil {
				return err
			}
		}
		if b.isSpare(name) {
			return nil
		}
	}
	return nil
}

// namePath is that of the file with the name of the last standby to start.
func (b standby) namePath() string { return string(b.sandboxes) + ".standby" }

// isSpare is false in case of doubt.
func (b standby) isSpare(name string) bool {
	if last, err := os.ReadFile(b.namePath()); err == nil && len(last) > 0 && string(last) != name {
		return true
	}
	if !b.isOrphan() {
		return false
	}
	pods, err := b.pods()
	return err == nil && len(pods) == 0
}

// routes returns all that it could work out, even with an error.
func (b standby) routes(duty *duty, s substitutes) (map[netip.AddrPort]netip.AddrPort, error) {
	routes := map[netip.AddrPort]netip.AddrPort{}
	away := b.agentIsAway()
	taken, unknown := duty.isTaken()
	if taken {
		return routes, unknown
	}
	w, unread := duty.readWill()
	s.willed.failOnly(w.Failing)
	s.unsure.failOnly(w.UnreadyProbes)
	var unfound error
	if away {
		var pods []netns.Attachment
		pods, unfound = b.pods()
		for _, a := range pods {
			if slices.Contains(w.Covered, a.ID.Addr()) {
				continue
			}
			for _, port := range b.portsThatMayPass(a) {
				routes[netip.AddrPortFrom(a.ID.Addr(), port)] = s.unsure.at
			}
		}
		for _, at := range w.Ports {
			routes[at] = s.willed.at
		}
	}
	silent, unlisted := b.sandboxes.Silent()
	for _, silence := range silent {
		ip := silence.Task.Addr()
		to := s.unsure.at
		if silence.AwaitsReadyPod {
			to = s.passing.at
		}
		ports, isUnready := w.Unready[ip]
		if !isUnready || silence.AwaitsReadyPod {
			ports = []uint16{anyPort}
		}
		for _, port := range ports {
			routes[netip.AddrPortFrom(ip, port)] = to
		}
	}
	return routes, errors.Join(unknown, unlisted, unread, unfound)
}

// portsThatMayPass leaves out those on which a pod does not listen, since their probes would fail even if the agent were there.
func (b standby) portsThatMayPass(a netns.Attachment) []uint16 {
	ports, err := b.listeners(a)
	slices.Sort(ports)
	ports = slices.Compact(ports)
	if err != nil || len(ports) > maxListeners { // In case of doubt, the pod is kept alive.
		return []uint16{anyPort}
	}
	return ports
}

// anyPort has a detour divert all the ports of an address that have no route of their own.
const anyPort = 0
