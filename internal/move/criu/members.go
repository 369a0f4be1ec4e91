package criu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/opencontainers/runtime-spec/specs-go"
	"github.com/prometheus/procfs"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
	"perch.example/perch/mover"
)

// This file finds a task's containers, and makes sure that it has found them all.

var errUnwrapped = mover.Obstacle{
	Reason: "the container's runtime did not start it through perch-runc", Remedy: "make that its runc, and restart it", EvenCold: true,
}

// find returns the task's containers, with no more than their ids and runtimes.
func (c *Container) find(ctx context.Context, t mover.Task) ([]*member, error) {
	if members, err := notedMembers(t); members != nil || err != nil {
		return members, err
	}
	if members, err := wrappedMembers(t); members != nil || err != nil {
		return members, err
	}
	children, err := os.ReadFile(c.note)
	if err != nil && !gone(err) {
		return nil, err
	}
	ids := strings.Fields(string(children))
	if len(ids) == 0 && c.id != "" {
		ids = []string{c.id}
	}
	var members []*member
	for _, id := range append(ids, neighbours(ctx, t, ids)...) {
		members = append(members, &member{bundle: bundle{ID: id}, runtime: runc.Default, ours: true})
	}
	return members, nil
}

func newMember(r *wrapper.Record, noted transit.Container) *member {
	return &member{bundle: bundle{ID: r.ID}, runtime: r.Runtime, record: r, noted: noted, home: r.Dir(), ours: true}
}

// notedMembers returns those of an engine's containers that are in a move or a check, and that runc still has. It is nil
// only if there is no such note.
func notedMembers(t mover.Task) ([]*member, error) {
	n, err := transit.Machine.Get(t.Token)
	if draft, _ := transit.Drafts.Get(t.Token); draft != nil && (n == nil || !n.Moving()) {
		n = draft
	}
	if n == nil || n.Stage == transit.Resident {
		return nil, err
	}
	members := []*member{}
	for _, noted := range n.Containers {
		if r, err := wrapper.Find(noted.Ref); err == nil {
			members = append(members, newMember(r, noted))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return members, nil
}

func wrappedMembers(t mover.Task) (members []*member, err error) {
	records, err := wrapper.InNetwork(t.NetNS)
	for _, r := range records {
		members = append(members, newMember(r, transit.Container{}))
	}
	return members, err
}

// neighbours returns the ids of runc's further containers in the task's namespace. One that it misses is a stranger.
func neighbours(ctx context.Context, t mover.Task, known []string) (ids []string) {
	if len(known) == 0 || t.NetNS == nil {
		return nil
	}
	all, _ := runc.Default.Client().List(ctx)
	for _, c := range all {
		if !slices.Contains(known, c.ID) && sameFile(procPath(c.Pid, "ns/net"), t.Namespace) {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

func procPath(pid int, name string) string { return fmt.Sprintf("/proc/%d/%s", pid, name) }

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	if err != nil {
		return false
	}
	second, err := os.Stat(b)
	return err == nil && os.SameFile(first, second)
}

// checkNoStranger fails if the task's namespace has a container that is no member, and so would be left with no network.
// A process with the machine's root, such as a tcpdump, is only a visitor.
func checkNoStranger(t mover.Task, members []*member) error {
	all, err := procfs.AllProcs()
	for _, p := range all {
		if !sameFile(procPath(p.PID, "ns/net"), t.Namespace) || sameFile(procPath(p.PID, "root"), "/") {
			continue
		}
		if slices.ContainsFunc(members, func(m *member) bool { return m.has(p.PID) }) {
			continue
		}
		if name, err := p.Comm(); err == nil && sameFile(procPath(p.PID, "ns/net"), t.Namespace) { // or it has ended meanwhile
			return mover.Obstacle{
				Reason: fmt.Sprintf("process %q is in the task's network namespace, and in a container that cannot move with it", name),
				Remedy: "start all the task's containers with one runtime, through perch-runc", EvenCold: true,
			}
		}
	}
	return err
}

// has reports whether a process is the container's, or its stand-in.
func (m *member) has(pid int) bool {
	if m.record != nil && m.record.StandIn() == pid || sameFile(procPath(pid, "ns/mnt"), procPath(m.root, "ns/mnt")) {
		return true
	}
	all, _ := tree(m.root) // in doubt it is a stranger
	return slices.Contains(all, pid)
}

// checkNamespaces fails if a container has joined a namespace that the target will not have.
func (c *Container) checkNamespaces() error {
	for _, m := range c.members {
		for _, n := range m.Config.Linux.Namespaces {
			heldByPause := func(other *member) bool {
				return other.noted.Pause && sameFile(n.Path, procPath(other.root, "ns/"+filepath.Base(n.Path)))
			}
			switch {
			case m.record == nil: // runc's own are restored by their paths
			case n.Type == specs.UserNamespace:
				return mover.Obstacle{Reason: fmt.Sprintf("container %s has a user namespace", m.ID), EvenCold: true}
			case n.Path != "" && n.Type != specs.NetworkNamespace && !slices.ContainsFunc(c.members, heldByPause):
				return mover.Obstacle{Reason: fmt.Sprintf("container %s is in another's %s namespace", m.ID, n.Type), Remedy: "share it through a pod", EvenCold: true}
			}
		}
	}
	return nil
}

// PauseProcesses returns the first process of the pod's pause container, if there is one, and any standbys. Those have the
// task's files mounted, and do not use them. It follows Trees or Adopt.
func (c *Container) PauseProcesses() (pids []int) {
	for _, m := range c.found {
		if m.noted.Pause {
			pids = append(pids, m.record.Root())
		}
	}
	for _, m := range c.members {
		if m.byStandby {
			pids = append(pids, m.root)
		}
	}
	return pids
}
