package machine

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/node/sched"
)

// A process is one life of a node process.
type process struct {
	name   scenario.Node // its first node
	cmd    *exec.Cmd
	client *rpc.Client
	paused atomic.Bool
	doomed atomic.Bool // its end is expected
	reap   func() error

	mu       sync.Mutex // guards the rest
	usage    RoleUsage
	cpuSince time.Duration
	last     node.Sample
}

// spawn starts a node process on this many cores; 0 leaves that to Go.
func spawn(name scenario.Node, title string, cores int, board, log *os.File) (*process, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("make a control socket: %w", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer func() { _, _ = ours.Close(), theirs.Close() }() // both are duplicated by now
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	cmd := child(cores, "node", title)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{theirs, board}
	if err := startChild(cmd); err != nil {
		return nil, errors.Join(fmt.Errorf("start a process for %v: %w", name, err), conn.Close())
	}
	p := &process{name: name, cmd: cmd, client: rpc.NewClient(conn)}
	// Waiting holds a thread, so it starts only once the process is ending.
	p.reap = sync.OnceValue(func() error {
		p.signal(syscall.SIGKILL)
		_ = p.client.Close() // fails the calls in progress
		return cmd.Wait()
	})
	return p, nil
}

func (p *process) call(method string, args, reply any) error {
	if reply == nil {
		reply = new(None)
	}
	return p.client.Call("Process."+method, args, reply)
}

// signal ignores the one possible error, that the process has ended, which its watcher reports.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// giveWay leaves a process only the time that no other wants. Tearing one down takes the kernel milliseconds,
// which a machine that is switched off would not take from the others. A failure only adds that noise.
func (p *process) giveWay() {
	_ = sched.Change(p.cmd.Process.Pid, func(a *unix.SchedAttr) { *a = unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19} })
}

// sample asks the process for its state. One that is stopped, or slower than patience, keeps its last.
func (p *process) sample(patience time.Duration) node.Sample {
	if !p.paused.Load() {
		var s node.Sample
		select {
		case call := <-p.client.Go("Process.Sample", None{}, &s, nil).Done:
			if call.Error == nil {
				p.mu.Lock()
				p.last, p.usage.Depths = s, p.usage.Depths.Max(s.Depths)
				p.mu.Unlock()
			}
		case <-time.After(patience):
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// restartCPU makes measure count from now.
func (p *process) restartCPU() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cpuSince = p.cpu()
}

// measure reads the process's use of the machine from outside, without waking it.
func (p *process) measure() RoleUsage {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usage.Counters, p.usage.Drops = p.last.Counters, p.last.Drops
	p.usage.CPU = max(p.usage.CPU, p.cpu()-p.cpuSince)
	p.usage.PeakRSS = max(p.usage.PeakRSS, p.memory("VmHWM"))
	return p.usage
}

// cpu reads the process's CPU clock, as clock_getcpuclockid names it. The times in /proc come in steps of
// 10 ms, too coarse to add up over a thousand quiet processes.
func (p *process) cpu() time.Duration {
	const schedClock = 2
	var t unix.Timespec
	if err := unix.ClockGettime(int32(^p.cmd.Process.Pid<<3|schedClock), &t); err != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// memory returns a field of /proc/PID/status in bytes, or 0 if the process has ended.
func (p *process) memory(field string) (size uint64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.cmd.Process.Pid))
	if _, rest, ok := bytes.Cut(status, []byte("\n"+field+":")); ok {
		_, _ = fmt.Sscan(string(rest), &size)
	}
	return size << 10
}
