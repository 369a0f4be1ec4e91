package machine

import (
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"perch.example/perch/harness/bench/node"
)

// self stays valid even if the program's file is replaced in mid-run.
const self = "/proc/self/exe"

// ChildCommands returns the hidden subcommands of `perch bench` that a machine starts its processes with.
func ChildCommands() []*cobra.Command {
	hidden := func(use string, args cobra.PositionalArgs, run func(cmd *cobra.Command, args []string) error) *cobra.Command {
		return &cobra.Command{Use: use, Hidden: true, Args: args, RunE: run}
	}
	return []*cobra.Command{
		hidden("node NAME", cobra.ExactArgs(1), func(*cobra.Command, []string) error {
			signal.Reset(os.Interrupt, syscall.SIGTERM)
			return node.Serve()
		}),
		hidden("janitor PARENT...", cobra.MinimumNArgs(1), func(cmd *cobra.Command, parents []string) error {
			signal.Ignore(syscall.SIGPIPE)
			return janitor(parents, cmd.InOrStdin(), cmd.OutOrStdout())
		}),
		hidden("hog LOOPS DURATION", cobra.ExactArgs(2), func(cmd *cobra.Command, args []string) error {
			return hog(cmd.Context(), args[0], args[1])
		}),
	}
}

// child returns one of ChildCommands, on this many cores; 0 leaves that to Go.
func child(cores int, args ...string) *exec.Cmd {
	cmd := &exec.Cmd{
		Path: self, Args: append([]string{"perch-bench", "bench"}, args...), Env: os.Environ(),
		// A group of its own keeps the terminal's Ctrl-C for the coordinator.
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	}
	if cores > 0 {
		cmd.Env = append(cmd.Env, "GOMAXPROCS="+strconv.Itoa(cores))
	}
	return cmd
}

// spawns feeds goroutines that keep their threads for good. The kernel sends a child its parent-death
// signal when the thread that forked it ends, and that signal is what ends even a stopped child.
var spawns = sync.OnceValue(func() chan<- func() {
	jobs := make(chan func())
	for range min(runtime.NumCPU(), 8) {
		go func() {
			runtime.LockOSThread()
			for job := range jobs {
				unfavoured(job)
			}
		}()
	}
	return jobs
})

// startChild starts a child that ends with this process.
func startChild(cmd *exec.Cmd) error {
	started := make(chan error)
	spawns() <- func() { started <- cmd.Start() }
	return <-started
}
