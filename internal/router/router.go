package router

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/feed/feednet"
	"perch.example/perch/internal/node/archive"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/node/trace"
	"perch.example/perch/internal/router/zone"
	"perch.example/perch/internal/wire"
	"perch.example/perch/transport"
)

// MaxShards is the most sockets that a router may have.
const MaxShards = 64

// defaultShards is the limit when Config.Shards is left to the number of cores.
const defaultShards = 8

// ErrClosed is returned by WaitReady once the router has stopped.
var ErrClosed = errors.New("the router has stopped")

// Config configures Start.
type Config struct {
	Cluster *cluster.Cluster
	Listen  addr.Locator
	Network transport.Network // nil means transport.OS
	Logger  *slog.Logger      // nil discards
	// Zone, if set, has the hosts of that zone prefer this router.
	Zone string
	// DataDir keeps a continuous backup of the store, and a copy of the table to forward by after a restart. It may be
	// lost or rolled back at any time. Empty means that no copy is kept.
	DataDir string
	// Shards is how many sockets share the address, each served by its own goroutine. Zero means one
	// for each core, up to 8. A network that is no transport.Spreader has one.
	Shards int
	// BulletinLap is how often each host is sent a bulletin while moves keep coming, and so how long their commits
	// wait. It has no effect below the default.
	BulletinLap time.Duration
	// DNS, if set, is where outside clients may look up tasks' names, by UDP and TCP.
	DNS netip.AddrPort
	// DNSTenants are those whose names they are given, beside the default tenant's.
	DNSTenants []addr.Tenant
	// DNSUpstreams are recursive resolvers for tasks' questions about outside names. There are none by default, since
	// questions can carry data out of a cluster that has no other way out. Set them with a gateway; see journal/names.md.
	DNSUpstreams []netip.AddrPort
}

// Stats describes a running router.
type Stats struct {
	loop.Stats // datagrams, over all shards
	CoreStats
	Feed         feednet.Stats // as a source for other routers
	Control      rpc.Stats     // the connections that carry it
	SaveFailures uint64
	BackupAge    time.Duration // as in archive.Archive.Age; zero with no DataDir
	DNS          DNSStats
}

// Router runs a Core on real sockets.
type Router struct {
	cfg     Config
	logger  *slog.Logger
	dir     vfs.FS // nil if no copy is kept
	lock    io.Closer
	backups *archive.Archive // nil if none is kept

	core    *Core
	loops   []*loop.Loop // the first runs the core, and each other a lane
	lanes   []*Lane
	source  *feednet.Server
	control *rpc.Server

	dns       *zone.Server    // nil unless outside clients are served
	forwarder *zone.Forwarder // nil with no upstream

	// Guarded by the first loop.
	serving, excused bool // excused: the store could not take the registration
	enrolled         bool // caughtUp has been sent to, for this table
	listing          listing
	store            wire.StoreID
	revision         addr.Revision
	saveFailures     uint64

	caughtUp chan struct{} // is sent to each time that the router first serves a store, or one whose census dropped it
	ready    latch
	cancel   context.CancelFunc
	running  sync.WaitGroup
	done     chan struct{}
	err      error // set before done is closed
}

// Start returns once the router's sockets are open, which needs no store. The router then catches up and
// registers itself; see WaitReady. The context does not outlive the call.
func Start(ctx context.Context, cfg Config) (*Router, error) {
	if err := errors.Join(ctx.Err(), cfg.Check()); err != nil {
		return nil, fmt.Errorf("router: %w", err)
	}
	r := &Router{
		cfg: cfg, logger: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		caughtUp: make(chan struct{}, 1), ready: make(latch), done: make(chan struct{}),
	}
	ctx, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	if err := r.open(ctx); err != nil {
		r.cancel()
		return nil, fmt.Errorf("router: %w", errors.Join(err, r.closeSockets(), r.closeFiles()))
	}
	r.run(ctx)
	return r, nil
}

// Check reports what Start would refuse.
func (cfg *Config) Check() error {
	if err := wire.CheckZone(cfg.Zone); err != nil {
		return err
	}
	switch {
	case cfg.Cluster == nil:
		return errors.New("no cluster is given")
	case cfg.Listen == 0:
		return errors.New("no address to listen on is given")
	case slices.Contains(cfg.Cluster.Replicas, cfg.Listen):
		return fmt.Errorf("%v is a replica's address", cfg.Listen)
	case cfg.BulletinLap < 0 || cfg.BulletinLap > time.Minute:
		return fmt.Errorf("the bulletin lap must be from 0 to a minute, not %v", cfg.BulletinLap)
	case slices.Contains(cfg.DNSUpstreams, cfg.DNS):
		return fmt.Errorf("%v cannot be its own DNS upstream", cfg.DNS)
	case cfg.Shards < 0 || cfg.Shards > MaxShards:
		return fmt.Errorf("shards must be from 1 to %d, not %d", MaxShards, cfg.Shards)
	}
	return nil
}

