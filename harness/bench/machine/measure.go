package machine

import (
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

const (
	// samplePatience lets a sample give up on a process that was stopped after it was asked.
	samplePatience = 2 * time.Second
	// pageRecords is about how many records one call of Journals returns.
	pageRecords = 1 << 18
	// maxProfiled bounds the processes of a role that are profiled, since the profiler adds noise.
	maxProfiled = 64
)

// Begin sets the traffic's clock, as this machine reads it, and starts to measure.
func (m *Machine) Begin(clock history.Time, _ *None) error {
	return m.with(nil, func(r *run) error {
		var cached atomic.Int64
		err := inParallel(r.living(roles...), func(p *process) error {
			var before node.Sample
			err := r.call(p, "Begin", clock, &before)
			cached.Add(int64(before.CacheEntries))
			p.restartCPU()
			return err
		})
		r.mu.Lock()
		r.clock, r.usage.CacheEntries = clock, int(cached.Load())
		r.mu.Unlock()
		servers := slices.Concat(r.mine(scenario.Replica), r.mine(scenario.Router))
		for i, n := range servers {
			go r.follow(n, clock, Tick*time.Duration(i)/time.Duration(len(servers)))
		}
		return err
	})
}

// follow reads the counters of a replica or router, over all its lives, once in each Tick of the clock.
// Each is read at a phase of its own, so that they are not all woken together.
func (r *run) follow(n scenario.Node, clock history.Time, phase time.Duration) {
	var life *process
	var seen node.Counters
	for tick := 0; time.Duration(tick)*Tick < r.Scenario.Duration; tick++ {
		select {
		case <-r.ctx.Done():
			return
		case <-time.After(clock.Add(time.Duration(tick+1)*Tick - phase).Sub(history.Now())):
		}
		p, err := r.processOf(n)
		if err != nil {
			continue // killed
		}
		if p != life {
			life, seen = p, node.Counters{}
		}
		now := p.sample(Tick).Counters
		r.mu.Lock()
		if n.Role == scenario.Replica {
			r.usage.StoreRequests = addAt(r.usage.StoreRequests, tick, now.Requests-seen.Requests)
		} else {
			r.usage.RouterPackets[n.Index] = addAt(r.usage.RouterPackets[n.Index], tick, now.Packets-seen.Packets)
		}
		r.mu.Unlock()
		seen = now
	}
}

func addAt(series []uint64, i int, n uint64) []uint64 {
	series = append(series, make([]uint64, max(i+1-len(series), 0))...)
	series[i] += n
	return series
}

// survey samples processes one after another, so that it never wakes many at once.
func survey(processes []*process, over time.Duration, f func(*process, node.Sample)) {
	start := time.Now()
	for i, p := range processes {
		time.Sleep(time.Until(start.Add(over * time.Duration(i) / time.Duration(len(processes)))))
		f(p, p.sample(samplePatience))
	}
}

// sampleAll adds up the processes' counts of streams that wait, and leaves each with its newest sample. It asks them
// together, since on a busy machine each of hundreds may take all of samplePatience.
func sampleAll(processes []*process) (pending int) {
	var total atomic.Int64
	_ = inParallel(processes, func(p *process) error { // which never fails
		total.Add(int64(p.sample(samplePatience).Pending))
		return nil
	})
	return int(total.Load())
}

// Pending returns how many streams still wait to send or for an echo.
func (m *Machine) Pending(_ None, n *int) error {
	return m.with(nil, func(r *run) error {
		*n = sampleAll(r.living(scenario.Host, scenario.Tasks))
		return nil
	})
}

// Unsubscribed returns how many hosts have yet to tell a router all that they have cached.
func (m *Machine) Unsubscribed(_ None, n *int) error {
	return m.with(nil, func(r *run) error {
		var total atomic.Int64
		err := inParallel(r.living(scenario.Host), func(p *process) error {
			var s node.Sample
			err := r.call(p, "Sample", None{}, &s)
			total.Add(int64(s.Unsubscribed))
			return err
		})
		*n = int(total.Load())
		return err
	})
}

// Footprints returns what each role holds, and spreads its questions over the given time.
func (m *Machine) Footprints(over time.Duration, reply *map[scenario.Role]Footprint) error {
	return m.with(nil, func(r *run) error {
		all := map[scenario.Role]Footprint{}
		survey(r.living(roles...), over, func(p *process, s node.Sample) {
			f := all[p.name.Role]
			f.Processes++
			f.Memory += p.memory("RssAnon")
			f.Goroutines += s.Goroutines
			f.Disk += diskUsed(r.dirs.Data(p.name))
			all[p.name.Role] = f
		})
		*reply = all
		return nil
	})
}

// Measure returns the usage since Begin.
func (m *Machine) Measure(_ None, u *Usage) error {
	return m.with(nil, func(r *run) error {
		living := r.living(roles...)
		sampleAll(living)
		for _, p := range living {
			p.measure()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		*u = Usage{
			Roles: map[scenario.Role]RoleUsage{}, CacheEntries: r.usage.CacheEntries, Nice: r.usage.Nice,
			StoreRequests: slices.Clone(r.usage.StoreRequests), RouterPackets: map[int][]uint64{},
		}
		for router, series := range r.usage.RouterPackets {
			u.RouterPackets[router] = slices.Clone(series)
		}
		for _, p := range slices.Concat(living, r.ended) {
			p.mu.Lock()
			u.Roles[p.name.Role] = u.Roles[p.name.Role].Plus(p.usage)
			p.mu.Unlock()
		}
		return nil
	})
}

// Plus returns the usage of two sets of processes together.
func (u RoleUsage) Plus(v RoleUsage) RoleUsage {
	return RoleUsage{u.Counters.Plus(v.Counters), u.Depths.Max(v.Depths), u.Drops.Plus(v.Drops), u.CPU + v.CPU, max(u.PeakRSS, v.PeakRSS)}
}

func (r *run) startProfiles() error {
	if err := os.MkdirAll(r.dirs.Profiles(), 0o700); err != nil {
		return err
	}
	var chosen []*process
	for _, role := range roles {
		all := r.living(role) // in the map's random order
		chosen = append(chosen, all[:min(len(all), maxProfiled)]...)
	}
	return inParallel(chosen, func(p *process) error { return r.call(p, "StartProfile", p.name, nil) })
}

// Profiles ends the CPU profiles and returns them. A process that was killed has none.
func (m *Machine) Profiles(_ None, profiles *[]Profile) error {
	if err := m.callAll("StopProfile", None{}, roles...); err != nil {
		return err
	}
	return m.with(nil, func(r *run) error {
		for _, p := range r.living(roles...) {
			if data, _ := os.ReadFile(filepath.Join(r.dirs.Profiles(), layout.Name(p.name)+".pprof")); len(data) > 0 {
				*profiles = append(*profiles, Profile{p.name, data})
			}
		}
		return os.RemoveAll(r.dirs.Profiles())
	})
}

// Finish ends every process and reads the journals. offset is how far this machine's clock is ahead.
func (m *Machine) Finish(offset history.Time, _ *None) error {
	return m.with(nil, func(r *run) error {
		r.killAll()
		journals, err := history.ReadDir(r.dirs.Journals(), offset)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.journals = journals
		return err
	})
}

// Journals returns the next of the journals that Finish read, and none at the end.
func (m *Machine) Journals(_ None, page *[]history.Journal) error {
	return m.with(nil, func(r *run) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		for records := 0; records < pageRecords && len(r.journals) > 0; r.journals = r.journals[1:] {
			*page = append(*page, r.journals[0])
			records += len(r.journals[0].Records)
			r.journals[0] = history.Journal{}
		}
		return nil
	})
}
