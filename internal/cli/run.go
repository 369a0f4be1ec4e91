package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/supervisor"
	"perch.example/perch/internal/task/ownership"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/mover"
)

// detachPatience bounds the clean-up after a program, which an interrupt does not cut short.
const detachPatience = 10 * time.Second

func namespaceDirFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "namespace-dir", os.Getenv("PERCH_NAMESPACE_DIR"),
		"the `directory` that this machine's agents share (default $PERCH_NAMESPACE_DIR, or else under /run/perch)")
}

type runOptions struct {
	dir, host   string
	name        string
	spreadGroup string
	tenant      addr.Tenant
	user        string
	volumes     []string
	privileged  bool
	stdin       bool
	epoch       uint32
	stopping    supervisor.Stopping
	task        client.TaskRef // an existing one
}

func (a *app) runCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run [flags] -- COMMAND [ARG...]",
		Short: "Run any program as a task, in a network namespace",
		Long: "Run a program in a network namespace whose only address, $PERCH_ADDRESS, is a task's. Its TCP\n" +
			"connections last through moves. It needs root, and an agent on this machine with --namespaces.\n\n" +
			"A task that is created for the program ends with it. The program is stopped if its task is\n" +
			"deleted or fenced. Signals are passed on. The exit code is the program's, or 0 once the task\n" +
			"has moved to another machine.\n\n" +
			"The program runs as nobody, who cannot reach the cluster's keys, unless --user names another.\n" +
			"Root cannot mount or enter other namespaces unless it is --privileged, but owns the machine's files.",
		Example: "  perch run --name perf -- iperf3 --server\n  perch run -- iperf3 --client perf",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	flags.StringVar(&o.host, "host", "", "which of this machine's hosts runs the new task (default: the first)")
	flags.Func("address", "use this existing task's `address` or name; it is cut off until the task is on this machine", func(text string) (err error) {
		o.task.ID, o.task.Name, err = addr.ParseTask(text)
		return err
	})
	flags.Uint32Var(&o.epoch, "epoch", 0, "with --address, the task's epoch; if this machine runs that one, the store is not asked")
	flags.StringVar(&o.user, "user", "", "run the program as this `user` or USER:GROUP (default $PERCH_RUN_USER, or else nobody)")
	flags.BoolVar(&o.stdin, "stdin", false, "pass a terminal or socket on to a program that CRIU can move, which reads ahead of it")
	flags.BoolVar(&o.privileged, "privileged", false, "leave the program all of root's capabilities, and the cluster's keys")
	flags.StringArrayVar(&o.volumes, "volume", nil, "a `directory` of the program's own, which CRIU moves with it; may be repeated")
	nameFlag(cmd, &o.name)
	spreadGroupFlag(cmd, &o.spreadGroup)
	tenantFlag(cmd, &o.tenant, "the `tenant` that the new task belongs to (default: the default tenant)")
	stoppingFlags(cmd, &o.stopping)
	cmd.MarkFlagsMutuallyExclusive("user", "privileged")
	cmd.MarkFlagsMutuallyExclusive("host", "address")
	cmd.MarkFlagsMutuallyExclusive("name", "address")
	cmd.MarkFlagsMutuallyExclusive("tenant", "address")
	cmd.MarkFlagsMutuallyExclusive("spread-group", "address")
	namespaceDirFlag(cmd, &o.dir)
	return a.asHost(cmd, func(ctx context.Context, s session, args []string) error { return a.runProgram(ctx, s, o, args) })
}

func (a *app) openMachine(s session, dir string) (*records.Machine, error) {
	if dir == "" {
		dir = a.usualNamespaceDir(s.cluster.ID())
	}
	return records.Open(dir)
}

