// Package node installs Perch on a node from a privileged pod, and runs its agent there.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/runtime/wrapper"
)

// These are the node's paths.
const (
	binary      = "/opt/perch/bin/perch"
	keysDir     = "/etc/perch/cluster"
	agentCgroup = "/perch-agent"
)

// agentWeight is that of the package's slice, as a multiple of an ordinary cgroup's.
const agentWeight = 100

const (
	restartPause = 100 * time.Millisecond
	// An agent that ends within shortLife so many times in a row is left to kubelet, which shows that and backs off.
	shortLife, shortLives = time.Second, 10
	// badSettings is the agent's exit code for what a restart cannot mend.
	badSettings = 2
)

// Config has the pod's paths of what is installed, and then the node's directories for CNI.
type Config struct {
	Binary, Self, Keys, Networks string
	CNIBin, CNIConf              string
	// Agent is the address of the agent's /livez.
	Agent string
	// Args follow "perch host".
	Args []string
}

// A file is one to install. It is a link if its mode says so.
type file struct {
	path    string
	content []byte
	mode    os.FileMode
}

// Run runs the agent until ctx ends. It needs the node's PID, network and IPC namespaces, and enters the others itself:
// the agent works with the node's runc, CRIU and mounts.
func Run(ctx context.Context, cfg Config) error {
	files, err := cfg.read()
	if err != nil {
		return err
	}
	networks, err := readDir(cfg.Networks, cfg.CNIConf, 0o644)
	if err != nil {
		return err
	}
	if err := isolate(networks); err != nil {
		return fmt.Errorf("keep pods from each other's eth1, which needs nftables: %w", err)
	}
	return spare.Thread(func() error {
		if err := installOnNode(files); err != nil {
			return err
		}
		clear(files)
		go installOnceReady(ctx, cfg.Agent, networks)
		go keepStandingBy(ctx, cfg.Agent) // The node's network must not depend on that.
		return keepRunning(ctx, cfg.Args)
	})
}

// installOnNode leaves the calling thread in the node's namespaces.
func installOnNode(files []file) error {
	if err := enterNode(); err != nil {
		return fmt.Errorf("enter the node's namespaces, which needs hostPID and privilege: %w", err)
	}
	for _, f := range files {
		if err := f.install(); err != nil {
			return err
		}
	}
	return nil
}

// read lists all that the agent needs.
func (cfg Config) read() ([]file, error) {
	program, err := os.ReadFile(cfg.Binary)
	self, selfErr := os.ReadFile(cfg.Self)
	keys, keysErr := readDir(cfg.Keys, keysDir, 0o600)
	return slices.Concat([]file{
		{binary, program, 0o755},
		{standbyBinary, self, 0o755},
		{filepath.Join(filepath.Dir(binary), wrapper.Name), []byte(binary), os.ModeSymlink},
		{filepath.Join(cfg.CNIBin, "perch"), []byte(binary), os.ModeSymlink},
	}, keys), errors.Join(err, selfErr, keysErr)
}

func readDir(from, to string, mode os.FileMode) (files []file, failed error) {
	entries, failed := os.ReadDir(from)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), ".") { // as kubelet's own names in a volume do
			content, err := os.ReadFile(filepath.Join(from, e.Name()))
			files, failed = append(files, file{filepath.Join(to, e.Name()), content, mode}), errors.Join(failed, err)
		}
	}
	return files, failed
}

// install replaces a file in one step, since a runtime may be using it.
func (f file) install() error {
	draft := filepath.Join(filepath.Dir(f.path), ".perch-new")
	err := errors.Join(os.MkdirAll(filepath.Dir(f.path), 0o755), os.RemoveAll(draft))
	if f.mode == os.ModeSymlink {
		err = errors.Join(err, os.Symlink(string(f.content), draft))
	} else {
		err = errors.Join(err, os.WriteFile(draft, f.content, f.mode))
	}
	if err != nil {
		return err
	}
	return os.Rename(draft, f.path)
}

// enterNode changes only the calling thread, and so its children.
func enterNode() error {
	first, err := unix.PidfdOpen(1, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(first) }()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return err
	} else if err := unix.Setns(first, unix.CLONE_NEWNS|unix.CLONE_NEWUTS|unix.CLONE_NEWCGROUP); err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, -20) // packets must not wait behind busy pods
}

// keepRunning restarts the agent sooner than kubelet would, since the node's pods have no network meanwhile.
func keepRunning(ctx context.Context, args []string) error {
	for short := 0; ; {
		cmd := exec.CommandContext(ctx, binary, append([]string{"host", "--cluster", keysDir}, args...)...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		began := time.Now()
		if err := cmd.Start(); err != nil {
			return err
		} else if err := leaveContainer(cmd.Process.Pid); err != nil {
			return fmt.Errorf("take the agent out of its container's cgroups: %w", err)
		}
		err := cmd.Wait()
		if short++; time.Since(began) > shortLife {
			short = 0
		}
		if !wait.For(ctx, restartPause) {
			return nil
		} else if short == shortLives || short > 0 && cmd.ProcessState.ExitCode() == badSettings {
			return fmt.Errorf("the agent does not start: %w", err)
		}
		slog.Warn("the agent has ended, and is restarted", "err", err)
	}
}

// leaveContainer lets what the agent starts outlast this container. A checkpoint that is killed halfway may cost its pod.
func leaveContainer(pid int) error {
	first, err := cgroup.Of(1)
	if err != nil {
		return err
	}
	// A new cpuset of version 1 takes no process.
	own := slices.DeleteFunc(first.At(agentCgroup).Mounted(), func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, "cpuset") })
	for _, c := range own {
		err = errors.Join(err, os.MkdirAll(c.Dir(), 0o755))
	}
	if cpu, found := own.CPU(); found { // Nice counts only within a cgroup, and packets must not wait behind busy pods.
		_ = cpu.SetWeight(agentWeight * cpu.OrdinaryWeight()) // it has none unless kubelet weighs pods
	}
	return errors.Join(err, first.Join(pid), own.Join(pid))
}
