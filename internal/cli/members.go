package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

func (a *app) replicaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replica",
		Short: "List, add, replace and remove the store's replicas",
		Long: "Change the store's members, one at a time. Start a newcomer first, with `perch store --join`.\n" +
			"A change that would leave no running majority is refused. Once a change has succeeded, the old replica may be stopped.",
	}
	cmd.AddCommand(
		a.changeReplicas("list", "List the members", 0, nil),
		a.changeReplicas("add IP:PORT", "Add a replica, once it has caught up", 1,
			func(at []addr.Locator) client.ReplicaChange { return client.ReplicaChange{Add: at[0]} }),
		a.changeReplicas("replace OLD NEW", "Give one replica's seat to another, once that has caught up", 2,
			func(at []addr.Locator) client.ReplicaChange { return client.ReplicaChange{Remove: at[0], Add: at[1]} }),
		a.changeReplicas("remove IP:PORT", "Remove a replica, or cancel its addition", 1,
			func(at []addr.Locator) client.ReplicaChange { return client.ReplicaChange{Remove: at[0]} }),
	)
	return cmd
}

// changeReplicas makes a command that takes n addresses and prints the members. A nil change only lists them.
func (a *app) changeReplicas(use, short string, n int, change func([]addr.Locator) client.ReplicaChange) *cobra.Command {
	var named []addr.Locator
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.MatchAll(cobra.ExactArgs(n), func(_ *cobra.Command, args []string) (err error) {
		named, err = parseLocators(args)
		return err
	})}
	save := cmd.Flags().Bool("save", false, "write the members to this cluster directory's cluster.yaml")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) (err error) {
		var members []addr.Locator
		if change != nil {
			members, err = s.ChangeReplicas(ctx, change(named))
		} else if _, err = s.Leader(ctx); err == nil {
			members = s.Replicas()
		}
		if err != nil {
			return err
		}
		note := ""
		if *save {
			if err := cluster.SaveReplicas(s.cluster.Dir(), members); err != nil {
				return fmt.Errorf("the replicas are %s, but that could not be saved: %w", joinLocators(members), err)
			}
		} else if !slices.Equal(members, slices.Sorted(slices.Values(s.cluster.Replicas))) {
			note = " cluster.yaml lists others; `perch replica list --save` brings it up to date."
		}
		return a.result(struct {
			Replicas []addr.Locator `json:"replicas"`
		}{members}, "The replicas are %s.%s", joinLocators(members), note)
	})
}

// memberStatuses asks each member of the store for its status. It starts from
// cluster.yaml, which may be out of date.
func memberStatuses(ctx context.Context, s session) []client.Status {
	known := make(map[addr.Locator]client.Status)
	for members := s.cluster.Replicas; ; {
		statuses := make([]client.Status, len(members))
		var asking sync.WaitGroup
		for i, at := range members {
			var asked bool
			if statuses[i], asked = known[at]; asked {
				continue
			}
			asking.Go(func() {
				var err error
				if statuses[i], err = s.Status(ctx, at); err != nil {
					statuses[i].Replica = client.ReplicaStatus{Locator: at, Role: unreachable, WaitingFor: cmp.Or(errors.Unwrap(err), err).Error()}
				}
			})
		}
		asking.Wait()
		before := len(known)
		for i, at := range members {
			known[at] = statuses[i]
		}
		if members = bestStatus(statuses).Replicas; len(members) == 0 || len(known) == before {
			return statuses
		}
	}
}
