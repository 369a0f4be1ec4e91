package criu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// A Container is all the containers of one task. They are an engine's, such as Podman's, or else runc's alone.
//
// The target's engine has made its own before Adopt, and their stand-ins restore them. The others take their
// configuration along, and become the supervisor's children.
//
// It implements [Workload].
type Container struct {
	parent Parent // nil unless the task has a supervisor
	// id is that of a container which was attached through CNI, and may be runc's alone.
	id string
	// note is a file with the ids of the supervisor's children, which outlive it. Their bundles are beside it.
	note string

	members []*member    // as Trees last found them, or as they arrive
	found   []*member    // by Trees or Adopt, with the pause container
	alone   func() error // says in the freeze whether another has come since
	known   bool         // a move began in this process, so the members are right
	cold    bool
	// targetLacksSecrets says that the target may be of 0.7, which has no place for a secret in a cold move.
	targetLacksSecrets bool
}

// description is a task's preface. The first container's fields are at the top, where release 0.4 has them.
type description struct {
	bundle
	Others []bundle `json:"others,omitempty"`
	// Layout is what release 0.4 sent for a container of Podman's.
	Layout json.RawMessage `json:"layout,omitempty"`
}

// NewContainer returns the containers of a task. id is the one that its namespace was attached for, if any. Without a
// parent, it can start only those that have an engine.
func NewContainer(note, id string, parent Parent) *Container {
	return &Container{parent: parent, id: id, note: note}
}

func (c *Container) notePath(name string) string { return c.note + "." + name }

// restoredNote returns the path of a file which says that a restore holds a container that has no engine.
func (c *Container) restoredNote(m *member) string { return c.notePath("restored-" + m.ID) }

func (c *Container) bundles() string { return c.note + ".d" }

// each visits every member at once.
func (c *Container) each(visit func(*member) error) error {
	var jobs errgroup.Group
	for _, m := range c.members {
		jobs.Go(func() error { return visit(m) })
	}
	return jobs.Wait()
}

// treeName is empty for the first, as in release 0.4.
func treeName(i int) string { return strings.TrimPrefix(fmt.Sprint(i), "0") }

func (c *Container) trees() (trees []Tree) {
	for i, m := range c.members {
		trees = append(trees, Tree{
			Name: treeName(i), Root: m.root, Container: true, socketPath: m.onMachine, memoryLimit: m.memoryLimit(),
			awaitLog: func(ctx context.Context) error { return m.awaitLog(ctx, c.cold) }, record: m.record, input: m.endingInput(),
		})
	}
	return trees
}

func (c *Container) member(tree Tree) *member {
	for i, m := range c.members {
		if treeName(i) == tree.Name {
			return m
		}
	}
	panic("criu: no container has the tree " + tree.Name)
}

// Trees implements Workload.
func (c *Container) Trees(ctx context.Context, t mover.Task) (_ []Tree, err error) {
	if slices.ContainsFunc(c.members, func(m *member) bool { return m.criu != nil || m.byStandby }) { // a check has come in mid-move
		return c.trees(), nil
	}
	c.cold, c.targetLacksSecrets = t.Cold, version.Number(t.Version) < version.V8
	if c.members, err = c.find(ctx, t); err != nil {
		return nil, err
	}
	if err := c.each(func(m *member) error { return m.survey(ctx, c.bundles()) }); err != nil {
		return nil, err
	}
	c.found = slices.Clone(c.members)
	if err := checkNoStranger(t, c.found); err != nil {
		return nil, err
	}
	if err := c.checkNamespaces(); err != nil {
		return nil, err
	}
	if c.members = slices.DeleteFunc(c.members, func(m *member) bool { return m.noted.Pause }); len(c.members) == 0 {
		return nil, mover.Obstacle{Reason: "the task's namespace has no container that runs", Remedy: "remove its pod", EvenCold: true}
	}
	return c.trees(), nil
}

// ReadyDump implements Workload.
func (c *Container) ReadyDump(ctx context.Context, t mover.Task, tree Tree, images Images) error {
	return c.withDumps(t, unix.F_RDLCK, func(lock *os.File) error { return c.member(tree).readyDump(ctx, t, tree, images, lock) })
}

