package replica

import (
	"bytes"
	crand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/store/replica/mesh"
	"perch.example/perch/transport"
)

const (
	bootIDFile = "/proc/sys/kernel/random/boot_id"
	// A sender waits when maxCalls are queued. Messages and the disk have a queue of
	// their own, so that a flood of calls cannot delay heartbeats.
	maxCalls  = 4096
	maxEvents = 256
	maxBatch  = 1024 // calls between two Ticks
)

// Config configures Start. Boot, Uptime, Rand and Peers have defaults.
type Config struct {
	CoreConfig
	Cluster *cluster.Cluster
	Network transport.Network // nil means transport.OS
	// Tick, if set, is called on the Core's thread after every batch of work, and at
	// the time that it last returned, unless that was zero.
	Tick func(now time.Time) (next time.Time)
}

// A Replica runs a Core on a goroutine of its own, with real disks and connections.
type Replica struct {
	core *Core
	mesh *mesh.Mesh
	tick func(time.Time) time.Time

	calls   chan func(time.Time, *Core)
	events  chan func(time.Time)
	sending sync.RWMutex // held for reading by Do, so that no accepted call is missed

	run, stop       sync.Once
	closing, exited chan struct{}
	done            chan struct{}
	err             error // set before done is closed
}

// Start opens the replica's directories. Nothing happens until Run.
func Start(cfg Config) (*Replica, error) {
	if cfg.Boot == "" {
		boot, err := os.ReadFile(bootIDFile)
		if err != nil {
			return nil, fmt.Errorf("identify this boot: %w", err)
		}
		cfg.Boot = string(bytes.TrimSpace(boot))
	}
	if cfg.Uptime == nil {
		cfg.Uptime = machineUptime
	}
	if cfg.Rand == nil {
		var seed [32]byte
		_, _ = crand.Read(seed[:]) // documented never to fail
		cfg.Rand = rand.New(rand.NewChaCha8(seed))
	}
	cfg.ClusterID = cfg.Cluster.ID()
	if cfg.Peers == nil {
		cfg.Peers = cfg.Cluster.Replicas
	}
	tlsConfig := func() (*tls.Config, error) { return cfg.Cluster.ClientTLS(cluster.Replica, cluster.Replica) }
	_, err := tlsConfig()
	if err != nil {
		return nil, err
	}
	r := &Replica{tick: cfg.Tick, calls: make(chan func(time.Time, *Core), maxCalls), events: make(chan func(time.Time), maxEvents),
		closing: make(chan struct{}), exited: make(chan struct{}), done: make(chan struct{})}
	if r.core, err = NewCore(time.Now(), cfg.CoreConfig, runtimeEnv{r}); err != nil {
		return nil, err
	}
	r.mesh = mesh.New(mesh.Config{Self: cfg.Self, Network: transport.Or(cfg.Network), TLS: tlsConfig,
		MaxMessage: maxMessage, Bulk: isBulk, Receive: r.receive, Dialable: r.dialable, Logger: r.core.logger})
	return r, nil
}

// machineUptime reads the clock that NTP does not slew.
func machineUptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t) // every kernel has it
	return time.Duration(t.Nano())
}

// Run starts the Core's thread, and returns.
func (r *Replica) Run() { r.run.Do(func() { go r.loop() }) }

// Core returns the Core, which may be used only before Run or on its own thread.
func (r *Replica) Core() *Core { return r.core }

// Handler returns what the replica's control server must serve for the other replicas.
func (r *Replica) Handler() (path string, handler http.Handler) {
	return mesh.Path, rpc.Only(r.mesh, cluster.Replica)
}

// Do queues f to run on the Core's thread, and must not be called there. It waits
// while the queue is full. If it returns true, f will run.
func (r *Replica) Do(f func(now time.Time, c *Core)) bool {
	r.sending.RLock()
	defer r.sending.RUnlock()
	select {
	case <-r.closing:
		return false
	default:
	}
	select {
	case r.calls <- f:
		return true
	case <-r.closing:
		return false
	}
}

// Stats returns the counters of the connections to the other replicas.
func (r *Replica) Stats() mesh.Stats { return r.mesh.Stats() }

// Done is closed when the Core has stopped for good. Until Close, Do still works
// and the other replicas are told why.
func (r *Replica) Done() <-chan struct{} { return r.done }

// Err returns why Done is closed, or nil if it is not or Close did it.
func (r *Replica) Err() error {
	select {
	case <-r.done:
		if !errors.Is(r.err, ErrClosed) {
			return r.err
		}
	default:
	}
	return nil
}

// Close ends open calls, waits for the disk and unlocks the directories. If the replica has stopped because the disk
// hung, it does not wait, and they stay locked until the process ends.
func (r *Replica) Close() error {
	r.stop.Do(func() { close(r.closing) })
	r.run.Do(r.shutDown)
	<-r.exited
	return nil
}

func (r *Replica) receive(from addr.Locator, message []byte) {
	r.post(func(now time.Time) { r.core.Receive(now, from, message) })
}

func (r *Replica) dialable(to addr.Locator, dialable bool) {
	r.post(func(time.Time) { r.core.SetDialable(to, dialable) })
}

func (r *Replica) post(event func(time.Time)) {
	select {
	case r.events <- event:
	case <-r.closing:
	}
}

func (r *Replica) loop() {
	defer r.shutDown()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-r.closing:
			return
		case f := <-r.events:
			f(time.Now())
		case f := <-r.calls:
			f(time.Now(), r.core)
		case <-timer.C:
		}
		now := time.Now()
		for range len(r.events) {
			(<-r.events)(now)
		}
		for range min(len(r.calls), maxBatch) {
			(<-r.calls)(now, r.core)
		}
		timer.Reset(time.Until(r.tickAll()))
		r.noteFailure()
	}
}

func (r *Replica) tickAll() time.Time {
	next := r.core.Tick(time.Now())
	if r.tick == nil {
		return next
	}
	now := time.Now()
	if own := r.tick(now); !own.IsZero() && own.Before(next) {
		next = own
	}
	if r.core.hasWork() {
		return now
	}
	return next
}

func (r *Replica) noteFailure() {
	if r.err == nil && r.core.Err() != nil {
		r.err = r.core.Err()
		close(r.done)
	}
}

func (r *Replica) shutDown() {
	defer close(r.exited)
	r.mesh.Close()
	r.sending.Lock()
	accepted := len(r.calls)
	r.sending.Unlock()
	for range accepted {
		(<-r.calls)(time.Now(), r.core)
	}
	r.core.Close(time.Now())
	for r.core.jobs > 0 && !errors.Is(r.core.Err(), errDiskHung) {
		(<-r.events)(time.Now())
	}
	r.noteFailure()
}

type runtimeEnv struct{ *Replica }

func (e runtimeEnv) Send(to addr.Locator, message []byte) { e.mesh.Send(to, message) }

func (e runtimeEnv) Go(work func(), done func(time.Time)) {
	go func() {
		work()
		e.events <- done
	}()
}