func (a *app) runProgram(ctx context.Context, s session, o runOptions, args []string) (err error) {
	if o.epoch != 0 && o.task == (client.TaskRef{}) {
		return usagef("--epoch needs --address")
	}
	if _, err := exec.LookPath(args[0]); err != nil {
		return err
	}
	signals := make(chan os.Signal, len(supervisor.Forwarded))
	supervisor.Notify(signals)
	defer signal.Stop(signals)
	machine, err := a.openMachine(s, o.dir)
	if err != nil {
		return err
	}
	confinement := supervisor.Confinement{Privileged: o.privileged, Cluster: s.cluster.Dir()}
	if confinement.Volumes, err = files.NewVolumes(o.volumes); err != nil {
		return usagef("--volume: %v", err)
	}
	named := cmp.Or(o.user, os.Getenv("PERCH_RUN_USER"))
	switch {
	case o.privileged:
	case named == "":
		confinement.User = supervisor.DefaultUser(machine.Dir())
	default:
		if confinement.User, err = supervisor.LookupUser(named); err != nil {
			return usagef("cannot run as %q: %v", named, err)
		}
	}
	if err := confinement.Check(machine.Dir()); err != nil {
		return err
	}
	id, keys := o.task.ID, machine.WithReplicas(s.cluster)
	if o.task.Name != "" {
		store, err := client.New(client.Config{Cluster: keys, Role: s.role, From: ownership.On(machine).Caller(), Patience: s.patience})
		if err != nil {
			return err
		}
		task, err := store.FindTask(ctx, o.task.Name)
		if store.Close(); err != nil {
			return err
		}
		id = task.ID
	}
	namespace, err := netns.NewPrivate()
	if err != nil {
		return err
	}
	defer namespace.Close()
	attachment := netns.Attachment{ID: id, Name: o.name, Tenant: o.tenant, SpreadGroup: o.spreadGroup, Namespace: namespace.Path, Device: "perch0"}
	if id != 0 {
		attachment.Copy, attachment.LeastEpoch = netns.QuotedToken(id), o.epoch
		attachment, err = ownership.On(machine).Claim(ctx, keys, attachment)
	} else {
		attachment, err = ownership.On(machine).Allocate(ctx, keys, o.host, attachment)
	}
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), detachPatience)
		defer cancel()
		// The authority may have been replaced while the program ran.
		keys, err := a.loadCluster()
		if err != nil { // as in the middle of a stage's copying, when the old files still work
			keys = s.cluster
		}
		// The program's exit code matters more.
		if err := ownership.On(machine).Detach(ctx, machine.WithReplicas(keys), attachment); err != nil {
			next := "its agent will delete it"
			if failed := ownership.On(machine).DetachLater(attachment); failed != nil {
				err, next = errors.Join(err, failed), "delete it with `perch task delete`"
			}
			fmt.Fprintf(a.stderr, "perch: %s; %s\n", plain(err.Error()), next)
		}
	}()
	if id == 0 {
		fmt.Fprintf(a.stderr, "perch: running as %v\n", attachment.ID)
	}
	if confinement.User == nil && named == "" && !o.privileged {
		fmt.Fprintln(a.stderr, "perch: warning: the program is root, since CRIU moves no other user without CAP_SYS_RESOURCE; choose with --user")
	}
	var program *supervisor.Process
	task := mover.Task{ID: attachment.ID, Token: attachment.CopyToken(), Dir: machine.Dir()}
	err = namespace.Do(func() (err error) {
		program, err = supervisor.Start(task, confinement, o.stopping, args, o.stdin, a.stdin, a.stdout, a.stderr)
		return err
	})
	if err != nil {
		return err
	}
	return a.follow(ctx, program, signals, machine, attachment)
}

// follow waits for a program to end, and ends it if this command is interrupted or the task is no longer here.
func (a *app) follow(ctx context.Context, program *supervisor.Process, signals <-chan os.Signal, machine *records.Machine, attachment netns.Attachment) error {
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatching()
	removed := make(chan struct{})
	go func() {
		// A burst of notices overflows the watch. A program that was no longer watched would outlive its fencing.
		for attachment.WaitRemoved(watching) != nil {
			if !wait.For(watching, 100*time.Millisecond) {
				return
			}
		}
		close(removed)
	}()
	var kill <-chan time.Time
	stopping := false // it was interrupted before the task had left
	impatient := make(chan os.Signal, 1)
	defer signal.Stop(impatient)
	for interrupted, gone, ended := ctx.Done(), removed, false; !ended; {
		select {
		case sig := <-signals:
			program.Signal(sig.(syscall.Signal))
		case <-interrupted:
			fate, _ := machine.Fate(attachment) // it is asked again below
			interrupted, kill, stopping = nil, time.After(supervisor.StopGrace), fate != records.Moved
			program.Signal(syscall.SIGTERM)
		case <-gone:
			gone, kill = nil, time.After(supervisor.StopGrace)
			program.Signal(syscall.SIGTERM)
		case <-kill:
			program.Signal(syscall.SIGKILL)
			signal.Notify(impatient, os.Interrupt, syscall.SIGTERM)
		case <-impatient:
			program.Abandon()
			return errors.New("gave up on the program's last output, which its reader has not taken")
		case <-program.Ended():
			ended = true
		}
	}
	code, err := program.Result()
	if err != nil {
		return err
	}
	switch fate, err := machine.Fate(attachment); {
	case err != nil:
		return err
	case fate == records.Moved && stopping: // too late to abort the move, and a host may not stop another's task
		return fmt.Errorf("task %v left for another machine before its program could be stopped; stop it with `perch task delete`", attachment.ID)
	case fate == records.Moved:
		supervisor.SayMoved(mover.Task{ID: attachment.ID, Dir: machine.Dir()}, a.stderr)
		if !program.LeftCleanly() {
			return exitStatus(exitFailed)
		}
		return nil
	case fate == records.Removed:
		return fmt.Errorf("task %v was deleted or fenced, so its program was stopped", attachment.ID)
	}
	// The interrupt that ended the program must not cut off its last words, but a further one may.
	lingering, stop := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := attachment.Linger(lingering); err != nil {
		fmt.Fprintf(a.stderr, "perch: %s\n", plain(err.Error()))
		code = cmp.Or(code, exitFailed)
	}
	return exitStatus(code)
}

func superviseCommand() *cobra.Command {
	return &cobra.Command{
		Use: supervisor.Command, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			code, err := supervisor.Main(args)
			return cmp.Or[error](err, exitStatus(code))
		},
	}
}
