package criu

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/standby"
	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// This file has a container's parts in a move by a standby. That is an ordinary container of runc's, whose command is
// the source's program. At either end the cgroup's freezer holds a copy that must not run, since it outlasts any mover.

// A leavingContainer implements standbySource.
type leavingContainer struct {
	container *Container
	*member
	surroundings *surroundingsReader
	holdOnce     func() error
}

func (c *Container) standbySource(tree Tree) (standbySource, error) {
	m := c.member(tree)
	if err := m.checkFitsStandby(); err != nil {
		return nil, fmt.Errorf("a standby cannot carry container %s: %w", m.ID, err)
	}
	state, err := m.runtime.ReadState(m.ID)
	if err != nil {
		return nil, err
	}
	if err := checkNoInnerCgroup(state); err != nil {
		return nil, fmt.Errorf("a standby cannot carry container %s: %w", m.ID, err)
	}
	m.Stdio = state.Streams
	if m.freezer, err = newFreezer(state.FreezerDir()); err != nil {
		return nil, err
	}
	l := &leavingContainer{container: c, member: m}
	l.holdOnce = sync.OnceValue(l.freeze)
	isLarge := func(m *mountinfo.Info, place int) bool {
		if m.Mountpoint != "/dev" || isLargeTmpfs(place) {
			return !fitsFreeze(m, place)
		}
		_, err := readTmpfs(m) // It cannot be copied ahead, since it has mounts in it. A standby makes its /dev/log again anyway.
		return err != nil
	}
	if l.surroundings, err = openSurroundings(m.root, m.bindPoints(), isLarge); err != nil {
		return nil, fmt.Errorf("a standby cannot carry container %s: %w", m.ID, err)
	}
	return l, nil
}

func (m *member) checkFitsStandby() error {
	pids := runc.Namespace(m.Config, specs.PIDNamespace)
	switch {
	case pids == nil || pids.Path != "":
		return errors.New("it has no PID namespace of its own")
	case runc.Namespace(m.Config, specs.UserNamespace) != nil:
		return errors.New("it has a user namespace")
	case runc.Namespace(m.Config, specs.TimeNamespace) != nil:
		return errors.New("its configuration has a time namespace")
	case m.Config.Hooks != nil && len(m.Config.Hooks.StartContainer)+len(m.Config.Hooks.Poststart) > 0:
		return errors.New("it has hooks for its start, which would run again")
	case m.Config.Process.Terminal:
		return errors.New("it has a terminal")
	}
	return nil
}

// checkNoInnerCgroup fails if a container has made cgroups, which only CRIU carries.
func checkNoInnerCgroup(state *runc.State) error {
	for _, dir := range state.Cgroups {
		var s unix.Stat_t
		if err := unix.Stat(dir, &s); err != nil && !errors.Is(err, unix.ENOENT) { // runc lists some that it has not made.
			return &os.PathError{Op: "stat", Path: dir, Err: err}
		}
		if s.Nlink > 2 {
			return fmt.Errorf("it has a cgroup below %s", dir)
		}
	}
	return nil
}

// bindPoints returns where the container sees paths of the machine.
func (m *member) bindPoints() (all []string) {
	for _, mount := range m.Config.Mounts {
		if !runc.IsBind(mount) {
			continue
		}
		point := destinationOf(mount)
		if resolved, isLink := m.Links[point]; isLink {
			point = resolved
		}
		all = append(all, point)
	}
	return all
}

func (l *leavingContainer) streams() (names [3]string) {
	copy(names[:], l.Stdio)
	return names
}

func (l *leavingContainer) begin() error {
	l.dismiss()
	l.byStandby = true
	l.Tmpfs, l.surroundings.large = l.surroundings.large, nil
	threads, err := hiddenThreads(l.root)
	if err != nil {
		return err
	}
	l.NoKeyring = threads[l.root].Session == threads[l.root].ParentSession
	if l.record == nil {
		return nil
	}
	return l.record.Withdraw()
}

func (l *leavingContainer) describe() (surroundings, error) { return l.surroundings.read() }

func (l *leavingContainer) hold() error { return l.holdOnce() }

func (l *leavingContainer) freeze() error {
	if err := l.freezer.checkThawed(); err != nil {
		return err
	}
	l.paused, l.pausedAt = true, time.Now()
	return l.freezer.freeze()
}

func (l *leavingContainer) check(tree Tree) error {
	if err := l.checkOneTree(tree); err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, _ status) error { return l.checkInput(pid) })
}

// checkInput fails if the container has input that would be left behind. Under containerd that need not have ended, since
// the target's has not.
func (l *leavingContainer) checkInput(pid int) error {
	name, _ := nameOf(descriptor{pid: pid}.link()) // The engine keeps the target's only in this place.
	if name == "" || name != l.input() {
		return nil
	}
	if l.noted.Engine == transit.Containerd {
		return borrow(pid, 0, checkNothingWaits)
	}
	return borrow(pid, 0, checkRead)
}

func (l *leavingContainer) close() { l.surroundings.close() }

