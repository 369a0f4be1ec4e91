package containers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"perch.example/perch/addr"
)

// An audit asks a site to read all that one of its containers holds.
type audit struct {
	Container int
	ID        addr.ID
	Host      string
	// Writes has the number that each connection made.
	Writes []writeCount
}

// A finding is why a container failed its audit.
type finding struct {
	Container int
	Text      string
	// Unread says that its server did not give all its values, so nobody knows whether they are right.
	Unread bool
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

// check returns a finding for each container that has a wrong value or file, or cannot be read.
func (s *site) check(ctx context.Context, audits []audit) (findings []finding, err error) {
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
			findings = append(findings, finding{c.Index, fmt.Sprintf("%s: %v", c.Name, err), errors.Is(err, errUnread)})
		}
		return ctx.Err()
	})
	return findings, err
}

var errUnread = errors.New("its values could not be read")

func (c *container) check(ctx context.Context, m *machine, a audit) error {
	conn, err := m.dialInside(ctx, a.ID)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	want := c.contentsAfter(a.Writes)
	return errors.Join(c.checkValues(ctx, conn, want), c.checkVolume(m.Path(c.volumePath()), want))
}

// checkValues reads every key, and closes the connection.
func (c *container) checkValues(ctx context.Context, conn net.Conn, want contents) error {
	err := c.sweep(ctx, readTimeoutConn{conn}, want, c.get, c.got)
	if err != nil && !errors.Is(err, errWrong) {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	return err
}

// A readTimeoutConn gives up on a silent server, which would otherwise use up the whole check's time, and cost the run
// its report.
type readTimeoutConn struct{ net.Conn }

func (c readTimeoutConn) Read(b []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(lastAnswers)); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}
