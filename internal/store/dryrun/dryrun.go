// Package dryrun works out what a drain would do with each task, by asking sources and targets. It changes nothing, and
// runs off the log's thread.
package dryrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/store/driver"
	"perch.example/perch/internal/store/state"
	"perch.example/perch/internal/wire"
)

// askedAtOnce is how many sources are.
const askedAtOnce = 64

// Ask puts a check to a host, as driver.Driver.Check does.
type Ask func(ctx context.Context, host state.HostID, question wire.Check) (wire.CheckReply, error)

// Method is how a task would go.
type Method uint8

// The methods.
const (
	Blocked Method = iota
	Live
	Cold
)

// A Forecast is what would become of one task.
type Forecast struct {
	state.PreviewTask
	Method Method
	Target string // empty if it is blocked
	Size   wire.Resources
	// Obstacle is why it is blocked, or goes cold.
	Obstacle, Remedy string
	// Engine would carry a live move, as far as the source can tell.
	Engine wire.Engine
	// Stall is that of a live move, even if the task would not get one.
	Stall wire.StallForecast

	assessment wire.Assessment
	outOfTime  bool
}

func (f *Forecast) block(obstacle, remedy string) {
	f.Method, f.Obstacle, f.Remedy = Blocked, obstacle, remedy
}

type run struct {
	ask       Ask
	allowCold bool
	placer    *state.Placer
	targets   map[string]*target
}

type target struct {
	state.PreviewHost
	taken   wire.Resources
	filled  map[uint64]uint64          // what its new tasks take, by file system
	paths   []string                   // that its new tasks need to themselves
	replies map[string]wire.CheckReply // by the needs that were asked about
	silent  bool
}

