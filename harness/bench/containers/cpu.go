package containers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"perch.example/perch/harness/sandbox"
)

// MoveCPU is the processor time of the drain for each move that committed, beyond what the hosts would have used with
// their containers standing still. It is an estimate, so a cheap move among busy containers can come out below zero.
type MoveCPU struct {
	SourceS float64 `json:"source_s"`
	TargetS float64 `json:"target_s"`
	// These are the rates that were taken off: an empty host's, and that of all the containers with their traffic.
	IdleCores  float64 `json:"idle_cores"`
	TasksCores float64 `json:"tasks_cores"`
}

// WriteSummary writes the costs for a person.
func (c *MoveCPU) WriteSummary(w io.Writer) {
	fmt.Fprintf(w, "a move    %.2f CPU-seconds at the source, and %.2f at the target\n", c.SourceS, c.TargetS)
}

// A reading is the processor time that something had used by some time on the traffic's clock.
type reading struct{ At, Used time.Duration }

// coresSince returns the mean rate since an earlier reading. A machine that was off all along has none.
func (r reading) coresSince(earlier reading) float64 {
	if r.At <= earlier.At {
		return 0
	}
	return (r.Used - earlier.Used).Seconds() / (r.At - earlier.At).Seconds()
}

// A cpuClock reads a machine's processor time without its hogs', and keeps the last reading once it is off.
type cpuClock struct {
	mu   sync.Mutex
	hogs []string
	// stopped is when it was switched off, and final and failure are what was read then.
	stopped time.Time
	final   time.Duration
	failure error
}

func (c *cpuClock) leaveOut(cgroup string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hogs = append(c.hogs, cgroup)
}

func (c *cpuClock) read(m *sandbox.Machine) (at time.Time, used time.Duration, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.stopped.IsZero() {
		return c.stopped, c.final, c.failure
	}
	used, err = m.CPU("")
	for _, cgroup := range c.hogs {
		if spun, failure := m.CPU(cgroup); !errors.Is(failure, fs.ErrNotExist) { // it may not have started yet
			used -= spun
			err = errors.Join(err, failure)
		}
	}
	return time.Now(), used, err
}

func (c *cpuClock) stop(m *sandbox.Machine) {
	at, used, err := c.read(m)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stopped, c.final, c.failure = at, used, err
}

// readHostsCPU returns a reading of each of the site's hosts, by number.
func (s *site) readHostsCPU(context.Context, none) (map[int]reading, error) {
	all := map[int]reading{}
	for _, m := range s.own(hostRole) {
		at, used, err := m.cpu.read(m.Machine)
		if err != nil {
			return nil, fmt.Errorf("read the processor time of %s: %w", m.name, err)
		}
		all[m.index] = reading{at.Sub(s.traffic.began), used}
	}
	return all, nil
}

// readTasksCPU returns a reading of each container that starts on the site, by number. None may have moved yet.
func (s *site) readTasksCPU(context.Context, none) (map[int]reading, error) {
	all := map[int]reading{}
	for _, c := range s.startingHere() {
		used, err := s.sourceOf(c).CPU(c.cgroup())
		if err != nil {
			return nil, fmt.Errorf("read the processor time of %s: %w", c.Name, err)
		}
		all[c.Index] = reading{s.traffic.now(), used}
	}
	return all, nil
}

// cpuReadings are taken in the calm before the drain, when that is asked for, and at its end.
type cpuReadings struct {
	calm, asked, ended    map[int]reading // by host
	tasksCalm, tasksAsked map[int]reading // by container
}

// readBaseline waits until the drain is due. It leaves out the first half of that time, in which compilers warm up.
func (r *run) readBaseline(ctx context.Context, due time.Duration) (err error) {
	if r.cpu.calm, r.cpu.tasksCalm, err = r.readCPUAt(ctx, due/2); err != nil {
		return err
	}
	r.cpu.asked, r.cpu.tasksAsked, err = r.readCPUAt(ctx, due)
	return err
}

func (r *run) readCPUAt(ctx context.Context, at time.Duration) (hosts, tasks map[int]reading, err error) {
	if !r.until(ctx, at) {
		return nil, nil, ctx.Err()
	}
	if hosts, err = collect(ctx, opReadHostsCPU, r.parts, none{}); err != nil {
		return nil, nil, err
	}
	tasks, err = collect(ctx, opReadTasksCPU, r.parts, none{})
	return hosts, tasks, err
}

// moveCPU returns nil if nothing moved, or if the drain came too early to learn the rates before it.
func (r *run) moveCPU() *MoveCPU {
	moves := float64(r.report.Moves.Committed)
	if moves == 0 || r.drainEvent().At < time.Second {
		return nil
	}
	cpu, cost := &r.cpu, &MoveCPU{}
	for _, n := range r.layout.targets {
		cost.IdleCores += cpu.asked[n.index].coresSince(cpu.calm[n.index]) / float64(len(r.layout.targets))
	}
	// beyond has each host's seconds in the drain, less the idle rate and then less its containers' rates.
	beyond := make([]float64, len(r.layout.hosts))
	for host := range beyond {
		asked, ended := cpu.asked[host], cpu.ended[host]
		beyond[host] = (ended.Used - asked.Used).Seconds() - cost.IdleCores*(ended.At-asked.At).Seconds()
	}
	for i, rate := range r.taskRates(cost.IdleCores) {
		t := r.tasks[i]
		cost.TasksCores += rate
		host, since := t.Host, cpu.asked[t.Host].At
		for _, m := range t.moves {
			if m.committed() {
				beyond[host] -= rate * (m.ended - since).Seconds()
				host, since = r.layout.named[m.To].index, m.ended
			}
		}
		beyond[host] -= rate * max(0, cpu.ended[host].At-since).Seconds()
	}
	for _, n := range r.layout.sources {
		cost.SourceS += beyond[n.index] / moves
	}
	for _, n := range r.layout.targets {
		cost.TargetS += beyond[n.index] / moves
	}
	return cost
}

// taskRates returns the cores that each container took before the drain. The agent's work on the traffic follows the
// containers, so they share by their writes all else that their host took beyond the idle rate.
func (r *run) taskRates(idle float64) []float64 {
	rest, writes := make([]float64, len(r.layout.hosts)), make([]float64, len(r.layout.hosts))
	for host := range r.layout.hosts {
		rest[host] = r.cpu.asked[host].coresSince(r.cpu.calm[host]) - idle
	}
	rates := make([]float64, len(r.tasks))
	for i, c := range r.tasks {
		rates[i] = r.cpu.tasksAsked[i].coresSince(r.cpu.tasksCalm[i])
		rest[c.Host] -= rates[i]
		writes[c.Host] += c.Rate
	}
	for i, c := range r.tasks {
		rates[i] += rest[c.Host] * c.Rate / writes[c.Host]
	}
	return rates
}
