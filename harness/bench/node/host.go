package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/load"
	"perch.example/perch/harness/poller"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
	"perch.example/perch/transport"
)

// hostMember is one life of a host. It shares nothing with the other hosts of its process but the plan.
type hostMember struct {
	index   int
	plan    *scenario.Plan
	journal *history.Writer
	load    *load.Host
	lane    *poller.Lane       // only on a crowded machine
	abandon context.CancelFunc // ends the registration
	started chan struct{}      // closed once host.Start has returned

	mu     sync.Mutex    // guards the rest
	agent  *host.Agent   // nil until it has registered
	resume chan struct{} // set while the host is halted
	last   Sample
	// A later life began, and had registered, at these times.
	began, registered time.Time
}

func (p *Process) startHost(n scenario.Node, fresh bool) error {
	journal, err := history.Open(p.config.Dirs.Journals(), n)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	h := &hostMember{
		index: n.Index, plan: p.plan, journal: journal, load: p.script.NewHost(journal),
		abandon: cancel, started: make(chan struct{}),
	}
	if !fresh {
		h.began = time.Now()
	}
	network := p.network(n)
	var sockets transport.Network = network
	if p.poller != nil {
		h.lane = p.poller.NewLane()
		sockets = polled(network, h.lane)
	} else if p.lodging != nil {
		sockets = lodgedNetwork{network, p.lodging}
	}
	p.add(n, h)
	register := func() error {
		defer close(h.started)
		agent, err := host.Start(ctx, host.Config{
			Cluster:      p.cluster,
			Name:         layout.Name(n),
			Rack:         p.config.Layout.RackOf(n.Index),
			Zone:         p.config.Layout.ZoneName(n),
			Listen:       p.addresses.Locator(p.config.Layout.Number(n)),
			Network:      sockets,
			CacheEntries: p.plan.Fleet.CacheEntries,
			Kinds:        map[string]host.Kind{load.KindName: h.load.Kind()},
			Namespaces:   p.namespaces(n),
			Observer:     h.load,
			Logger:       logger(n, slog.LevelWarn),
		})
		if err != nil {
			return err
		}
		h.attach(agent)
		go p.supervise(n, network, agent)
		return nil
	}
	if fresh {
		return register()
	}
	go func() {
		if err := register(); err != nil {
			p.fail(n, network, err)
		}
	}()
	return nil
}

func (h *hostMember) attach(agent *host.Agent) {
	h.load.Attach(agent)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.agent, h.registered = agent, time.Now()
	if h.resume != nil {
		h.hold()
	}
}

func (h *hostMember) warm(ctx context.Context, w Warmup) error {
	h.journal.Settle(w.Revision)
	if h.index >= h.plan.Fleet.Hosts {
		return nil // a spare starts empty
	}
	first, end := h.plan.Fleet.HostTasks(h.index)
	if err := await(ctx, func() bool { return h.agent.Stats().Tasks == end-first }); err != nil {
		return err
	}
	peers := h.plan.Peers(h.index)
	ids := make([]addr.ID, len(peers))
	for i, task := range peers {
		ids[i] = layout.ID(task)
	}
	return h.agent.Resolve(ctx, ids)
}

func (h *hostMember) open(ctx context.Context) error {
	if h.plan.Traffic.Transport == scenario.TCP {
		return nil
	}
	return h.load.Open(ctx, h.index)
}

func (h *hostMember) start() error { return h.load.Start() }

func (h *hostMember) sample() Sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refresh()
	if !h.began.IsZero() {
		h.last.Depths.Restart = cmp.Or(h.registered, time.Now()).Sub(h.began)
	}
	return h.last
}

func (h *hostMember) refresh() {
	if h.agent == nil || h.resume != nil {
		return
	}
	s := h.agent.Stats()
	h.last = Sample{Pending: h.load.Outstanding(), CacheEntries: s.CacheEntries, Drops: s.Drops, Depths: Depths{Held: s.HeldBytesPeak}, Counters: Counters{
		ViaRouter:     s.ViaRouter,
		DataPackets:   s.DataPackets,
		Echoes:        s.Echoes,
		Retries:       s.Retries,
		ControlBytes:  s.ControlBytesIn + s.ControlBytesOut,
		Retransmitted: s.Streams.Retransmitted,
	}}
	if !s.Subscribed {
		h.last.Unsubscribed = 1
	}
}

// halt occupies the agent's loop, so that its timers stop and its socket fills, as under SIGSTOP.
func (h *hostMember) halt() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.resume != nil {
		return
	}
	h.refresh()
	h.resume = make(chan struct{})
	if h.agent != nil {
		h.hold()
	}
}

func (h *hostMember) hold() {
	if h.lane != nil {
		h.lane.Pause() // or the poller would wait for the loop, and the other hosts with it
	}
	agent, resume, held := h.agent, h.resume, make(chan struct{})
	go func() {
		if err := agent.Do(func() { close(held); <-resume }); err != nil {
			close(held) // the agent has stopped, which supervise reports
		}
	}()
	<-held
}

func (h *hostMember) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.resume != nil {
		close(h.resume)
		h.resume = nil
		if h.lane != nil {
			h.lane.Resume()
		}
	}
}

// discard returns once the host's address is free. The journal closes first, since a killed process
// would record nothing of its tasks being stopped.
func (h *hostMember) discard() Counters {
	_ = h.journal.Close() // an unmapping cannot lose records
	h.abandon()
	<-h.started
	h.release()
	last := h.sample()
	if h.agent != nil {
		_ = h.agent.Close() // whatever a dead host has to say goes unheard
	}
	return last.Counters
}
