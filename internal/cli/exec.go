package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/supervisor"
	"perch.example/perch/internal/task/records"
)

func (a *app) execCommand() *cobra.Command {
	var (
		dir  string
		refs []client.TaskRef
	)
	cmd := &cobra.Command{
		Use:   "exec TASK -- COMMAND [ARG...]",
		Short: "Run a command in a task's network",
		Long: "Run one of this machine's commands in the network namespace of a task that is here, with its\n" +
			"address, tenant and names. It needs root, and the command keeps the caller's rights and files.\n\n" +
			"The command does not move with the task, and is ended if that leaves. The exit code is the command's.",
		Example: "  perch exec db -- ss -tn\n  perch exec db@acme -- tcpdump -ni perch0",
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) < 2 {
				return errors.New("give a task and a command")
			}
			return tasks(cobra.ArbitraryArgs, &refs)(cmd, args[:1])
		},
	}
	namespaceDirFlag(cmd, &dir)
	return a.asHost(cmd, func(ctx context.Context, s session, args []string) error {
		machine, err := a.openMachine(s, dir)
		if err != nil {
			return err
		}
		id := refs[0].ID
		if id == 0 {
			task, err := s.FindTask(ctx, refs[0].Name)
			if err != nil {
				return err
			}
			id = task.ID
		}
		err = a.visit(ctx, machine, id, args[1:])
		if errors.Is(err, netns.ErrNotAttached) {
			return fmt.Errorf("%w; `perch task get %v` names its host and kind", err, id)
		}
		return err
	})
}

func (a *app) visit(ctx context.Context, machine *records.Machine, id addr.ID, args []string) error {
	attachment, err := machine.Find(id)
	if err != nil {
		return err
	}
	namespace, err := attachment.OpenNamespace()
	if namespace == nil {
		return cmp.Or(err, netns.ErrNotAttached)
	}
	defer func() { _ = namespace.Close() }()
	here, left := context.WithCancel(context.WithoutCancel(ctx)) // an interrupt is the command's to act on
	defer left()
	hasLeft := func() bool { // a namespace that a move made keeps its device, and loses only its record
		fate, err := machine.Fate(attachment)
		return err == nil && fate != records.Attached || !attachment.Exists()
	}
	go func() {
		for wait.For(here, 200*time.Millisecond) {
			if hasLeft() {
				left()
			}
		}
	}()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	defer signal.Stop(signals)
	cmd := exec.CommandContext(here, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "PERCH_ADDRESS="+id.String())
	cmd.Stdin, cmd.Stdout, cmd.Stderr = a.stdin, a.stdout, a.stderr
	modes := foregroundModes(a.stdin)
	mounts, err := supervisor.Visit(namespace, machine.Dir(), cmd)
	if err != nil {
		return err
	}
	defer func() { _ = mounts.Close() }()
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case sig := <-signals:
			_ = cmd.Process.Signal(sig) // it may have just ended
		case err := <-ended:
			if gone := hasLeft(); gone && err == nil {
				return netns.EndVisitors(mounts)
			} else if gone {
				return errors.Join(fmt.Errorf("task %v has left this machine, or ended", id), netns.EndVisitors(mounts), restoreModes(a.stdin, modes))
			} else if cmd.ProcessState == nil {
				return err
			}
			return exitStatus(supervisor.ExitCode(cmd))
		}
	}
}

// foregroundModes returns nil unless the input is a terminal that is this job's to set, or was that of a job that has ended.
func foregroundModes(input io.Reader) *term.State {
	f, is := input.(*os.File)
	if !is {
		return nil
	}
	job, err := unix.IoctlGetUint32(int(f.Fd()), unix.TIOCGPGRP)
	if err != nil || int(job) != unix.Getpgrp() && !errors.Is(unix.Kill(-int(job), 0), unix.ESRCH) {
		return nil
	}
	modes, _ := term.GetState(int(f.Fd())) // or it has hung up
	return modes
}

// restoreModes does for a killed command what it would have done as it ended.
func restoreModes(input io.Reader, modes *term.State) error {
	if modes == nil || foregroundModes(input) == nil {
		return nil
	}
	signal.Ignore(unix.SIGTTOU) // a killed shell has not given the terminal back
	return term.Restore(int(input.(*os.File).Fd()), modes)
}
