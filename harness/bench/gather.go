package bench

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/machine"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
)

// gather completes run with the ledger, the store's last word, and all that the machines recorded.
func (c *coordinator) gather(ctx context.Context, run *history.Run) error {
	l := c.ledger
	run.Moves, run.Drains, run.Faults, run.Created, run.Deleted = l.moves, l.drains, l.faults, l.created, l.deleted
	run.Unconfirmed = int(l.unconfirmed.Load())
	slices.SortStableFunc(run.Drains, func(a, b history.Drain) int { return int(a.Asked - b.Asked) })
	run.Tasks = make([]addr.ID, c.plan.Fleet.Tasks)
	for task := range run.Tasks {
		run.Tasks[task] = layout.ID(task)
	}
	for _, host := range c.layout.All(scenario.Host) {
		run.Hosts = append(run.Hosts, c.fleet.addresses.Locator(c.layout.Number(host)))
	}
	c.say("read the nodes' counters")
	usages, err := ask[machine.Usage](ctx, c.fleet, "Measure", machine.None{})
	if err != nil {
		return err
	}
	run.Usage = c.usage(usages)
	if c.options.Profiles != "" {
		if err := c.saveProfiles(ctx); err != nil {
			return err
		}
	}
	c.say("read the store's table")
	if run.Table, err = c.readTable(ctx); err != nil {
		c.say("the store cannot be read at the end: %v", err)
	}
	if c.report.Machines, run.ClockError, err = c.fleet.clocks.Check(ctx); err != nil {
		return err
	}
	c.store.Close()
	c.say("stop the nodes, and read their journals")
	var mu sync.Mutex
	return c.fleet.each(ctx, func(ctx context.Context, i int, m *machine.Client) error {
		if err := m.Call(ctx, "Finish", c.fleet.clocks.Offsets[i], nil); err != nil {
			return err
		}
		for {
			var page []history.Journal
			if err := m.Call(ctx, "Journals", machine.None{}, &page); err != nil || len(page) == 0 {
				return err
			}
			mu.Lock()
			run.Journals = append(run.Journals, page...)
			mu.Unlock()
		}
	})
}

// readTable returns the store's mapping of every task.
func (c *coordinator) readTable(ctx context.Context) ([]addr.Mapping, error) {
	table := make([]addr.Mapping, 0, c.plan.Fleet.Tasks)
	for m, err := range c.store.ListMappings(ctx, client.TaskFilter{}) {
		if err != nil {
			return nil, err
		}
		table = append(table, m)
	}
	return table, nil
}

// usage adds up the machines' figures. The counters run on until the last echo, and rates are taken over
// the scenario's duration alone, so both err on the high side.
func (c *coordinator) usage(machines []machine.Usage) history.Usage {
	roles, cached := map[scenario.Role]machine.RoleUsage{}, 0
	var requests []uint64
	var busiest float64
	c.report.Nice = node.Nice
	for _, m := range machines {
		c.report.Nice = max(c.report.Nice, m.Nice)
		for role, u := range m.Roles {
			roles[role] = roles[role].Plus(u)
		}
		cached += m.CacheEntries
		requests = append(requests, make([]uint64, max(len(m.StoreRequests)-len(requests), 0))...)
		for i, n := range m.StoreRequests {
			requests[i] += n
		}
		for _, packets := range m.RouterPackets {
			busiest = max(busiest, peakPerSecond(packets))
		}
	}
	store, routers, hosts, tasks := roles[scenario.Replica], roles[scenario.Router], roles[scenario.Host], roles[scenario.Tasks]
	c.report.HostDrops = hosts.Drops
	c.report.Queues = queuesOf(store, routers, hosts)
	c.report.SlowestHostRestart = hosts.Depths.Restart.Round(time.Millisecond).Seconds()
	fleet := c.plan.Fleet
	return history.Usage{
		Processes:           c.layout.HostProcesses(),
		CacheEntriesPerHost: (cached + fleet.Hosts/2) / fleet.Hosts,
		Retransmitted:       hosts.Counters.Retransmitted + tasks.Counters.Retransmitted,
		Load: history.Load{
			StoreRequestsPerSecondPeak:        peakPerSecond(requests),
			StoreBytesOut:                     store.Counters.BytesOut,
			RouterBytesOut:                    routers.Counters.BytesOut,
			BusiestRouterPacketsPerSecondPeak: busiest,
			ControlBytesPerHostPerSecond:      round(float64(hosts.Counters.ControlBytes) / float64(fleet.Hosts) / c.plan.Duration.Seconds()),
			DataPackets:                       hosts.Counters.DataPackets,
			Echoes:                            hosts.Counters.Echoes,
			Retries:                           hosts.Counters.Retries,
			// A killed router takes its last counts with it, and hosts count only their own tasks' packets.
			ViaRouter: max(routers.Counters.ViaRouter, hosts.Counters.ViaRouter),
		},
		CPU: history.CPU{
			Store: round(store.CPU.Seconds()), Routers: round(routers.CPU.Seconds()), Hosts: round(hosts.CPU.Seconds()),
			Tasks: round(tasks.CPU.Seconds()),
		},
		RSS: history.RSS{Store: mebibytes(store.PeakRSS), Router: mebibytes(routers.PeakRSS), HostProcess: mebibytes(hosts.PeakRSS)},
	}
}

// peakPerSecond returns the most in any one second of a series of ticks.
func peakPerSecond(ticks []uint64) float64 {
	const window = int(time.Second / machine.Tick)
	var sum, peak uint64
	for i, n := range ticks {
		if sum += n; i >= window {
			sum -= ticks[i-window]
		}
		peak = max(peak, sum)
	}
	return float64(peak)
}

func round(x float64) float64       { return math.Round(x*100) / 100 }
func mebibytes(size uint64) float64 { return round(float64(size) / (1 << 20)) }

func (c *coordinator) saveProfiles(ctx context.Context) error {
	machines, err := ask[[]machine.Profile](ctx, c.fleet, "Profiles", machine.None{})
	if err != nil {
		return err
	}
	for _, p := range slices.Concat(machines...) {
		if !c.layout.Has(p.Node) {
			return fmt.Errorf("a profile names %q, which is not a node of this run", p.Node)
		}
		if err := os.WriteFile(filepath.Join(c.options.Profiles, layout.Name(p.Node)+".pprof"), p.Data, 0o666); err != nil {
			return err
		}
	}
	return nil
}

// A kept history is historyVersion, the scenario and the run, each a gob.
const (
	historyFile    = "history.gob"
	historyVersion = 2
)

func saveHistory(dir string, s *scenario.Scenario, run *history.Run) error {
	f, err := os.Create(filepath.Join(dir, historyFile))
	if err != nil {
		return err
	}
	out := gob.NewEncoder(f)
	return errors.Join(out.Encode(historyVersion), out.Encode(s), out.Encode(run), f.Close())
}

// LoadHistory reads what a run left in its Options.Keep.
func LoadHistory(dir string) (s *scenario.Scenario, run *history.Run, err error) {
	f, err := os.Open(filepath.Join(dir, historyFile))
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = f.Close() }()
	in, version := gob.NewDecoder(bufio.NewReader(f)), 0
	if err := in.Decode(&version); err != nil || version != historyVersion {
		return nil, nil, fmt.Errorf("%s is not a history of this version", f.Name())
	}
	if err := errors.Join(in.Decode(&s), in.Decode(&run)); err != nil {
		return nil, nil, fmt.Errorf("read %s: %w", f.Name(), err)
	}
	return s, run, nil
}