// Run returns a forecast for each of the preview's tasks.
func Run(ctx context.Context, p *state.Preview, ask Ask) ([]Forecast, error) {
	r, all := &run{ask: ask, allowCold: p.AllowCold, placer: p.Placer(), targets: make(map[string]*target)}, make([]Forecast, len(p.Tasks))
	for _, h := range p.Targets {
		r.targets[h.Name] = &target{PreviewHost: h, filled: make(map[uint64]uint64)}
	}
	bySource := make(map[state.HostID][]*Forecast)
	for i, t := range p.Tasks {
		if all[i] = (Forecast{PreviewTask: t, Obstacle: t.Held, Remedy: t.Remedy}); t.Held == "" {
			bySource[t.From.ID] = append(bySource[t.From.ID], &all[i])
		}
	}
	sources, asking := errgroup.WithContext(ctx)
	sources.SetLimit(askedAtOnce)
	for _, tasks := range bySource {
		sources.Go(func() error { return r.askSource(asking, tasks) })
	}
	if err := sources.Wait(); err != nil {
		return nil, err
	}
	if p.Deadline > 0 {
		for _, tasks := range bySource {
			applyDeadline(tasks, p.Deadline, p.Bandwidth/8/uint64(len(bySource)))
		}
	}
	for i := range all {
		if f := &all[i]; f.Method == Live {
			if err := r.place(ctx, f); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// askSource assesses one host's tasks, and leaves Live those that have yet to be placed.
func (r *run) askSource(ctx context.Context, tasks []*Forecast) error {
	var free wire.Resources
	for i, f := range tasks {
		reply, err := r.ask(ctx, f.From.ID, wire.Check{Task: f.Task})
		if errors.Is(err, driver.ErrNoAnswer) {
			for _, f := range tasks[i:] {
				f.block(fmt.Sprintf("host %q does not answer", f.From.Name), "bring it back, or state that it is off")
			}
			break
		} else if err != nil {
			return err
		}
		reply.Assessment.LimitStall(f.MaxStall)
		f.Method, f.Size, f.assessment, free = Live, reply.Assessment.Size, reply.Assessment, reply.Free
	}
	// Each task that leaves makes room for the checkpoint of a larger one.
	slices.SortStableFunc(tasks, func(a, b *Forecast) int {
		return cmp.Compare(a.assessment.SourceExtra.Memory, b.assessment.SourceExtra.Memory)
	})
	for _, f := range tasks {
		switch a := &f.assessment; {
		case a.Failed:
			f.block(a.Obstacle, "")
		case a.Pinned():
		case free.Holds(a.SourceExtra):
			free = free.Plus(a.Size)
		default:
			a.Obstacle = fmt.Sprintf("host %q has no room for the checkpoint: %s", f.From.Name, free.Lack(a.SourceExtra))
			a.Remedy = "make room there"
		}
	}
	return nil
}

// applyDeadline marks those of one host's tasks that the drain would move cold at once, or before their copies could end.
// share is the host's part of the drain's bandwidth in bytes a second, or zero.
func applyDeadline(tasks []*Forecast, deadline time.Duration, share uint64) {
	var files, all float64
	for _, f := range tasks {
		files, all = files+float64(f.Size.Disk), all+float64(f.Size.Bytes())
	}
	left := deadline
	if share > 0 { // Without a cap, nothing tells how fast a live copy would be.
		left -= driver.CopyTime(all-files, float64(share))
	}
	copyTime := driver.CopyTime(files, driver.CopyRate(share))
	for _, f := range tasks {
		f.outOfTime = driver.MustGoCold(&f.assessment, copyTime, left)
	}
}

// place finds a task its target and its method.
func (r *run) place(ctx context.Context, f *Forecast) error {
	to, err := r.choose(ctx, f, false)
	if err == nil && to != nil && f.assessment.Pinned() {
		err = r.askAbout(ctx, f, to)
	}
	if err != nil {
		return err
	}
	a := &f.assessment
	f.Stall = a.Stall
	if a.Pinned() {
		f.block(a.Obstacle, a.Remedy)
	} else if f.outOfTime {
		f.block("the deadline leaves time only for a cold move", "put the deadline off, or shorten the task's stop timeout")
	}
	if f.Method == Blocked && a.Cold.Allowed(r.allowCold) {
		f.Method = Cold
		if to, err = r.choose(ctx, f, true); err != nil {
			return err
		}
	} else if a.Pinned() && a.Cold.Possible() {
		f.Remedy = cmp.Or(f.Remedy, "remove that") + ", or allow a cold move"
	}
	if f.Method == Live {
		f.Engine = a.Engine
	}
	if f.Method != Blocked {
		f.Target = to.Name
		r.take(to, f)
	}
	return nil
}

// askAbout asks a task's source again, now that it has a target: a move within one machine meets no obstacle.
func (r *run) askAbout(ctx context.Context, f *Forecast, to *target) error {
	reply, err := r.ask(ctx, f.From.ID, wire.Check{Task: f.Task, Peer: to.Locator})
	reply.Assessment.LimitStall(f.MaxStall)
	if a := reply.Assessment; err == nil && !a.Pinned() && reply.Free.Holds(a.SourceExtra) {
		f.assessment = a
	}
	if errors.Is(err, driver.ErrNoAnswer) {
		return nil
	}
	return err
}

// choose returns the best target that would take a task. If none would, it blocks the task, with the best one's reason.
func (r *run) choose(ctx context.Context, f *Forecast, cold bool) (*target, error) {
	var obstacle, remedy string
	var failed error
	chosen := r.placer.Choose(f.PreviewTask, func(name string) bool {
		if failed != nil {
			return true // which ends the search
		}
		why, cure, err := r.refusal(ctx, r.targets[name], f, cold)
		if failed = err; obstacle == "" {
			obstacle, remedy = why, cure
		}
		return why == ""
	})
	if failed != nil || chosen != "" {
		return r.targets[chosen], failed
	}
	if obstacle == "" {
		obstacle, remedy = fmt.Sprintf("no host that qualifies is active and runs tasks of kind %q", f.Kind), "add or uncordon a host"
	}
	f.block(obstacle, remedy)
	return nil, nil
}

// refusal returns why a target would not take a task, or "".
func (r *run) refusal(ctx context.Context, t *target, f *Forecast, cold bool) (obstacle, remedy string, err error) {
	needs := f.assessment.Needs
	reply, known := t.replies[string(needs)]
	if !known && !t.silent {
		reply, err = r.ask(ctx, t.ID, wire.Check{Task: f.Task, AsTarget: true, Needs: needs, Peer: f.From.Locator})
		if t.silent = errors.Is(err, driver.ErrNoAnswer); err != nil && !t.silent {
			return "", "", err
		}
		if t.replies == nil {
			t.replies = make(map[string]wire.CheckReply)
		}
		t.replies[string(needs)] = reply
	}
	free, need := reply.Free.Minus(t.taken), f.assessment.AtTarget(cold)
	need.Disk = max(need.Disk, held(&f.assessment, reply.Assessment.Demands).Disk) // its agent reserves the first in any case
	switch {
	case t.silent:
		return fmt.Sprintf("host %q does not answer", t.Name), "bring it back, or add a host", nil
	case f.Kind != wire.NamespaceKind: // a check names no kind, so the target has answered for its mover
	case reply.Assessment.Pinned() && (!cold || !reply.Assessment.Cold.Possible()):
		return fmt.Sprintf("on host %q, %s", t.Name, reply.Assessment.Obstacle), reply.Assessment.Remedy, nil
	case !free.Holds(need):
		return t.noRoom(free, need)
	}
	for _, d := range reply.Assessment.Demands {
		free, need := wire.Resources{Disk: d.Free}.Minus(wire.Resources{Disk: t.filled[d.Device]}), wire.Resources{Disk: d.Need}
		if !free.Holds(need) {
			return t.noRoom(free, need)
		}
	}
	for _, path := range f.assessment.Paths {
		if slices.ContainsFunc(t.paths, func(taken string) bool { return within(path, taken) || within(taken, path) }) {
			return fmt.Sprintf("on host %q, another task of this drain would have %s", t.Name, state.Printable(path)), "add a host", nil
		}
	}
	return "", "", nil
}

func (t *target) noRoom(free, need wire.Resources) (obstacle, remedy string, err error) {
	return fmt.Sprintf("host %q has no room: %s", t.Name, free.Lack(need)), "make room, or add a host", nil
}

func within(path, dir string) bool { return strings.HasPrefix(path+"/", dir+"/") }

// held returns what a task will hold of a target's room. Its source divides its files by its own disks, and the target's
// demands tell where they go there.
func held(a *wire.Assessment, demands []wire.Demand) wire.Resources {
	size := a.Held()
	if !slices.ContainsFunc(demands, func(d wire.Demand) bool { return d.Device == wire.RoomDevice }) {
		return size
	}
	rest := a.Size
	for _, d := range demands {
		if d.Device == wire.RoomDevice {
			size.Disk += d.Need
		} else {
			rest = rest.Minus(wire.Resources{Disk: d.Need})
		}
	}
	// The first counts twice what is on that disk at both ends. The second counts files that the target shares.
	size.Disk = min(size.Disk, rest.Disk)
	return size
}

// take counts a task on its target.
func (r *run) take(t *target, f *Forecast) {
	r.placer.Place(f.PreviewTask, t.Name)
	demands := t.replies[string(f.assessment.Needs)].Assessment.Demands
	t.taken, t.paths = t.taken.Plus(held(&f.assessment, demands)), append(t.paths, f.assessment.Paths...)
	for _, d := range demands {
		t.filled[d.Device] += d.Need
	}
}
