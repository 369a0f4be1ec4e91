package containers

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"perch.example/perch/addr"
)

// An audit asks a site to read all that one of its containers holds.
type audit struct {
	Container int
	ID        addr.ID
	Host      string
	// Writes has the number that each connection made.
	Writes []int
}

// listContainers asks each host's containerd, and returns the names of those that run, by the host's.
func (s *site) listContainers(ctx context.Context, _ none) (map[string][]string, error) {
	running := map[string][]string{}
	for _, m := range s.own(hostRole) {
		if m.off.Load() {
			continue
		}
		list, err := m.Run(ctx, "ctr", "task", "list")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(list) {
			if fields := strings.Fields(line); slices.Contains(fields, "RUNNING") {
				running[m.name] = append(running[m.name], fields[0])
			}
		}
	}
	return running, nil
}

// check returns a finding for each container that has a wrong value or file.
func (s *site) check(ctx context.Context, audits []audit) (findings []string, err error) {
	var mu sync.Mutex
	err = each(ctx, runtime.NumCPU(), audits, func(ctx context.Context, a audit) error {
		m := s.machineOf(s.layout.named[a.Host])
		if m == nil || a.Container < 0 || a.Container >= len(s.containers) || len(a.Writes) != s.containers[a.Container].Group.Connections {
			return fmt.Errorf("this machine has no container %d on %q with %d connections", a.Container, a.Host, len(a.Writes))
		}
		c := s.containers[a.Container]
		if err := c.check(ctx, m, a); err != nil {
			mu.Lock()
			defer mu.Unlock()
			findings = append(findings, fmt.Sprintf("%s: %v", c.Name, err))
		}
		return ctx.Err()
	})
	return findings, err
}

func (c *container) check(ctx context.Context, m *machine, a audit) error {
	conn, err := m.dialInside(ctx, a.ID)
	if err != nil {
		return err
	}
	want := c.contentsAfter(a.Writes)
	return errors.Join(c.sweep(ctx, conn, want.versions, c.get, c.got), c.checkVolume(m.Path(c.volumePath()), want.logged))
}