// Describe implements Workload.
func (c *Container) Describe(context.Context, mover.Task) (any, error) {
	c.known = true
	d := description{bundle: c.members[0].bundle}
	for _, m := range c.members[1:] {
		d.Others = append(d.Others, m.bundle)
	}
	return d, nil
}

// Pause implements Workload.
func (c *Container) Pause(_ context.Context, t mover.Task, trees []Tree) error {
	found := slices.Clone(c.found)
	for _, m := range c.members {
		found = append(found, &member{root: m.criu.pid}) // which changes its root as it dumps
	}
	alone := sync.OnceValue(func() error { return checkNoStranger(t, found) })
	go func() { _ = alone() }() // beside the dump, since it looks at every process of the machine
	c.alone = alone
	if err := c.each(func(m *member) error {
		m.brake = c.newBrake(m)
		return m.pause(&trees[slices.Index(c.members, m)])
	}); err != nil {
		return err
	}
	guests, err := systemVGuests(trees)
	for _, tree := range trees {
		c.member(tree).guest = guests[tree.Name]
	}
	return err
}

func (c *Container) newBrake(m *member) *brake { return &brake{path: c.notePath("brake-" + m.ID)} }

// Dump implements Workload.
func (c *Container) Dump(_ context.Context, _ mover.Task, tree Tree, images Images) (d Dumped, err error) {
	m := c.member(tree)
	var checks errgroup.Group
	checks.Go(func() error { return m.checkLimitsUnchanged(m.root) })
	undumped := m.dump(tree, images)
	changed, joined := checks.Wait(), c.alone() // both run beside the dump, and are waited for even if that fails
	if err := cmp.Or(undumped, changed, joined); err != nil {
		return d, err
	}
	if m.guest {
		if err := dropSystemV(images); err != nil {
			return d, err
		}
	}
	if d.Input = m.input(); m.noted.Engine == transit.Containerd {
		d.Input, err = "", checkEmpty(tree, d.Input) // which need not have ended, since the target's has not
	}
	return d, err
}

