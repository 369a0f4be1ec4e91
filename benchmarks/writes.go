package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A load is callers that each wait for one request before they send the next.
type load struct{ callers, connections, size int }

func writes(ctx context.Context, o options, s system, l *lab) (lines []string, err error) {
	for text := range strings.SplitSeq(o.Loads, ",") {
		var ld load
		if _, err := fmt.Sscanf(text, "%d/%d/%d", &ld.callers, &ld.connections, &ld.size); err != nil || min(ld.callers, ld.connections, ld.size) < 1 {
			return lines, fmt.Errorf("the load %q is not three positive numbers such as 1000/8/1", text)
		}
		line, err := ld.run(ctx, s, l, o.Span)
		if err != nil {
			return lines, fmt.Errorf("%s: %w", text, err)
		}
		lines = append(lines, text+" "+line)
	}
	return lines, nil
}

// run creates tasks for a time, and then deletes them all.
func (ld load) run(ctx context.Context, s system, l *lab, span time.Duration) (string, error) {
	writers := make([]writer, ld.connections)
	for i := range writers {
		var err error
		if writers[i], err = s.connect(ctx); err != nil {
			return "", err
		}
		defer writers[i].close()
	}
	made := make([][]batch, ld.callers)
	end := time.Now().Add(span)
	creating, err := ld.phase(l, func(caller int) (bool, error) {
		b, err := writers[caller%len(writers)].create(ctx, ld.size)
		made[caller] = append(made[caller], b)
		return time.Now().Before(end), err
	})
	if err != nil {
		return "", err
	}
	if err := checkCreated(ctx, s, slices.Concat(made...)); err != nil {
		return "", err
	}
	deleting, err := ld.phase(l, func(caller int) (bool, error) {
		err := writers[caller%len(writers)].remove(ctx, made[caller][0])
		made[caller] = made[caller][1:]
		return len(made[caller]) > 0, err
	})
	if err != nil {
		return "", err
	}
	return "create " + creating + "; delete " + deleting, checkCreated(ctx, s, nil)
}

// phase has each caller call step until it reports no more, and describes how fast that went.
func (ld load) phase(l *lab, step func(caller int) (more bool, err error)) (string, error) {
	times := make([][]time.Duration, ld.callers)
	var g errgroup.Group
	before, start := l.cost(), time.Now()
	for caller := range ld.callers {
		g.Go(func() (err error) {
			for more := true; more && err == nil; {
				began := time.Now()
				more, err = step(caller)
				times[caller] = append(times[caller], time.Since(began))
			}
			return err
		})
	}
	err := g.Wait()
	took, used, all := time.Since(start), l.cost().since(before), slices.Concat(times...)
	tasks := float64(len(all) * ld.size)
	return fmt.Sprintf("%.0f/s, %s, %.1f CPU µs", tasks/took.Seconds(), quantiles(all), used.total().Seconds()*1e6/tasks), err
}

// checkCreated makes sure that no identifier was given twice, and that the table has just that many tasks.
func checkCreated(ctx context.Context, s system, made []batch) error {
	slices.SortFunc(made, func(a, b batch) int { return cmp.Compare(a.first, b.first) })
	want := 0
	for i, b := range made {
		if i > 0 && uint64(b.first-made[i-1].first) < uint64(made[i-1].count) {
			return fmt.Errorf("identifier %d was given twice", uint64(b.first))
		}
		want += b.count
	}
	n, err := s.list(ctx, nil)
	if err == nil && n != want {
		err = fmt.Errorf("the table has %d tasks, not %d", n, want)
	}
	return err
}
