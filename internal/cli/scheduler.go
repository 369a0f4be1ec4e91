package cli

import (
	"context"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

func (a *app) schedulerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "scheduler", Short: "Show or change who is in charge, and who places tasks"}
	cmd.AddCommand(a.schedulerGetCommand(), a.beginTermCommand(), a.placementCommand())
	return cmd
}

type schedulerRow struct {
	Term              uint64 `json:"term"`
	Holder            string `json:"holder"`
	ExplicitPlacement bool   `json:"explicit_placement"`
}

func (r schedulerRow) cells() []any {
	if r.ExplicitPlacement {
		return []any{r.Term, r.Holder, "explicit"}
	}
	return []any{r.Term, r.Holder, "store"}
}

func (a *app) schedulerGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get", Short: "Show the term in force, and the setting for placement", Args: cobra.NoArgs}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		scheduler, err := s.GetScheduler(ctx)
		if err != nil {
			return err
		}
		return printSlice(a, []string{"TERM", "HOLDER", "PLACEMENT"}, schedulerRow(scheduler))
	})
}

func (a *app) beginTermCommand() *cobra.Command {
	var request client.TermRequest
	cmd := &cobra.Command{Use: "begin-term HOLDER", Short: "Begin a term, so that writes in every earlier one are refused", Args: cobra.ExactArgs(1)}
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		request.Holder = args[0]
		if term, _ := cmd.Flags().GetUint64(termFlag); term != 0 {
			request.Previous = &term
		}
		term, err := s.BeginTerm(ctx, request)
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			Term uint64 `json:"term"`
		}{committed, term}, "%s holds term %d.", request.Holder, term)
	})
}

func (a *app) placementCommand() *cobra.Command {
	var request client.PlacementRequest
	cmd := &cobra.Command{
		Use: "placement {explicit | store}", Short: "Forbid the store to choose hosts for tasks, or allow it again",
		ValidArgs: []string{"explicit", "store"}, Args: cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		request.Explicit = args[0] == "explicit"
		if err := s.SetPlacement(ctx, request); err != nil {
			return err
		}
		return a.result(committed, "Placement is now: %s.", args[0])
	})
}

const termFlag = "expect-term"
