package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func (a *app) moveCommand() *cobra.Command {
	var (
		request client.MoveRequest
		refs    []client.TaskRef
	)
	cmd := &cobra.Command{
		Use:     "move TASK",
		Short:   "Move a task to another host, with its streams open",
		Example: "  perch move fd70:6572:6368::1 --to host-3",
		Args:    tasks(cobra.ExactArgs(1), &refs),
	}
	cmd.Flags().StringVar(&request.To, "to", "", "the target `host` (default: the store chooses)")
	excludeRacksFlag(cmd, &request.ExcludeRacks)
	expectVersionFlag(cmd, &request.ExpectedVersion)
	cmd.Flags().BoolVar(&request.Cold, "cold", false, "stop the task, and start it afresh at the target; its connections end")
	maxStallFlag(cmd, &request.MaxStall, maxStallUsage)
	cmd.MarkFlagsMutuallyExclusive("cold", "max-stall")
	cancel := cmd.Flags().Bool("cancel", false, "cancel the task's open move instead")
	for _, other := range []string{"to", "exclude-rack", "expect-version", "cold", "max-stall"} {
		cmd.MarkFlagsMutuallyExclusive("cancel", other)
	}
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		request.ID, request.Name = refs[0].ID, refs[0].Name
		if *cancel {
			if err := s.CancelMove(ctx, client.CancelMoveRequest{RequestID: request.RequestID, ID: request.ID, Name: request.Name}); err != nil {
				return err
			}
			return a.result(committed, "Cancelled the move of %v.", refText(refs[0]))
		}
		began := time.Now()
		moved, err := s.Move(ctx, request)
		if failed, is := errors.AsType[*client.Error](err); is && moved.Frozen > 0 {
			failed.Detail += fmt.Sprintf(" (the task was frozen for %s)", stallText(moved.Frozen))
			return frozenError{err, moved.Frozen}
		}
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			MoveID   addr.Revision `json:"move_id"`
			From     string        `json:"from"`
			To       string        `json:"to"`
			Task     taskRow       `json:"task"`
			FrozenUs int64         `json:"frozen_us,omitempty"`
		}{committed, moved.MoveID, moved.From, moved.To, newTaskRow(moved.Task), moved.Frozen.Microseconds()},
			"Moved %v from %s to %s in %v (version %d).", refText(refs[0]), moved.From, moved.To, since(began), moved.Task.Version)
	})
}

// A frozenError is that of a move which had frozen its task before it failed.
type frozenError struct {
	error
	frozen time.Duration
}

func (e frozenError) Unwrap() error { return e.error }

func excludeRacksFlag(cmd *cobra.Command, racks *[]string) {
	cmd.Flags().StringSliceVar(racks, "exclude-rack", nil, "`racks` that the store must not choose from")
}

func since(t time.Time) time.Duration { return time.Since(t).Round(time.Millisecond) }
