// Package containers plays a scenario whose tasks are real programs under containerd. Each node is the perch command
// itself, on a machine of [sandbox] with its own disk and a link of limited rate.
package containers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

const (
	// hung bounds each step of the set-up, and the check.
	hung = 10 * time.Minute
	// lastAnswers is how long they get after the traffic's end.
	lastAnswers = time.Minute
)

// A run is the state of one.
type run struct {
	*site
	say        func(format string, args ...any)
	programs   map[scenario.Program]*program
	containers []*container
	began      time.Time // the traffic's clock
	meter      meter
	drain      drain
	cpu        cpuReadings
	stolen     float64 // seconds, under the traffic
	report     judge.Report
}

// A Result is what a run found. Costs and MoveCPU are nil without a drain.
type Result struct {
	Verdict *judge.Report
	Costs   *Costs
	MoveCPU *MoveCPU
	Floor   *Floor
}

// Run plays a scenario, and tells say of each step. An error means that it could not. It leaves nothing but the logs
// that the options keep.
func Run(ctx context.Context, s *scenario.Scenario, options Options, say func(format string, args ...any)) (_ *Result, err error) {
	if err := fitsOneMachine(s); err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("containers need root")
	}
	for _, tool := range []string{"containerd", "ctr", "runc", "criu", "ip", "tc", "nsenter", "unshare", "ldd"} {
		if _, err := exec.LookPath(tool); err != nil {
			return nil, err
		}
	}
	cores, release, err := reserveCores(s, options.SourceCores)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, release()) }()
	dir, err := os.MkdirTemp("", "perch-rack")
	if err != nil {
		return nil, err
	}
	r := &run{site: &site{plan: scenario.NewPlan(s), options: options, cores: cores, dir: dir, keys: filepath.Join(dir, "cluster")}, say: say}
	defer func() { err = errors.Join(err, r.close(options.Keep)) }()
	for _, step := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"found the programs", r.findPrograms},
		{"booted the machines", r.boot},
		{"started the cluster", r.startCluster},
		{"installed the images", func(ctx context.Context) error { return r.installImages(ctx, r.programs) }},
		{"filled the containers", r.startContainers},
		{"synced the disk", r.settle},
	} {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, hung)
		err := step.do(ctx)
		if cancel(); err != nil {
			return nil, err
		}
		say("%s in %.1f s", step.name, time.Since(began).Seconds())
		r.report.WarmupS += time.Since(began).Seconds()
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	say("checking every value")
	if err := r.check(ctx); err != nil {
		return nil, err
	}
	result := &Result{Verdict: &r.report, Costs: r.measure(), Floor: r.floor()}
	result.MoveCPU, err = r.moveCPU()
	return result, err
}

// fitsOneMachine refuses what one kernel cannot hold.
func fitsOneMachine(s *scenario.Scenario) error {
	const maxContainers, maxNodes = 1000, 100
	f := s.Fleet
	if nodes := f.Hosts + s.Containers.ClientHosts + f.StoreReplicas + f.Routers; f.Tasks > maxContainers || nodes > maxNodes {
		return fmt.Errorf("%s has %d containers and %d nodes, and one machine holds at most %d and %d; play a smaller scenario",
			s.Name, f.Tasks, nodes, maxContainers, maxNodes)
	}
	return nil
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) findPrograms(ctx context.Context) error {
	r.programs = map[scenario.Program]*program{}
	err := os.CopyFS(r.dir, servers)
	for _, g := range r.plan.Containers.Groups {
		if r.programs[g.Program] == nil && err == nil {
			r.programs[g.Program], err = findProgram(ctx, g.Program, filepath.Join(r.dir, "servers"))
		}
	}
	return err
}

func (r *run) startContainers(ctx context.Context) error {
	for _, planned := range r.plan.AllContainers() {
		r.containers = append(r.containers, &container{
			Container: planned, program: r.programs[planned.Group.Program],
			seed: r.plan.Rand("values", planned.Index).Uint64(), versions: make([]uint32, planned.Data/valueSize),
		})
	}
	return each(ctx, runtime.NumCPU(), r.containers, func(ctx context.Context, c *container) error {
		if err := c.start(ctx, r.site); err != nil {
			log, _ := os.ReadFile(r.hosts[c.Host].Path("var/log/" + c.Name))
			return fmt.Errorf("%w; its output ends: %s", err, log[max(0, len(log)-500):])
		}
		for i := range c.Group.Connections {
			from := r.clients[(c.Index+i)%len(r.clients)]
			conn, err := dialFrom(ctx, from.Inside("/run/netns/"+clientName), netip.AddrPortFrom(c.id.Addr(), port))
			if err != nil {
				return err
			}
			c.streams = append(c.streams, &stream{container: c, index: i, conn: conn})
		}
		return nil
	})
}

// settle keeps the set-up's writes and garbage out of the measurement.
func (r *run) settle(context.Context) error {
	debug.FreeOSMemory()
	dir, err := os.Open(r.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}

// play runs the traffic, and the drain under it.
func (r *run) play(ctx context.Context) (err error) {
	r.began = time.Now()
	traffic, stop := context.WithTimeout(ctx, r.plan.Duration)
	defer stop()
	end := sync.OnceValue(r.now)
	context.AfterFunc(traffic, func() { end() })
	answers, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var streams sync.WaitGroup
	for _, c := range r.containers {
		for _, s := range c.streams {
			streams.Go(func() { s.play(traffic, r.plan, r.began, end) })
			context.AfterFunc(answers, func() { _ = s.conn.Close() })
		}
	}
	stolenBefore := processorTime().Steal
	var hogs errgroup.Group
	quietFor := r.plan.Containers.After
	for i, e := range r.plan.Events {
		if e.Hog != nil {
			hogs.Go(func() error { return r.playHog(traffic, i, e) })
			quietFor = max(quietFor, e.At+e.Hog.For)
		}
	}
	if e := r.drainEvent(); e != nil {
		r.readBaseline(traffic, e.At)
		err = r.playDrain(traffic, e.Drain)
		r.cpu.ended = r.readHosts()
		quietFor = r.plan.Containers.After
	}
	if err == nil {
		wait.For(traffic, quietFor)
	}
	stop()
	r.stolen = processorTime().Steal - stolenBefore
	err = errors.Join(err, hogs.Wait())
	defer time.AfterFunc(lastAnswers, giveUp).Stop()
	streams.Wait()
	return cmp.Or(ctx.Err(), err)
}
