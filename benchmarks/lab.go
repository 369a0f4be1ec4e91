package main

import (
	"context"
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// build compiles each system as a static program, as both are released, unless bin has it already.
func build(ctx context.Context, bin string) error {
	for name, pkg := range map[string]string{"perch": "perch.example/perch/cmd/perch", "etcd": "go.etcd.io/etcd/server/v3"} {
		path := filepath.Join(bin, name)
		if _, err := os.Stat(path); err == nil {
			continue
		}
		cmd := exec.CommandContext(ctx, "go", "build", "-o", path, pkg)
		cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w: %s", name, err, out)
		}
	}
	return nil
}

// A role says what a process's cost is counted under.
type role string

const (
	replicaRole role = "replica"
	routerRole  role = "router"
	hostRole    role = "host"
)

// A lab owns the processes, files and addresses of one turn.
type lab struct {
	bin, dir  string
	net       subnet
	processes []*process
	workers   []*rpc.Client
}

type process struct {
	*exec.Cmd
	role   role
	log    string
	exited chan struct{}
}

func newLab(bin string) (*lab, error) {
	dir, err := os.MkdirTemp("", "perch-peers-")
	return &lab{bin: bin, dir: dir, net: newSubnet()}, err
}

func (l *lab) path(parts ...any) string { return filepath.Join(l.dir, fmt.Sprint(parts...)) }

func (l *lab) command(program string, args ...string) *exec.Cmd {
	return exec.Command(filepath.Join(l.bin, program), args...)
}

func (l *lab) launch(r role, cmd *exec.Cmd) (*process, error) {
	log, err := os.CreateTemp(l.dir, string(r)+"-*.log")
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{cmd, r, log.Name(), make(chan struct{})}
	go func() {
		_ = cmd.Wait() // deaths reports it
		close(p.exited)
	}()
	l.processes = append(l.processes, p)
	return p, nil
}

func (l *lab) kill(victims ...*process) {
	for _, p := range victims {
		_ = p.Process.Kill() // it may have died already
	}
	for _, p := range victims {
		<-p.exited
	}
	l.processes = slices.DeleteFunc(slices.Clone(l.processes), func(p *process) bool { return slices.Contains(victims, p) })
}

// deaths names the processes that ended by themselves, with their last words.
func (l *lab) deaths() (err error) {
	for _, p := range l.processes {
		select {
		case <-p.exited:
			log, _ := os.ReadFile(p.log)
			err = errors.Join(err, fmt.Errorf("a %s ended with %v: %s", p.role, p.ProcessState, log[max(len(log)-600, 0):]))
		default:
		}
	}
	return err
}

func (l *lab) close() {
	l.kill(l.processes...)
	for _, w := range l.workers {
		_ = w.Close()
	}
	_ = os.RemoveAll(l.dir)
}

func (l *lab) all(r role) []*process {
	return slices.DeleteFunc(slices.Clone(l.processes), func(p *process) bool { return p.role != r })
}

// A cost is CPU time by role, the kernel's included.
type cost struct{ replicas, routers, hosts, callers time.Duration }

func (l *lab) cost() cost {
	return cost{cpu(l.all(replicaRole)...), cpu(l.all(routerRole)...), cpu(l.all(hostRole)...), cpuOf(os.Getpid())}
}

func (c cost) since(o cost) cost {
	return cost{c.replicas - o.replicas, c.routers - o.routers, c.hosts - o.hosts, c.callers - o.callers}
}

func (c cost) total() time.Duration { return c.replicas + c.routers + c.hosts + c.callers }

func (c cost) String() string {
	return fmt.Sprintf("%.1f CPU s (replicas %.1f, routers %.1f, hosts %.1f, callers %.1f)", c.total().Seconds(),
		c.replicas.Seconds(), c.routers.Seconds(), c.hosts.Seconds(), c.callers.Seconds())
}

func cpu(processes ...*process) (total time.Duration) {
	for _, p := range processes {
		total += cpuOf(p.Process.Pid)
	}
	return total
}

func cpuOf(pid int) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &t) // as clock_getcpuclockid makes it; deaths reports a process that is gone
	return time.Duration(t.Nano())
}

// memory describes the resident size of the largest of some processes.
func memory(processes ...*process) string {
	most := func(field string) (mib float64) {
		for _, p := range processes {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Process.Pid))
			_, value, _ := strings.Cut(string(status), field)
			var kib float64
			_, _ = fmt.Sscan(value, &kib)
			mib = max(mib, kib/1024)
		}
		return mib
	}
	return fmt.Sprintf("%.1f MiB (peak %.1f)", most("VmRSS:"), most("VmHWM:"))
}

func (l *lab) serverMemory() string {
	text := "largest replica " + memory(l.all(replicaRole)...)
	if routers := l.all(routerRole); len(routers) > 0 {
		text += ", router " + memory(routers...)
	}
	return text
}

// now is a clock that all processes of a machine share. Go reads the same one without a system call, which would
// wake a worker's monitor thread for each change that it hears, but does not show its origin.
func now() time.Duration { return time.Since(origin) }

var origin = findOrigin()

func findOrigin() (best time.Time) {
	for range 100 { // a delay between the two readings can only make it earlier
		before := time.Now()
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // this clock always exists
		if at := before.Add(-time.Duration(t.Nano())); at.After(best) {
			best = at
		}
	}
	return best
}

// await calls try until it succeeds, for a minute at most.
func await(ctx context.Context, every time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		if err := try(ctx); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(every)
	}
}

// quantiles describes a distribution, and sorts it.
func quantiles(times []time.Duration) string {
	if len(times) == 0 {
		return "no samples"
	}
	slices.Sort(times)
	at := func(percent int) float64 { return times[(len(times)*percent+99)/100-1].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f max %.1f ms", at(50), at(99), at(100))
}
