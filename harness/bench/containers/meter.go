package containers

import (
	"context"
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

// A link has the bytes that a machine has sent and received.
type link struct{ sent, received uint64 }

// links leaves out the machines that are off.
func (s *site) links() map[string]link {
	all := map[string]link{}
	if hub, err := procfs.NewProc(s.hub.Init); err == nil {
		devices, _ := hub.NetDev()
		for name, d := range devices {
			all[name] = link{sent: d.RxBytes, received: d.TxBytes}
		}
	}
	return all
}

// memory returns the anonymous and shared memory of a machine, or of a cgroup of its own, which may not exist.
func (m *machine) memory(name string) (total uint64) {
	i := slices.IndexFunc(m.Cgroups, func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, "memory") })
	keys := []string{"total_rss", "total_shmem"}
	if i < 0 {
		i, keys = len(m.Cgroups)-1, []string{"anon", "shmem"}
	}
	text, _ := os.ReadFile(filepath.Join(m.Cgroups[i].Dir(), name, "memory.stat"))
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

func (c *container) cgroup() string { return "default/" + c.Name }
func (c *container) size() uint64   { return c.memory + c.disk }

// weigh notes what one copy of the container is.
func (c *container) weigh(m *machine) error {
	c.memory = m.memory(c.cgroup())
	return filepath.Walk(m.Path(c.volumePath()), func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			c.disk += uint64(info.Size())
		}
		return err
	})
}

// A meter follows what a drain takes of the machines.
type meter struct {
	first, last map[string]link
	// overheads has samples of each host's memory beyond one copy of each container.
	overheads map[*machine][]uint64
	cpu       [2]procfs.CPUStat // before and after
	counters  map[*machine]*workCounter
}

func (m *meter) start(s *site, containers []*container) (stop func(), err error) {
	for _, c := range containers {
		if err := c.weigh(s.hosts[c.Host]); err != nil {
			return nil, err
		}
	}
	m.counters = map[*machine]*workCounter{}
	for _, host := range s.hosts {
		counter, err := host.countWork()
		if err != nil {
			m.closeCounters()
			return nil, err
		}
		m.counters[host] = counter
	}
	m.first, m.last, m.overheads, m.cpu[0] = s.links(), map[string]link{}, map[*machine][]uint64{}, processorTime()
	m.sample(s, containers)
	ctx, cancel := context.WithCancel(context.Background())
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for more := true; more; m.sample(s, containers) {
			more = wait.For(ctx, sampleGap)
		}
		m.cpu[1] = processorTime()
		m.closeCounters()
	})
	return func() { cancel(); sampling.Wait() }, nil
}

func (m *meter) closeCounters() {
	for _, counter := range m.counters {
		counter.close()
	}
}

func (m *meter) sample(s *site, containers []*container) {
	maps.Copy(m.last, s.links())
	for _, host := range s.hosts {
		m.counters[host].read()
		before, theirs := host.memory(""), uint64(0)
		for _, c := range containers {
			theirs += min(host.memory(c.cgroup()), c.memory)
		}
		if all := min(before, host.memory("")); !host.off.Load() { // containers grow and go meanwhile
			m.overheads[host] = append(m.overheads[host], all-min(all, theirs))
		}
	}
}

// extra returns the most memory that a host took beyond what it had at the drain's start or end.
func (m *meter) extra(host *machine) uint64 {
	samples := m.overheads[host]
	return slices.Max(samples) - max(samples[0], samples[len(samples)-1])
}

func processorTime() procfs.CPUStat {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	return stat.CPUTotal
}
