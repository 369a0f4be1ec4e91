// Package cli is the perch command: its flags, output and exit codes.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// An app is one run of the command line.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	clusterDir string
	json       bool
	settings   []setting // of a node
	started    bool      // the arguments were accepted
}

// Main runs the command line with some extra commands, and returns the exit code.
//
// A command's context ends on SIGINT or SIGTERM. If its error has a method
// ExitCode() int, that chooses the code; an error with no text prints nothing.
func Main(extra ...*cobra.Command) int {
	// The signals stay caught until the process ends, or a late one would replace its exit code.
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	a := &app{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	return a.run(ctx, os.Args[1:], extra...)
}

func (a *app) run(ctx context.Context, args []string, extra ...*cobra.Command) int {
	root := a.rootCommand(args, extra)
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if !a.started {
		err = usageError{err}
	}
	return a.reportError(cmd, err)
}

func (a *app) rootCommand(line []string, extra []*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "perch",
		Short: "Permanent addresses for tasks that move between machines",
		Long: "Perch gives each task one permanent address, and keeps its streams open while it moves.\n\n" +
			"Exit codes: 0 done, 1 failed or needs attention, 2 bad usage, 3 refused,\n" +
			"4 unknown (repeat with --request-id), 5 move aborted, 6 task lost.",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return a.checkFlags(cmd, line) },
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	flags := root.PersistentFlags()
	flags.StringVar(&a.clusterDir, "cluster", "", "the cluster's `directory` (default $PERCH_CLUSTER, or else the local cluster)")
	flags.BoolVar(&a.json, "json", false, "print JSON, one object a line")
	for _, cmd := range extra {
		cmd.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
			if flags.Changed("cluster") || flags.Changed("json") {
				return fmt.Errorf("%s takes neither --cluster nor --json", cmd.Name())
			}
			return a.checkFlags(cmd, line)
		}
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			if !cmd.Runnable() { // Cobra would answer a mistyped subcommand with help, and exit 0
				cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
			}
			root.AddCommand(cmd)
		}
	}
	group("On this machine:", append(extra, a.upCommand(), a.downCommand(), a.runCommand(), a.execCommand(), a.copiesCommand())...)
	group("Operate a cluster:", a.statusCommand(), a.traceCommand(), a.topCommand(), a.taskCommand(), a.tenantCommand(), a.moveCommand(), a.drainCommand(), a.drainsCommand(), a.watchCommand(),
		a.streamCommand(), a.cordonCommand(), a.uncordonCommand(), a.schedulerCommand())
	group("Run and manage nodes:", a.keygenCommand(), a.keysCommand(), a.storeCommand(), a.replicaCommand(), a.upgradeCommand(), a.backupCommand(), a.routerCommand(), a.hostCommand(), a.gatewayCommand())
	root.AddCommand(a.versionCommand(), superviseCommand())
	a.markStart(root)
	readDecimals(root)
	return root
}

// markStart makes every command note when it begins to run. Cobra has no other
// way to tell its own complaints about usage from a command's failure.
func (a *app) markStart(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			a.started = true
			return run(cmd, args)
		}
	}
	for _, child := range cmd.Commands() {
		a.markStart(child)
	}
}
