package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

func (a *app) schedulerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "scheduler", Short: "Show or change who is in charge, who places tasks, and how many hosts may be drained"}
	cmd.AddCommand(a.schedulerGetCommand(), a.beginTermCommand(), a.placementCommand(), a.budgetCommand())
	return cmd
}

type schedulerRow struct {
	Term              uint64 `json:"term"`
	Holder            string `json:"holder"`
	ExplicitPlacement bool   `json:"explicit_placement"`
	HostBudget        int    `json:"host_budget"`
	HostsOut          int    `json:"hosts_out"`
}

func (r schedulerRow) cells() []any {
	placement, budget := "store", "none"
	if r.ExplicitPlacement {
		placement = "explicit"
	}
	if r.HostBudget > 0 {
		budget = strconv.Itoa(r.HostBudget)
	}
	return []any{r.Term, r.Holder, placement, budget, r.HostsOut}
}

func (a *app) schedulerGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get", Short: "Show the term in force, and the settings for placement and drains", Args: cobra.NoArgs}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		scheduler, err := s.GetScheduler(ctx)
		if err != nil {
			return err
		}
		return printSlice(a, []string{"TERM", "HOLDER", "PLACEMENT", "BUDGET", "OUT"}, schedulerRow(scheduler))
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

func (a *app) budgetCommand() *cobra.Command {
	var request client.BudgetRequest
	cmd := &cobra.Command{
		Use: "budget {HOSTS | none}", Short: "Limit how many hosts may be draining or drained at once",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) (err error) {
			if args[0] == "none" {
				return nil
			}
			if request.Hosts, err = strconv.Atoi(args[0]); err != nil || request.Hosts < 1 {
				return fmt.Errorf("the budget must be a whole number of hosts, of at least 1, or none; not %.40q", args[0])
			}
			return nil
		}),
	}
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		if err := s.SetHostBudget(ctx, request); err != nil {
			return err
		}
		return a.result(committed, "The budget of hosts is now: %s.", args[0])
	})
}

const termFlag = "expect-term"
