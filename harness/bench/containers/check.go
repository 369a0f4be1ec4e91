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

	"perch.example/perch/client"
)

// maxExamples bounds the violations that a report explains.
const maxExamples = 12

func (r *run) violation(kind *int, n int, format string, args ...any) {
	if *kind += n; n > 0 && len(r.report.Examples) < maxExamples {
		r.report.Examples = append(r.report.Examples, fmt.Sprintf(format, args...))
	}
}

// check finds every container, and reads all its values and files.
func (r *run) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	running, err := r.running(ctx)
	if err != nil {
		return err
	}
	v := &r.report.Violations
	if r.drain.failure != nil {
		r.report.DrainsIncomplete++
		r.violation(&v.Unfinished, 1, "the drain did not end: %v", r.drain.failure)
	}
	var found []*container
	for _, c := range r.containers {
		task, err := r.store.GetTask(ctx, c.id)
		if err != nil {
			return err
		} else if c.history, err = r.store.TaskHistory(ctx, c.id); err != nil {
			return err
		}
		hosts := running[c.Name]
		c.died = len(hosts) == 0 && r.diedWithVictim(c)
		whole := r.checkStreams(c)
		switch {
		case len(hosts) > 1:
			r.violation(&v.TwoCopies, 1, "%s runs on %v", c.Name, hosts)
		case c.died:
		case !slices.Equal(hosts, []string{task.Host}):
			r.violation(&v.TaskLost, 1, "%s runs on %v, and the store has it %s on %q", c.Name, hosts, task.State, task.Host)
		case whole: // or nobody knows what it must hold
			found = append(found, c)
		}
	}
	var mu sync.Mutex
	return each(ctx, runtime.NumCPU(), found, func(ctx context.Context, c *container) error {
		if err := c.check(ctx, r.named(running[c.Name][0])); err != nil {
			mu.Lock()
			defer mu.Unlock()
			r.violation(&v.BadState, 1, "%s: %v", c.Name, err)
		}
		return ctx.Err()
	})
}

// running asks each host's containerd, and returns the hosts of each container.
func (r *run) running(ctx context.Context) (map[string][]string, error) {
	hosts := map[string][]string{}
	for _, m := range r.hosts {
		if m.off.Load() {
			continue
		}
		list, err := m.Run(ctx, "ctr", "task", "list")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(list) {
			if fields := strings.Fields(line); slices.Contains(fields, "RUNNING") {
				hosts[fields[0]] = append(hosts[fields[0]], m.name)
			}
		}
	}
	return hosts, nil
}

// diedWithVictim reports whether a container may have been given to the target that was killed. One that took a write
// afterwards was not.
func (r *run) diedWithVictim(c *container) bool {
	if r.drain.victim == nil || len(c.moves) == 0 {
		return false
	}
	last := c.moves[len(c.moves)-1]
	return last.To == r.drain.victim.name && last.Outcome != client.Aborted && !slices.ContainsFunc(c.streams, func(s *stream) bool {
		return len(s.answered) > 0 && s.answered[len(s.answered)-1].due > r.drain.struck
	})
}

// checkStreams reports whether every write was answered.
func (r *run) checkStreams(c *container) (whole bool) {
	v := &r.report.Violations
	for _, s := range c.streams {
		switch {
		case errors.Is(s.failure, errWrong):
			r.violation(&v.BadState, 1, "%s gave %v", c.Name, s.failure)
		case s.failure == nil || c.died:
		case errors.Is(s.failure, net.ErrClosed):
			r.violation(&v.Lost, s.scheduled-len(s.answered), "%s stopped answering", c.Name)
		default:
			r.violation(&v.Reset, 1, "a connection to %s broke: %v", c.Name, s.failure)
		}
	}
	return !slices.ContainsFunc(c.streams, func(s *stream) bool { return s.failure != nil })
}

func (c *container) check(ctx context.Context, m *machine) error {
	conn, err := c.dialInside(ctx, m)
	if err != nil {
		return err
	}
	return errors.Join(c.sweep(ctx, conn, c.get, c.got), c.checkVolume(m.Path(c.volumePath())))
}
