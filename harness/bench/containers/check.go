package containers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"perch.example/perch/client"
)

// maxExamples bounds the violations of each kind that a report explains, so that a common kind cannot hide a rare one.
const maxExamples = 12

func (r *run) violation(kind *int, n int, format string, args ...any) {
	*kind += n
	if r.explained == nil {
		r.explained = map[*int]int{}
	}
	if n > 0 && r.explained[kind] < maxExamples {
		r.explained[kind]++
		r.report.Examples = append(r.report.Examples, fmt.Sprintf(format, args...))
	}
}

// check finds every container, and has all its values and files read.
func (r *run) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	running, err := r.running(ctx)
	if err != nil {
		return err
	}
	stored, err := r.readStore(ctx)
	if err != nil {
		return err
	}
	v := &r.report.Violations
	if r.drain.failure != nil {
		r.report.DrainsIncomplete++
		r.violation(&v.Unfinished, 1, "the drain did not end: %v", r.drain.failure)
	}
	r.noteLateKills()
	audits, unread := r.planAudits(running, stored)
	findings, err := opCheck.onEach(ctx, r.parts, func(p part) []audit { return audits[p.index] })
	for _, f := range slices.Concat(findings...) {
		r.violation(&v.BadState, 1, "%s", f.Text)
		if f.Unread {
			unread = append(unread, r.tasks[f.Container].Name)
		}
	}
	if len(unread) > 0 {
		slices.Sort(unread)
		r.report.Unchecked = append(r.report.Unchecked, "the values of these containers, which could not be read: "+strings.Join(unread, ", "))
	}
	return err
}

// planAudits judges each container's streams and whereabouts. It returns each site's audits, and the names of the
// containers that can have none because they do not run, once, where the store says.
func (r *run) planAudits(running map[string][]string, stored []client.Task) (audits [][]audit, unread []string) {
	v := &r.report.Violations
	audits = make([][]audit, len(r.parts))
	for _, t := range r.tasks {
		hosts, want := running[t.Name], stored[t.Index]
		t.died = len(hosts) == 0 && r.diedWithVictim(t)
		r.checkStreams(t)
		switch {
		case len(hosts) > 1:
			r.violation(&v.TwoCopies, 1, "%s runs on %v", t.Name, hosts)
			unread = append(unread, t.Name)
		case t.died: // The scenario destroyed its values.
		case !slices.Equal(hosts, []string{want.Host}):
			r.violation(&v.TaskLost, 1, "%s is lost: it runs on %v, and the store has it %s on %q", t.Name, hosts, want.State, want.Host)
			unread = append(unread, t.Name)
		default:
			site := r.layout.named[want.Host].site
			audits[site] = append(audits[site], t.auditOn(want.Host))
		}
	}
	return audits, unread
}

func (t *task) auditOn(host string) audit {
	a := audit{Container: t.Index, ID: t.id, Host: host}
	for _, s := range t.streams {
		a.Writes = append(a.Writes, writeCount{Answered: len(s.Answered), Scheduled: s.Scheduled})
	}
	return a
}

// running returns the hosts on which each container runs, by its name.
func (r *run) running(ctx context.Context) (map[string][]string, error) {
	lists, err := collect(ctx, opListContainers, r.parts, none{})
	hosts := map[string][]string{}
	for _, host := range slices.Sorted(maps.Keys(lists)) {
		for _, name := range lists[host] {
			hosts[name] = append(hosts[name], host)
		}
	}
	return hosts, err
}

// readStore gives each task its history, and returns what the store says of each now.
func (r *run) readStore(ctx context.Context) ([]client.Task, error) {
	const atOnce = 16
	stored := make([]client.Task, len(r.tasks))
	err := each(ctx, atOnce, r.tasks, func(ctx context.Context, t *task) (err error) {
		if stored[t.Index], err = r.store.GetTask(ctx, t.id); err != nil {
			return err
		}
		t.history, err = r.store.TaskHistory(ctx, t.id)
		return err
	})
	return stored, err
}

// diedWithVictim reports whether a container may have been given to a target that was killed. One that took a write
// afterwards was not.
func (r *run) diedWithVictim(t *task) bool {
	if len(t.moves) == 0 {
		return false
	}
	last := t.moves[len(t.moves)-1]
	struck, killed := r.struck[last.To]
	return killed && last.Outcome != client.Aborted && !slices.ContainsFunc(t.streams, func(s streamLog) bool {
		return len(s.Answered) > 0 && s.Answered[len(s.Answered)-1].Due > struck
	})
}

// checkStreams counts the writes that got a wrong answer or none.
func (r *run) checkStreams(t *task) {
	v := &r.report.Violations
	for _, s := range t.streams {
		switch {
		case s.Ending == wrongAnswer:
			r.violation(&v.BadState, 1, "%s gave %s", t.Name, s.Failure)
		case s.Ending == allAnswered || t.died:
		case s.Ending == stoppedAnswering:
			r.violation(&v.Lost, s.Scheduled-len(s.Answered), "%s stopped answering", t.Name)
		default:
			r.violation(&v.Reset, 1, "a connection to %s broke: %s", t.Name, s.Failure)
		}
	}
}
