package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
)

// spread times each change from when it was due, so a system that holds up its callers gains nothing.
func spread(ctx context.Context, o options, s system, l *lab) ([]string, error) {
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	setUp, cancel := context.WithTimeout(ctx, o.SetUp)
	defer cancel()
	if err := s.attach(setUp); errors.Is(err, context.DeadlineExceeded) {
		return []string{fmt.Sprintf("%d hosts: NOT READY after %v: %v; %s", o.Hosts, o.SetUp, err, l.serverMemory())}, nil
	} else if err != nil {
		return nil, err
	}
	lines := []string{fmt.Sprintf("%d hosts, %d tasks: ready in %.1f s", o.Hosts, o.tasks(), time.Since(began).Seconds())}
	settle(l)

	changes := o.changes()
	before, start := l.cost(), now()
	giveUp := start + changes[len(changes)-1].Due + o.Patience
	versions, err := request(ctx, s, changes, o.Burst, start, giveUp)
	if err != nil {
		lines = append(lines, fmt.Sprintf("FAILED to confirm every change: %v", err))
	}
	for ; now() < giveUp; time.Sleep(50 * time.Millisecond) {
		if missing, err := l.tell(ctx, "Missing", 0); err != nil {
			return lines, err
		} else if missing == 0 {
			break
		}
	}
	used := l.cost().since(before)
	lines[0] += "; " + l.serverMemory()
	sightings, err := ask[[]Sighting](ctx, l, "Sightings", func(int) any { return 0 })
	if err != nil {
		return lines, err
	}
	delays, heard, wanted, err := tally(changes, versions, sightings, start)
	if err != nil {
		return lines, err
	}
	if heard < wanted {
		abandoned, err := l.tell(ctx, "CountAbandonedGaps", 0)
		return append(lines, fmt.Sprintf("UNFINISHED: %d of %d heard, %v after the last request; %d gaps in bulletins abandoned; %v",
			heard, wanted, o.Patience, abandoned, used)), err
	}
	lines = append(lines, fmt.Sprintf("all %d heard: %s; %v", heard, quantiles(delays), used))
	if p, ok := s.(*perchSystem); ok {
		line, err := p.timeStatus(ctx)
		if err != nil {
			return lines, err
		}
		lines = append(lines, line)
	}
	return lines, checkTable(ctx, o, s, l, changes)
}

// settle lets the garbage of setting up be collected, so that it is not counted.
func settle(l *lab) {
	const interval = 250 * time.Millisecond
	for range 20 {
		before := cpu(l.processes...)
		time.Sleep(interval)
		if cpu(l.processes...)-before < 2*interval {
			return
		}
	}
}

// request sends each burst when it is due, whether or not earlier ones have been answered. A change
// that was not confirmed has version zero.
func request(ctx context.Context, s system, changes []change, burst int, start, giveUp time.Duration) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, giveUp-now())
	defer cancel()
	versions := make([]uint64, len(changes))
	var g errgroup.Group
	for first := 0; first < len(changes); first += burst {
		time.Sleep(start + changes[first].Due - now())
		g.Go(func() error {
			given, err := s.change(ctx, changes[first:min(first+burst, len(changes))])
			copy(versions[first:], given)
			return err
		})
	}
	return versions, g.Wait()
}

// tally returns how long each change took to reach the last interested host, if it had any.
func tally(changes []change, versions []uint64, workers [][]Sighting, start time.Duration) (delays []time.Duration, heard, wanted int, err error) {
	for i, c := range changes {
		var last time.Duration
		for _, sightings := range workers {
			s := sightings[i]
			if s.Heard > 0 && versions[i] != 0 && s.Version != versions[i] {
				return nil, 0, 0, fmt.Errorf("task %d moved at version %d, and a host heard %d", uint64(c.ID), versions[i], s.Version)
			}
			heard, wanted, last = heard+s.Heard, wanted+s.Wanted, max(last, s.Last)
		}
		if last > 0 {
			delays = append(delays, last-start-c.Due)
		}
	}
	return delays, heard, wanted, nil
}

// checkTable reads the whole table, which must have every task at home but for the changes.
func checkTable(ctx context.Context, o options, s system, l *lab, changes []change) error {
	moved := make(map[addr.ID]int)
	for _, c := range changes {
		moved[c.ID] = c.To
	}
	var next addr.ID
	var wrong error
	n, err := s.list(ctx, func(id addr.ID, at addr.Locator) {
		h, ok := moved[id]
		if !ok {
			h = o.home(id)
		}
		if next++; id != next || at != l.net.host(h) {
			wrong = fmt.Errorf("entry %d of the table has task %d at %v", uint64(next), uint64(id), at)
		}
	})
	if err == nil && n != o.tasks() {
		err = fmt.Errorf("the table has %d tasks, not %d", n, o.tasks())
	}
	return errors.Join(err, wrong)
}
