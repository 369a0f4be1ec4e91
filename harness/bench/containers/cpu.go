package containers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"perch.example/perch/harness/sandbox"
	"perch.example/perch/internal/base/wait"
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

// A reading is the processor time that something had used by some time.
type reading struct {
	at   time.Time
	used time.Duration
	err  error
}

// coresSince returns the mean rate since an earlier reading.
func (r reading) coresSince(earlier reading) float64 {
	return (r.used - earlier.used).Seconds() / r.at.Sub(earlier.at).Seconds()
}

// A cpuClock reads a machine's processor time without its hogs', and keeps the last reading once it is off.
type cpuClock struct {
	mu   sync.Mutex
	hogs []string
	last *reading
}

func (c *cpuClock) leaveOut(cgroup string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hogs = append(c.hogs, cgroup)
}

func (c *cpuClock) read(m *sandbox.Machine) reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last != nil {
		return *c.last
	}
	r := readCgroup(m, "")
	for _, cgroup := range c.hogs {
		if used, err := m.CPU(cgroup); !errors.Is(err, fs.ErrNotExist) { // it may not have started yet
			r.used -= used
			r.err = errors.Join(r.err, err)
		}
	}
	return r
}

func (c *cpuClock) stop(m *sandbox.Machine) {
	last := c.read(m)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = &last
}

func readCgroup(m *sandbox.Machine, cgroup string) reading {
	used, err := m.CPU(cgroup)
	return reading{time.Now(), used, err}
}

// cpuReadings are taken in the calm before the drain, when that is asked for, and at its end.
type cpuReadings struct {
	calm, asked, ended    []reading // by host
	tasksCalm, tasksAsked []reading // by container
}

func (r *run) readHosts() (all []reading) {
	for _, m := range r.hosts {
		all = append(all, m.cpu.read(m.Machine))
	}
	return all
}

func (r *run) readTasks() (all []reading) {
	for _, c := range r.containers {
		all = append(all, readCgroup(r.hosts[c.Host].Machine, c.cgroup()))
	}
	return all
}

// readBaseline waits until the drain is due. It leaves out the first half of that time, in which compilers warm up.
func (r *run) readBaseline(ctx context.Context, due time.Duration) {
	wait.For(ctx, due/2)
	r.cpu.calm, r.cpu.tasksCalm = r.readHosts(), r.readTasks()
	wait.For(ctx, due-due/2)
	r.cpu.asked, r.cpu.tasksAsked = r.readHosts(), r.readTasks()
}

// moveCPU returns nil if nothing moved, or if the drain came too early to learn the rates before it.
func (r *run) moveCPU() (*MoveCPU, error) {
	moves := float64(r.report.Moves.Committed)
	if moves == 0 || r.drainEvent().At < time.Second {
		return nil, nil
	}
	cpu := &r.cpu
	for _, one := range slices.Concat(cpu.calm, cpu.asked, cpu.ended, cpu.tasksCalm, cpu.tasksAsked) {
		if one.err != nil {
			return nil, fmt.Errorf("read processor time: %w", one.err)
		}
	}
	first, end := r.plan.Fleet.RackHosts(r.plan.Containers.Rack)
	isSource := func(host int) bool { return first <= host && host < end }
	cost := &MoveCPU{}
	for host := range r.hosts {
		if !isSource(host) {
			cost.IdleCores += cpu.asked[host].coresSince(cpu.calm[host]) / float64(len(r.hosts)-(end-first))
		}
	}
	// beyond has each host's seconds in the drain, less the idle rate and then less its containers' rates.
	beyond, numbers := make([]float64, len(r.hosts)), map[string]int{}
	for host, m := range r.hosts {
		asked, ended := cpu.asked[host], cpu.ended[host]
		beyond[host] = (ended.used - asked.used).Seconds() - cost.IdleCores*ended.at.Sub(asked.at).Seconds()
		numbers[m.name] = host
	}
	for i, rate := range r.taskRates(cost.IdleCores) {
		c := r.containers[i]
		cost.TasksCores += rate
		host, since := c.Host, cpu.asked[c.Host].at
		for _, m := range c.moves {
			if m.committed() {
				left := r.began.Add(m.ended)
				beyond[host] -= rate * left.Sub(since).Seconds()
				host, since = numbers[m.To], left
			}
		}
		beyond[host] -= rate * max(0, cpu.ended[host].at.Sub(since).Seconds())
	}
	for host, seconds := range beyond {
		if isSource(host) {
			cost.SourceS += seconds / moves
		} else {
			cost.TargetS += seconds / moves
		}
	}
	return cost, nil
}

// taskRates returns the cores that each container took before the drain. The agent's work on the traffic follows the
// containers, so they share by their writes all else that their host took beyond the idle rate.
func (r *run) taskRates(idle float64) []float64 {
	rest, writes := make([]float64, len(r.hosts)), make([]float64, len(r.hosts))
	for host := range r.hosts {
		rest[host] = r.cpu.asked[host].coresSince(r.cpu.calm[host]) - idle
	}
	rates := make([]float64, len(r.containers))
	for i, c := range r.containers {
		rates[i] = r.cpu.tasksAsked[i].coresSince(r.cpu.tasksCalm[i])
		rest[c.Host] -= rates[i]
		writes[c.Host] += c.Rate
	}
	for i, c := range r.containers {
		rates[i] += rest[c.Host] * c.Rate / writes[c.Host]
	}
	return rates
}
