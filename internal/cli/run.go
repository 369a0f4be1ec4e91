package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/internal/local"
	"perch.example/perch/internal/netns"
)

const (
	// stopGrace is how long a program has between SIGTERM and SIGKILL.
	stopGrace = 10 * time.Second
	// detachPatience bounds the clean-up after a program, which an interrupt does not cut short.
	detachPatience = 10 * time.Second
)

func namespaceDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "namespace-dir", os.Getenv("PERCH_NAMESPACE_DIR"),
		"the `directory` that this machine's agents share (default $PERCH_NAMESPACE_DIR, or else under /run/perch)")
}

type runOptions struct {
	dir, host string
	id        addr.ID
}

func (a *app) runCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run [flags] -- COMMAND [ARG...]",
		Short: "Run any program as a task, in a network namespace",
		Long: "Run a program in a network namespace whose only address, $PERCH_ADDRESS, is a task's. Its TCP\n" +
			"connections last through moves. It needs root, and an agent on this machine with --namespaces.\n\n" +
			"A task that is created for the program ends with it. The program is stopped if its task is\n" +
			"deleted, fenced or moved to another machine. The exit code is the program's.",
		Example: "  perch run -- iperf3 --server\n  perch run -- iperf3 --client fd70:6572:6368::1",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVar(&o.host, "host", "", "which of this machine's hosts runs the new task (default: the first)")
	flags.Func("address", "use this existing task's `address`; it is cut off until the task is on this machine", func(text string) (err error) {
		o.id, err = addr.ParseID(text)
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("host", "address")
	namespaceDirFlag(cmd, &o.dir)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error { return a.runProgram(ctx, s, o, args) })
}

func (a *app) openMachine(s session, dir string) (*netns.Machine, error) {
	switch {
	case dir != "":
	case a.namedCluster() != "":
		dir = netns.DefaultDir(s.cluster.ID())
	default:
		home, err := local.DefaultHome()
		if err != nil {
			return nil, err
		}
		dir = home.NamespaceDir()
	}
	return netns.Open(dir)
}

func (a *app) runProgram(ctx context.Context, s session, o runOptions, args []string) (err error) {
	if _, err := exec.LookPath(args[0]); err != nil {
		return err
	}
	machine, err := a.openMachine(s, o.dir)
	if err != nil {
		return err
	}
	namespace, err := netns.NewPrivate()
	if err != nil {
		return err
	}
	defer namespace.Close()
	attachment := netns.Attachment{ID: o.id, Namespace: namespace.Path, Device: "perch0"}
	if o.id != 0 {
		attachment, err = machine.Attach(attachment)
	} else {
		attachment, err = machine.Allocate(ctx, s.Client, o.host, attachment)
	}
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), detachPatience)
		defer cancel()
		// The program's exit code matters more.
		if err := machine.Detach(ctx, s.Client, attachment); err != nil {
			fmt.Fprintf(a.stderr, "perch: %s; delete it with `perch task delete`\n", plain(errors.Join(err, machine.Unplug(attachment)).Error()))
		}
	}()
	if o.id == 0 {
		fmt.Fprintf(a.stderr, "perch: running as %v\n", attachment.ID)
	}
	return a.supervise(ctx, namespace, attachment, args)
}

// supervise runs a program until it ends, is interrupted, or loses its task.
func (a *app) supervise(ctx context.Context, namespace *netns.Private, attachment netns.Attachment, args []string) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	errGone := fmt.Errorf("task %v was deleted, fenced or moved to another machine, so its program was stopped", attachment.ID)
	go func() {
		if attachment.WaitRemoved(ctx) == nil {
			stop(errGone)
		}
	}()
	program := exec.CommandContext(ctx, args[0], args[1:]...)
	program.Env = append(os.Environ(), "PERCH_ADDRESS="+attachment.ID.String())
	program.Stdin, program.Stdout, program.Stderr = a.stdin, a.stdout, a.stderr
	program.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	program.Cancel, program.WaitDelay = func() error { return program.Process.Signal(syscall.SIGTERM) }, stopGrace
	if err := namespace.Do(program.Start); err != nil {
		return err
	}
	err := program.Wait()
	switch state := program.ProcessState; {
	case errors.Is(context.Cause(ctx), errGone):
		return errGone
	case state == nil:
		return err
	case state.Sys().(syscall.WaitStatus).Signaled():
		return exitStatus(128 + state.Sys().(syscall.WaitStatus).Signal())
	default:
		attachment.Linger(ctx)
		return exitStatus(state.ExitCode())
	}
}
