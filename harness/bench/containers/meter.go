package containers

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/cgroup"
)

const sampleGap = 100 * time.Millisecond

// memoryCgroup returns the directory of the machine's, and the keys of anonymous and shared memory in its statistics.
func (m *machine) memoryCgroup() (dir string, keys []string) {
	if i := slices.IndexFunc(m.Cgroups, func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, "memory") }); i >= 0 {
		return m.Cgroups[i].Dir(), []string{"total_rss", "total_shmem"}
	}
	return m.Cgroups[len(m.Cgroups)-1].Dir(), []string{"anon", "shmem"}
}

// memory returns the anonymous and shared memory of a machine, or of a cgroup of its own, which may not exist.
func (m *machine) memory(name string) (total uint64) {
	dir, keys := m.memoryCgroup()
	text, _ := os.ReadFile(filepath.Join(dir, name, "memory.stat"))
	for line := range strings.Lines(string(text)) {
		if key, number, _ := strings.Cut(strings.TrimSpace(line), " "); slices.Contains(keys, key) {
			n, _ := strconv.ParseUint(number, 10, 64)
			total += n
		}
	}
	return total
}

func (m *machine) populated(name string) bool {
	return slices.ContainsFunc(m.Cgroups, func(c cgroup.Cgroup) bool {
		processes, _ := os.ReadFile(filepath.Join(c.Dir(), name, "cgroup.procs"))
		return len(processes) > 0
	})
}

// A weight is the bytes of one copy of a container, before the drain.
type weight struct{ Memory, Disk uint64 }

func (w weight) size() uint64 { return w.Memory + w.Disk }

// weigh returns the weights of the containers that start on the site, by name.
func (s *site) weigh(context.Context, none) (map[string]weight, error) {
	weights := map[string]weight{}
	for _, c := range s.startingHere() {
		m := s.sourceOf(c)
		w := weight{Memory: m.memory(c.cgroup())}
		if err := filepath.Walk(m.Path(c.volumePath()), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				w.Disk += uint64(info.Size())
			}
			return err
		}); err != nil {
			return nil, err
		}
		weights[c.Name] = w
	}
	return weights, nil
}

// A meter follows what a drain takes of a site's machines.
type meter struct {
	// stop is nil until the meter starts.
	stop     context.CancelFunc
	sampling sync.WaitGroup

	weights     map[string]weight
	first, last map[string]link
	before      machineTime
	hosts       []*hostMeter
}

type hostMeter struct {
	*machine
	counter *workCounter
	// overheads has samples of the host's memory beyond one copy of each container.
	overheads []uint64
}

// A meterLog is what a drain took of a site.
type meterLog struct {
	// Links and Hosts are by the nodes' names.
	Links map[string]link
	Hosts map[string]hostCost
	// Time is the whole real machine's.
	Time machineTime
}

// A hostCost is what a drain took of one host.
type hostCost struct {
	// ExtraMemory is the most that it took beyond what it had at the drain's start or end.
	ExtraMemory uint64
	Work        Work
	WorkWasLost bool
}

// startMeter takes the weights of all the run's containers, since any may come to the site.
func (s *site) startMeter(_ context.Context, weights map[string]weight) error {
	m := &s.meter
	if m.stop != nil {
		return errors.New("the meter has started already")
	}
	for _, host := range s.own(hostRole) {
		if host.off.Load() {
			continue
		}
		counter, err := host.countWork()
		if err != nil {
			return err
		}
		m.hosts = append(m.hosts, &hostMeter{machine: host, counter: counter})
	}
	m.weights, m.last, m.before = weights, map[string]link{}, readMachineTime()
	s.sample()
	m.first = maps.Clone(m.last)
	var ctx context.Context
	ctx, m.stop = context.WithCancel(s.ctx)
	m.sampling.Go(func() {
		for more := true; more; s.sample() {
			more = wait.For(ctx, sampleGap)
		}
	})
	return nil
}

func (s *site) sample() {
	links, _ := s.readLinks(s.ctx, none{}) // The counts only grow, so the next sample makes up for a failure.
	maps.Copy(s.meter.last, links)
	for _, host := range s.meter.hosts {
		host.sample(s.meter.weights)
	}
}

// sample reads only the cgroups that the host has, so its cost does not grow with the fleet.
func (h *hostMeter) sample(weights map[string]weight) {
	h.counter.read()
	before, theirs := h.memory(""), uint64(0)
	dir, _ := h.memoryCgroup()
	entries, _ := os.ReadDir(filepath.Join(dir, cgroupParent)) // An empty host has none.
	for _, entry := range entries {
		if w, found := weights[entry.Name()]; found && entry.IsDir() {
			theirs += min(h.memory(filepath.Join(cgroupParent, entry.Name())), w.Memory)
		}
	}
	if all := min(before, h.memory("")); !h.off.Load() { // containers grow and go meanwhile
		h.overheads = append(h.overheads, all-min(all, theirs))
	}
}

func (s *site) stopMeter(context.Context, none) (meterLog, error) {
	m := &s.meter
	if m.stop == nil {
		return meterLog{}, errors.New("the meter has not started")
	}
	m.stop()
	m.abandon()
	log := meterLog{Links: map[string]link{}, Hosts: map[string]hostCost{}, Time: readMachineTime().since(m.before)}
	for name, last := range m.last {
		log.Links[name] = link{last.Sent - m.first[name].Sent, last.Received - m.first[name].Received}
	}
	for _, h := range m.hosts {
		cost := hostCost{Work: h.counter.work, WorkWasLost: h.counter.lost}
		if samples := h.overheads; len(samples) > 0 {
			cost.ExtraMemory = slices.Max(samples) - max(samples[0], samples[len(samples)-1])
		}
		log.Hosts[h.name] = cost
	}
	return log, nil
}

// abandon is for when the sampling's context has ended. It keeps the counts.
func (m *meter) abandon() {
	m.sampling.Wait()
	for _, h := range m.hosts {
		h.counter.close()
	}
}

// machineTime is the processor time of a whole real machine, in seconds.
type machineTime struct{ Busy, Stolen float64 }

func readMachineTime() machineTime {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	t := stat.CPUTotal
	return machineTime{Busy: t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, Stolen: t.Steal}
}

func (t machineTime) since(earlier machineTime) machineTime {
	return machineTime{t.Busy - earlier.Busy, t.Stolen - earlier.Stolen}
}
