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
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/task/records"
)

// A standby passes probes whenever no [FollowMoves] does, because that has ended or is paused. It is a process of the
// node's and of no pod's, so it is still there when both DaemonSets have gone. It cannot read a pod's spec.
type standby struct {
	cgroup, prober string
	sandboxes      pod.Sandboxes
	agentIsAway    func() bool
	// pods returns the addresses of the node's.
	pods func() ([]netip.Addr, error)
	// isOrphan reports whether the process that started it has ended.
	isOrphan func() bool
}

// StandBy runs the node's standby. It ends once another has started, or once it has outlived both its starter and the node's last pod.
func StandBy(ctx context.Context, agent string, machine *records.Machine) error {
	starter := os.Getppid()
	return standby{
		cgroup: "/sys/fs/cgroup", prober: prober, sandboxes: pod.Machine, agentIsAway: watchAgent(ctx, agent).isAway,
		pods:     func() ([]netip.Addr, error) { return attachedPods(machine) },
		isOrphan: func() bool { return os.Getppid() != starter },
	}.run(ctx)
}

func attachedPods(machine *records.Machine) (all []netip.Addr, _ error) {
	attachments, err := machine.Attachments()
	for _, a := range attachments {
		if a.Container != "" { // The machine's own address has none.
			all = append(all, a.ID.Addr())
		}
	}
	return all, err
}

func (b standby) run(ctx context.Context) error {
	s, err := newSubstitute()
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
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
func (b standby) routes(duty *duty, s *substitute) (map[netip.AddrPort]netip.AddrPort, error) {
	routes, passes := map[netip.AddrPort]netip.AddrPort{}, map[question]bool{}
	defer s.passes.Store(&passes)
	away := b.agentIsAway()
	taken, unknown := duty.isTaken()
	if taken {
		return routes, unknown
	}
	silent, unlisted := b.sandboxes.Silent()
	for _, task := range silent {
		routes[netip.AddrPortFrom(task.Addr(), 0)] = s.at
	}
	if !away {
		return routes, errors.Join(unknown, unlisted)
	}
	w, unread := duty.readWill()
	pods, unfound := b.pods()
	for _, ip := range pods {
		if !slices.Contains(w.Covered, ip) {
			routes[netip.AddrPortFrom(ip, 0)] = s.at
		}
	}
	for _, at := range w.Ports {
		routes[at] = s.at
	}
	for _, q := range w.Failing {
		passes[question{q[0], q[1]}] = false
	}
	return routes, errors.Join(unknown, unlisted, unread, unfound)
}
