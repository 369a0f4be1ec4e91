// Package cli is the perch command: its flags, output and exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command line with some extra commands, and returns the exit code.
//
// A command's context ends on SIGINT or SIGTERM. If its error has a method
// ExitCode() int, that chooses the code; an error with no text prints nothing.
// Bad usage exits 2, and any other error 1.
func Main(extra ...*cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:           "perch",
		Short:         "Permanent addresses for tasks that move between machines",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(extra...)
	started := false
	root.PersistentPreRun = func(*cobra.Command, []string) { started = true }
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if err.Error() != "" {
		fmt.Fprintln(os.Stderr, "perch:", err)
	}
	var coded interface{ ExitCode() int }
	switch {
	case errors.As(err, &coded):
		return coded.ExitCode()
	case !started:
		return 2
	}
	return 1
}
