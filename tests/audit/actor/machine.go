package actor

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/mover"
	"perch.example/perch/tests/audit/record"
)

// The signals that make a Machine kill its agent, and start it again.
const (
	KillAgent  = syscall.SIGUSR1
	StartAgent = syscall.SIGUSR2
)

// MoverSocket is where a Machine's mover listens.
func MoverSocket(dir string) string { return filepath.Join(dir, "mover.sock") }

// A Machine is a host whose probes use the kernel's sockets, and outlive their agent. It needs root.
type Machine struct {
	Name    string
	Listen  addr.Locator
	Cluster *cluster.Cluster
	// Dir is the agent's namespace directory.
	Dir string
	// Agent returns the agent's command, which must log "started" once it has.
	Agent func() *exec.Cmd
	// Program, if set, returns a `perch run` of [Program] for a task. Otherwise probes live in this process, which
	// is the agent's mover.
	Program func(client.Task) *exec.Cmd
}

// Run returns when ctx ends, or the agent exits unasked.
func (m Machine) Run(ctx context.Context, out *record.Writer) error {
	api, err := client.New(client.Config{Cluster: m.Cluster, Patience: time.Second})
	if err != nil {
		return err
	}
	defer api.Close()
	startProbe := (&programs{api: api, dir: m.Dir, run: m.Program}).start
	if m.Program == nil {
		l, err := mover.Listen(MoverSocket(m.Dir))
		if err != nil {
			return err
		}
		c := &carrier{api: api, dir: m.Dir, out: out}
		go mover.Serve(ctx, l, c)
		startProbe = c.start
	}
	kill, start := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(kill, KillAgent)
	signal.Notify(start, StartAgent)
	var starting sync.Once
	runtime.LockOSThread() // the agent dies with the thread that started it
	for {
		exited, stop, err := startNode(m.Agent(), func() {
			if m.Program != nil {
				out.Write(record.Event{Kind: record.Up, What: record.Opaque, Mapping: record.Mapping{Locator: uint64(m.Listen)}})
			}
			// Until now the store listed the tasks of the machine's last boot.
			starting.Do(func() { go m.startProbes(ctx, api, startProbe) })
		})
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-exited:
			sleep(ctx, 2500*time.Millisecond) // in which a probe that was not stopped gives itself away
			return err
		case <-kill:
			stop()
			<-start
		}
	}
}

// startNode runs a command, and calls started when its log says so.
func startNode(cmd *exec.Cmd, started func()) (exited <-chan error, kill func(), err error) {
	log, end, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = end.Close() }()
	go func() {
		defer func() { _ = log.Close() }()
		for lines := bufio.NewScanner(log); lines.Scan(); {
			fmt.Fprintln(os.Stderr, lines.Text())
			if strings.Contains(lines.Text(), "msg=started") {
				started()
			}
		}
	}()
	cmd.Stderr, cmd.SysProcAttr = end, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return nil, nil, err
	}
	result, gone := make(chan error, 1), make(chan struct{})
	go func() {
		result <- cmd.Wait()
		close(gone)
	}()
	return result, func() { _ = cmd.Process.Kill(); <-gone }, nil
}

// startProbes offers a probe to each task that is here. One that is new, or has been restarted, has none.
func (m Machine) startProbes(ctx context.Context, api *client.Client, start func(context.Context, client.Task)) {
	for sleep(ctx, 200*time.Millisecond) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		tasks, _ := collect(api.ListTasks(ctx, client.TaskFilter{Host: m.Name, Kind: host.NamespaceKind}))
		for _, task := range tasks {
			if task.Move == nil && task.ID <= probeCount {
				start(ctx, task)
			}
		}
		cancel()
	}
}
