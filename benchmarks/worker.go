package main

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/addr"
	"perch.example/perch/host"
)

// workerEnv makes this program a worker, which runs a share of the hosts and takes calls on its standard input.
const workerEnv = "PERCH_PEERS_WORKER"

// A Share tells a worker which hosts are its own.
type Share struct {
	Workload   workload
	Net        subnet
	Dir        string
	First, End int
}

// A Sighting sums up how a worker's interested hosts heard of one change.
type Sighting struct {
	Wanted, Heard int
	Last          time.Duration // by now()
	Version       uint64
}

// Worker is the service. Every host has its own socket and its own cache or watches.
type Worker struct {
	Share
	agents  []*host.Agent
	changes []change
	index   map[addr.ID]int // into changes

	expecting atomic.Bool
	watches   atomic.Int64

	mu        sync.Mutex
	sightings []Sighting
	heard     []bool // by change, then host
	missing   int
	wrong     error
}

type pipes struct {
	io.ReadCloser
	io.Writer
}

func serveWorker() {
	if err := rpc.Register(new(Worker)); err != nil {
		panic(err)
	}
	rpc.ServeConn(pipes{os.Stdin, os.Stdout})
}

// Assign comes first.
func (w *Worker) Assign(s Share, _ *int) error {
	w.Share = s
	return nil
}

// Expect works out what the hosts have to hear, before any of them listens.
func (w *Worker) Expect(_ int, _ *int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expecting.Store(true)
	w.changes = w.Workload.changes()
	w.index, w.heard, w.sightings = make(map[addr.ID]int), make([]bool, len(w.changes)*(w.End-w.First)), make([]Sighting, len(w.changes))
	for i, c := range w.changes {
		w.index[c.ID] = i
		for h := w.First; h < w.End; h++ {
			if w.Workload.interested(h, c.ID) {
				w.sightings[i].Wanted++
				w.missing++
			}
		}
	}
	return nil
}

// hear checks a mapping that a host has just taken in.
func (w *Worker) hear(h int, id addr.ID, at addr.Locator, version uint64) {
	if at == w.Net.host(w.Workload.home(id)) {
		return // not a change: the cache is filling
	}
	if !w.expecting.Load() || !w.Workload.interested(h, id) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	i, changed := w.index[id]
	heard := &w.heard[i*(w.End-w.First)+h-w.First]
	if !changed || at != w.Net.host(w.changes[i].To) || *heard || w.sightings[i].Heard > 0 && w.sightings[i].Version != version {
		w.wrong = fmt.Errorf("host %d took in task %d at %v, version %d, which is wrong or repeated", h, uint64(id), at, version)
		return
	}
	s := &w.sightings[i]
	s.Heard, s.Last, s.Version = s.Heard+1, now(), version
	*heard = true
	w.missing--
}

func (w *Worker) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wrong = err
}

// Missing counts what hosts have yet to hear.
func (w *Worker) Missing(_ int, n *int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	*n = w.missing
	return w.wrong
}

// Sightings has one for each change.
func (w *Worker) Sightings(_ int, all *[]Sighting) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	*all = append(*all, w.sightings...)
	return w.wrong
}

// eachHost runs f for a few hosts at a time.
func (w *Worker) eachHost(f func(ctx context.Context, h int) error) error {
	g, ctx := errgroup.WithContext(context.Background())
	g.SetLimit(2)
	for h := w.First; h < w.End; h++ {
		g.Go(func() error { return f(ctx, h) })
	}
	return g.Wait()
}

// startWorkers spreads the hosts over two single-threaded processes for each core.
func (l *lab) startWorkers(ctx context.Context, w workload) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	n := min(2*runtime.NumCPU(), (w.Hosts+9)/10)
	for range n {
		cmd := exec.Command(self)
		cmd.Env = append(os.Environ(), workerEnv+"=1", "GOMAXPROCS=1")
		in, err := cmd.StdinPipe()
		if err != nil {
			return err
		}
		out, err := cmd.StdoutPipe()
		if err != nil {
			return err
		}
		if _, err := l.launch(hostRole, cmd); err != nil {
			return err
		}
		l.workers = append(l.workers, rpc.NewClient(pipes{out, in}))
	}
	_, err = ask[int](ctx, l, "Assign", func(i int) any { return Share{w, l.net, l.dir, i * w.Hosts / n, (i + 1) * w.Hosts / n} })
	return err
}

// ask calls a method of every worker at once.
func ask[Reply any](ctx context.Context, l *lab, method string, args func(worker int) any) ([]Reply, error) {
	replies, done := make([]Reply, len(l.workers)), make(chan *rpc.Call, len(l.workers))
	for i, w := range l.workers {
		w.Go("Worker."+method, args(i), &replies[i], done)
	}
	for range l.workers {
		select {
		case call := <-done:
			if call.Error != nil {
				return nil, fmt.Errorf("%s: %w", method, call.Error)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return replies, nil
}

// tell calls a method of every worker with one argument, and adds up their replies.
func (l *lab) tell(ctx context.Context, method string, arg any) (sum int, err error) {
	replies, err := ask[int](ctx, l, method, func(int) any { return arg })
	for _, n := range replies {
		sum += n
	}
	return sum, err
}