func (r *Router) open(ctx context.Context) error {
	cfg := r.cfg
	keys, err := cfg.Cluster.DatagramKeys()
	if err != nil {
		return err
	}
	state, err := r.load()
	if err != nil {
		return err
	}
	shards := cmp.Or(cfg.Shards, min(runtime.GOMAXPROCS(0), defaultShards))
	if r.loops, err = loop.ListenMany(cfg.Network, cfg.Listen, keys, shards); err != nil {
		return err
	}
	for _, l := range r.loops {
		l.Follow(cfg.Cluster, cluster.Router, r.logger)
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	tracer := trace.New(trace.Config{Loop: r.loops[0], Self: cfg.Listen, Replicas: r.replicas, Find: r.findTask})
	r.core = NewCore(time.Now(), CoreConfig{
		Zone: cfg.Zone, BulletinLap: cfg.BulletinLap, Forward: r.forwardDNS(ctx),
		Self: cfg.Listen, Replicas: cfg.Cluster.Replicas, Sender: r.loops[0], State: state,
		Rand: mathrand.New(mathrand.NewChaCha8(seed)), Logger: r.logger, Traced: tracer.Receive,
		Feed: &sources{
			ctx: ctx, cluster: cfg.Cluster, network: cfg.Network, self: cfg.Listen, running: &r.running,
			do: r.do, replicas: func() []addr.Locator { return r.core.Replicas() }, open: make(map[Call]context.CancelFunc),
		},
	})
	if err := r.serveDNS(); err != nil {
		return err
	}
	r.revision = r.core.Revision()
	r.source = feednet.NewServer(r.core, feednet.Limits{})
	r.source.SetCatchingUp(true)
	mux := http.NewServeMux()
	mux.Handle(r.source.Handler())
	mux.Handle(tracer.Handler())
	r.control, err = rpc.Serve(rpc.ServerConfig{
		Cluster: cfg.Cluster, Role: cluster.Router, Network: cfg.Network, Listen: cfg.Listen, Handler: mux, Logger: r.logger,
		ClusterVersion: r.core.clusterVersion,
	})
	return err
}

// load returns the saved table, or nil. The table can be fetched again, so a bad one is no reason to stop.
func (r *Router) load() (state *feed.State, err error) {
	if r.cfg.DataDir == "" {
		return nil, nil
	}
	r.dir = vfs.Dir(r.cfg.DataDir)
	if r.lock, err = r.dir.Lock(); err != nil {
		return nil, err
	}
	if state, err = loadTable(r.dir, r.cfg.Cluster.ID()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("ignoring the saved table", "dir", r.cfg.DataDir, "error", err)
	}
	return state, nil
}

func (r *Router) run(ctx context.Context) {
	saved := stampOf(r.core.state)
	r.loops[0].Start(&batcher{Node: coreNode{r.core, r}, lane: r.core.lane})
	for _, l := range r.loops[1:] {
		lane := r.core.NewLane(l)
		r.lanes = append(r.lanes, lane)
		l.Start(&batcher{Node: laneNode{lane, r}, lane: lane})
	}
	for _, l := range r.loops {
		l.FenceWith(r.fence)
		r.running.Go(func() {
			<-l.Done()
			r.cancel()
		})
	}
	r.running.Go(func() { r.register(ctx) })
	r.running.Go(func() { r.keepKeys(ctx) })
	if r.dir != nil {
		r.running.Go(func() { r.keepSaved(ctx, saved) })
		r.keepBackup(ctx)
	}
	go func() {
		<-ctx.Done()
		err := r.closeSockets()
		r.running.Wait()
		r.err = errors.Join(err, r.closeFiles())
		close(r.done)
	}()
}

func (r *Router) do(f func(time.Time, *Core)) {
	r.loops[0].Do(func(now time.Time) { f(now, r.core) })
}

func (r *Router) closeSockets() (err error) {
	for _, l := range r.loops {
		err = errors.Join(err, l.Close())
	}
	if r.dns != nil {
		err = errors.Join(err, r.dns.Close())
	}
	if r.control != nil {
		r.source.Close()
		err = errors.Join(err, r.control.Close())
	}
	return err
}

func (r *Router) closeFiles() (err error) {
	if r.lock != nil {
		err = r.lock.Close()
	}
	return err
}

// WaitReady waits until the router has caught up and is registered. If the store has no majority to
// register it, catching up is enough; the router keeps trying.
func (r *Router) WaitReady(ctx context.Context) error {
	select {
	case <-r.ready:
		return nil
	case <-r.done:
		return cmp.Or(r.err, ErrClosed)
	case <-ctx.Done():
		return fmt.Errorf("router %v has not caught up and registered: %w", r.cfg.Listen, ctx.Err())
	}
}

// Stats returns the counters and the router's present state.
func (r *Router) Stats() Stats {
	s := Stats{Feed: r.source.Stats(), Control: r.control.Stats(), DNS: r.dnsStats()}
	r.loops[0].Read(func() { s.CoreStats, s.SaveFailures = r.core.Stats(), r.saveFailures })
	if r.backups != nil {
		s.BackupAge = r.backups.Age()
	}
	for i, lane := range r.lanes {
		r.loops[i+1].Read(func() { s.add(lane.Counters()) })
	}
	for _, l := range r.loops {
		s.Add(l.Stats())
	}
	return s
}

// Done is closed once the router has stopped, by Close or because a socket failed.
func (r *Router) Done() <-chan struct{} { return r.done }

// Err returns why the router stopped. It is nil while the router runs, and after a clean Close.
func (r *Router) Err() error {
	select {
	case <-r.done:
		return r.err
	default:
		return nil
	}
}

// Close stops the router and saves its table. The router stays registered.
func (r *Router) Close() error {
	r.cancel()
	<-r.done
	return r.err
}
