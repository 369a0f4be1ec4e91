package services

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
)

// StandBy passes the probes of frozen and awaited pods whenever no [FollowMoves] does, until ctx ends. It runs beside
// the agent, which cannot read a pod's spec, so it passes them all.
func StandBy(ctx context.Context, cgroup string) error {
	return standBy(ctx, cgroup, prober, pod.Machine)
}

func standBy(ctx context.Context, cgroup, prober string, sandboxes pod.Sandboxes) error {
	s, err := newSubstitute()
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }()
	d, err := newDetour(cgroup, prober)
	if err != nil {
		return err
	}
	defer d.close()
	duty, err := openDuty(sandboxes)
	if err != nil {
		return err
	}
	defer func() { _ = duty.Close() }()
	for wait.For(ctx, excuseEvery) {
		routes := map[netip.AddrPort]netip.AddrPort{}
		if taken, err := duty.isTaken(); err != nil {
			return err
		} else if !taken {
			tasks, err := sandboxes.Silent()
			if err != nil {
				slog.Warn("cannot tell of every pod whether it is frozen", "err", err)
			}
			for _, task := range tasks {
				routes[netip.AddrPortFrom(task.Addr(), 0)] = s.at
			}
		}
		if err := d.apply(routes); err != nil {
			return err
		}
	}
	return nil
}

// A duty is the sandboxes' directory. Whoever excuses probes by their pods' specs has a shared lock on it.
type duty struct{ *os.File }

func openDuty(s pod.Sandboxes) (duty, error) {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return duty{}, err
	}
	dir, err := os.Open(string(s))
	return duty{dir}, err
}

func (d duty) lock(how int) error {
	return os.NewSyscallError("flock", unix.Flock(int(d.Fd()), how|unix.LOCK_NB))
}

// take must be repeated, since it gives way to isTaken.
func (d duty) take() error {
	if err := d.lock(unix.LOCK_SH); !errors.Is(err, unix.EWOULDBLOCK) {
		return err
	}
	return nil
}

func (d duty) isTaken() (bool, error) {
	if err := d.lock(unix.LOCK_EX); errors.Is(err, unix.EWOULDBLOCK) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, d.lock(unix.LOCK_UN)
}
