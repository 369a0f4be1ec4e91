// Package actor holds the audit's two clients, a host and a scheduler. They use only Perch's public
// packages, take no orders from anyone, and write down what they see.
package actor

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/host"
	"perch.example/perch/tests/audit/record"
)

type observer struct{ out *record.Writer }

func (o observer) Installed(m addr.Mapping) {
	o.out.Write(record.Event{Kind: record.Cached, Mapping: record.MappingOf(m)})
}

// Host runs a host of probes until ctx ends or the store gives it up.
func Host(ctx context.Context, cfg host.Config, out *record.Writer) error {
	var running atomic.Pointer[host.Agent]
	// The observer is the agent's own word, so the cache is also read before each send.
	seen := map[addr.ID]addr.Mapping{}
	sample := func(id addr.ID) addr.Mapping {
		a := running.Load()
		if a == nil {
			return addr.Mapping{}
		}
		m, ok := a.Cached(id)
		if !ok {
			return addr.Mapping{}
		}
		if m != seen[id] {
			seen[id] = m
			observer{out}.Installed(m)
		}
		return m
	}
	cfg.Kinds = map[string]host.Kind{probeKind: probes(out, sample)}
	cfg.Observer, cfg.Logger = observer{out}, slog.Default()
	agent, err := host.Start(ctx, cfg)
	if errors.Is(err, host.ErrReplaced) {
		out.Write(record.Event{Kind: record.Fenced})
		return nil
	} else if err != nil {
		return err
	}
	running.Store(agent)
	out.Write(record.Event{Kind: record.Up, Mapping: record.Mapping{Locator: uint64(cfg.Listen)}})
	slog.New(slog.NewTextHandler(os.Stderr, nil)).Info("started") // as `perch host` does
	if cfg.Namespaces != nil {
		go recordRoutes(ctx, agent, sample, out)
	}

	r := rand.New(rand.NewPCG(uint64(cfg.Listen), 0))
	// Unless it is fenced, the agent is not closed: the record ends where the process does.
	for sleep(ctx, 100*time.Millisecond) {
		select {
		case <-agent.Done():
			if errors.Is(agent.Err(), host.ErrReplaced) {
				out.Write(record.Event{Kind: record.Fenced})
				return agent.Close() // which waits for the mover to discard its tasks
			}
			out.Troublef("the agent stopped: %v", agent.Err())
			return agent.Err()
		default:
			askRouter(ctx, agent, addr.ID(1+r.IntN(probeCount)), out)
		}
	}
	return nil
}

// recordRoutes records the host's entries on behalf of tasks that cannot see them.
func recordRoutes(ctx context.Context, agent *host.Agent, sample func(addr.ID) addr.Mapping, out *record.Writer) {
	routes := map[addr.ID]addr.Mapping{}
	for sleep(ctx, 20*time.Millisecond) {
		_ = agent.Do(func() { // it fails only once the agent has stopped
			for id := addr.ID(1); id <= probeCount; id++ {
				m := sample(id)
				if last, ok := routes[id]; !ok || m != last {
					routes[id] = m
					out.Write(record.Event{Kind: record.Routed, Peer: id, Mapping: record.MappingOf(m)})
				}
			}
		})
	}
}

// askRouter looks up a task that is not cached, so the answer shows how fresh a router is.
func askRouter(ctx context.Context, agent *host.Agent, id addr.ID, out *record.Writer) {
	start := record.Now()
	if _, ok := agent.Lookup(id); ok {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if agent.Resolve(ctx, []addr.ID{id}) != nil {
		return
	}
	if m, ok := agent.Lookup(id); ok {
		out.Write(record.Event{Kind: record.Resolved, Start: start, Mapping: record.MappingOf(m)})
	}
}

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