// withDumps runs f with a lock on the task's byte of a file. A dump inherits a shared one, since it can outlive its
// mover and then freezes its container again as it ends.
func (c *Container) withDumps(t mover.Task, kind int16, f func(lock *os.File) error) error {
	lock, err := os.OpenFile(filepath.Join(filepath.Dir(c.note), "dumping"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := unix.FcntlFlock(lock.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: kind, Start: int64(t.ID % (1 << 62)), Len: 1}); err != nil {
		return fmt.Errorf("wait for an earlier dump: %w", err)
	}
	return f(lock)
}

// Adopt implements Workload.
func (c *Container) Adopt(_ context.Context, t mover.Task, text json.RawMessage) ([]Tree, error) {
	var d description
	if err := json.Unmarshal(text, &d); err != nil {
		return nil, fmt.Errorf("read the container's configuration: %w", err)
	} else if d.Layout != nil {
		return nil, errUnwrapped
	}
	members, err := notedMembers(t)
	if err != nil {
		return nil, err
	}
	c.found = members
	for i, b := range append([]bundle{d.bundle}, d.Others...) {
		m := &member{runtime: runc.Default, home: filepath.Join(c.bundles(), fmt.Sprint(i))}
		if at := slices.IndexFunc(members, func(m *member) bool { return m.sourceID() == b.ID }); at >= 0 {
			m, b.ID = members[at], members[at].ID
		} else if members != nil {
			return nil, fmt.Errorf("the target's runtime has made no container %s", b.ID)
		}
		if err := c.adopt(m, b); err != nil {
			return nil, err
		} else if err := m.checkCgroupFree(); err != nil {
			return nil, err
		}
		c.members = append(c.members, m)
	}
	c.known, c.cold, c.targetLacksSecrets = true, t.Cold, false
	return c.trees(), nil
}

// ReadyRestore implements Workload.
func (c *Container) ReadyRestore(ctx context.Context, t mover.Task, tree Tree, images Images) (int, error) {
	m := c.member(tree)
	if err := c.readyRestore(ctx, t, m, images); err != nil {
		return 0, err
	}
	return m.criu.pid, c.charge(ctx, m, m.criu.pid, false)
}

// Restore implements Workload.
func (c *Container) Restore(ctx context.Context, _ mover.Task, tree Tree, images Images) (root int, err error) {
	m := c.member(tree)
	if m.charger.owed {
		if err := c.charge(ctx, m, m.criu.pid, true); err != nil {
			return 0, err
		}
	}
	starter := m.standIn
	if m.record == nil {
		if starter, err = c.parentPID(); err != nil {
			return 0, err
		}
	}
	err = watchRestore(ctx, starter, func() int { return m.arrival.runc.pid }, func() error { return m.restore(images) })
	m.stopped = m.root != 0
	if err != nil {
		return m.root, err
	}
	return m.root, c.finishRestore(m, images)
}

func (c *Container) finishRestore(m *member, images Images) error {
	if err := hideRestoredStops(m.root, allBut(nil)); err != nil {
		return err
	}
	if err := restoreDropped(m.root, images); err != nil {
		return err
	}
	if err := m.checkAwaited(); err != nil {
		return err
	}
	if m.record == nil { // or else its stand-in knows
		if err := os.WriteFile(c.restoredNote(m), nil, 0o600); err != nil {
			return err
		}
	}
	return m.writeBundle() // which its next move reads
}

func (c *Container) mend(ctx context.Context, t mover.Task) (all []sleep, err error) {
	if !c.known && !t.Untouched { // the last mover died in a move
		if err := c.recover(ctx, t); err != nil {
			return nil, err
		}
	}
	for _, m := range c.members {
		sleeps, failure := m.mend(ctx)
		all, err = append(all, sleeps...), errors.Join(err, failure)
	}
	return all, err
}

// Resume implements Workload.
func (c *Container) Resume(ctx context.Context, _ mover.Task, continued []int) error {
	if err := c.resumeAll(ctx, continued); err != nil {
		return err
	}
	return os.RemoveAll(c.notePath(stoppingNoteName))
}

func (c *Container) resumeAll(ctx context.Context, continued []int) error {
	return c.each(func(m *member) error {
		if m.due {
			if err := c.create(m); err != nil {
				return err
			}
		}
		if m.created {
			if err := m.runtime.Client().Start(context.WithoutCancel(ctx), m.ID); err != nil {
				return err
			}
			m.created = false
		}
		if err := m.resume(continued); err != nil {
			return err
		}
		return os.RemoveAll(c.restoredNote(m))
	})
}

func (c *Container) recover(ctx context.Context, t mover.Task) (err error) {
	if err := c.withDumps(t, unix.F_WRLCK, func(*os.File) error { return nil }); err != nil && !gone(err) {
		return err
	}
	var stopping []stoppingMember
	if _, err := readNote(c.notePath(stoppingNoteName), &stopping); err != nil {
		return err
	}
	if stopping != nil {
		err = c.recoverStop(ctx, stopping)
	} else if c.members, err = c.find(ctx, t); err == nil {
		err = c.each(func(m *member) error {
			m.brake = c.newBrake(m)
			if _, err := os.Stat(c.restoredNote(m)); err == nil {
				m.stopped = true
			} else if !gone(err) {
				return err
			}
			return m.recover(ctx, t.Cold)
		})
	}
	c.known = err == nil
	return err
}

// Tidy implements Workload.
func (c *Container) Tidy() error {
	for _, m := range c.members {
		m.dismiss()
	}
	return c.orderNote()
}

// Terminate sends SIGTERM to running containers that another parent started, and waits some time for their end. Whatever
// goes wrong, Discard deals with what is left.
func (c *Container) Terminate(ctx context.Context, t mover.Task, grace time.Duration) {
	if !c.known {
		c.members, _ = c.find(ctx, t)
	}
	_ = c.each(func(m *member) error { return m.signal(ctx, unix.SIGTERM, grace) })
}

// Discard implements Workload.
func (c *Container) Discard(ctx context.Context, t mover.Task) (err error) {
	if !c.known && c.members == nil {
		c.members, err = c.find(ctx, t)
	}
	if err := errors.Join(err, c.Tidy(), c.each(func(m *member) error { return m.end(ctx) })); err != nil {
		return err
	}
	err = c.each(func(m *member) error {
		return errors.Join(cmp.Or(m.brake, c.newBrake(m)).forget(), os.RemoveAll(c.restoredNote(m)))
	})
	return errors.Join(err, os.RemoveAll(c.bundles()), os.RemoveAll(c.note), os.RemoveAll(c.notePath(stoppingNoteName)))
}