func (c *Container) checkUnchanged(t mover.Task) error {
	return atOnce(
		func() error { return checkNoStranger(t, c.found) },
		func() error { return c.each(func(m *member) error { return m.checkLimitsUnchanged(m.root) }) },
		func() error { return c.each((*member).checkStillNoInnerCgroup) },
	)
}

func (m *member) checkStillNoInnerCgroup() error {
	state, err := m.runtime.ReadState(m.ID)
	if err != nil {
		return err
	}
	return mover.Fallback(checkNoInnerCgroup(state))
}

func (c *Container) isPrivileged() bool {
	return slices.ContainsFunc(c.members, func(m *member) bool {
		has := m.Config.Process.Capabilities
		return has == nil || slices.Contains(has.Bounding, "CAP_NET_ADMIN") || slices.Contains(has.Bounding, "CAP_SYS_ADMIN")
	})
}

// An arrivingContainer implements standbyTarget.
type arrivingContainer struct {
	container *Container
	*member
	surroundings *surroundingsWriter
	state        *runc.State // as of its creation
	imposeLimits func() error
}

func (c *Container) standbyTarget(tree Tree) standbyTarget {
	m := c.member(tree)
	m.byStandby = true
	return &arrivingContainer{container: c, member: m}
}

func (a *arrivingContainer) launch(id standby.Identity) (int, error) {
	if err := a.create(id); err != nil {
		return 0, err
	}
	stamp.At("target: created")
	for _, t := range a.Tmpfs {
		if err := inMounts(a.root, t.replaceEmpty); err != nil {
			return 0, fmt.Errorf("give the standby its tmpfs %s: %w", t.Point, err)
		}
	}
	if err := a.catchExec(); err != nil {
		return 0, fmt.Errorf("start the standby's container: %w", err)
	}
	return a.root, nil
}

// create has runc make the container, which waits to run the source's program.
func (a *arrivingContainer) create(id standby.Identity) error {
	clocks, err := id.ClockOffsets()
	if err != nil {
		return err
	}
	config, process := *a.Config, *a.Config.Process
	process.Args, process.Cwd, config.Process = []string{id.Program}, "/", &process
	if err := runc.WriteConfig(a.home, &config); err != nil {
		return err
	}
	order := wrapper.Order{Args: []string{"create"}, Env: os.Environ(), Clocks: clocks}
	if a.NoKeyring {
		order.Args = append(order.Args, "--no-new-keyring")
	}
	err = a.container.start(a.member, order)
	if err := errors.Join(err, a.writeBundle()); err != nil { // which its next move reads
		return err
	}
	if a.state, err = a.runtime.ReadState(a.ID); err != nil {
		return err
	}
	if a.freezer, err = newFreezer(a.state.FreezerDir()); err != nil {
		return err
	}
	a.imposeLimits, err = liftStandbysLimits(a.runtime.CgroupPath(a.Config))
	return err
}

// catchExec starts the container, and stops it before the program's first instruction. From before that start, it is killed
// if the calling thread ends.
func (a *arrivingContainer) catchExec() error {
	first, err := trace.AttachForExec(a.root)
	if err != nil {
		return err
	}
	finish, err := a.state.Release()
	if errors.Is(err, runc.ErrNoShortcut) {
		return a.startByRunc(first)
	}
	if err != nil {
		return err
	}
	uncaught := first.AwaitExec()
	return errors.Join(uncaught, finish())
}

func (a *arrivingContainer) startByRunc(first trace.Thread) error {
	started := make(chan error, 1)
	go func() {
		err := a.runtime.Client().Start(context.Background(), a.ID)
		if err != nil {
			_ = unix.Kill(a.root, unix.SIGKILL) // which ends the wait
		}
		started <- err
	}()
	uncaught := first.AwaitExec()
	return errors.Join(<-started, uncaught)
}

func (a *arrivingContainer) launched(ctx context.Context) error {
	return a.container.charge(ctx, a.member, a.root, false)
}

func (a *arrivingContainer) arrange(s surroundings) (err error) {
	if a.surroundings == nil {
		if a.surroundings, err = newSurroundingsWriter(a.root, a.bindPoints(), a.Tmpfs); err != nil {
			return err
		}
	}
	return a.surroundings.write(s)
}

func (a *arrivingContainer) checkMounts() error {
	if err := a.surroundings.checkMounts(); err != nil {
		return fmt.Errorf("at the target, %w", err)
	}
	return nil
}

func (a *arrivingContainer) hold() error {
	if a.charger.owed {
		if err := a.container.charge(context.Background(), a.member, a.root, true); err != nil {
			return err
		}
	}
	a.charger.end()
	a.podCharger.end()
	for _, t := range a.Tmpfs {
		if err := t.imposeLimits(); err != nil {
			return fmt.Errorf("limit the standby's tmpfs %s: %w", t.Point, err)
		}
	}
	if err := a.imposeLimits(); err != nil {
		return err
	}
	if err := a.checkAwaited(); err != nil {
		return err
	}
	if err := a.freezer.freeze(); err != nil {
		return errors.Join(err, a.freezer.thaw()) // or its tracer could not kill it
	}
	a.paused, a.pausedAt = true, time.Now()
	return nil
}

func (a *arrivingContainer) close() {
	if a.surroundings != nil {
		a.surroundings.close()
	}
}
