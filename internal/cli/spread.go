package cli

import (
	"context"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

func spreadGroupFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().Func("spread-group", "the `name` of a group whose tasks the store keeps on separate hosts and racks", func(text string) error {
		*name = text
		return addr.CheckSpreadGroup(text)
	})
}

func (a *app) taskSpreadCommand() *cobra.Command {
	var (
		request client.SpreadRequest
		refs    []client.TaskRef
	)
	cmd := &cobra.Command{
		Use:     "spread TASK... (--spread-group NAME | --remove)",
		Short:   "Have drains and moves keep some tasks apart",
		Example: "  perch task spread db-1 db-2 db-3 --spread-group db",
		Args:    tasks(cobra.MinimumNArgs(1), &refs),
	}
	spreadGroupFlag(cmd, &request.SpreadGroup)
	remove := cmd.Flags().Bool("remove", false, "take them out of their groups")
	cmd.MarkFlagsOneRequired("spread-group", "remove")
	cmd.MarkFlagsMutuallyExclusive("spread-group", "remove")
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if request.SpreadGroup == "" && !*remove {
			return usagef("give --spread-group or --remove")
		}
		request.IDs, request.Names = splitRefs(refs)
		if err := s.SetSpreadGroup(ctx, request); err != nil {
			return err
		}
		if *remove {
			return a.result(committed, "Took %s out of any spread group.", count(len(refs), "task"))
		}
		return a.result(committed, "Put %s in the spread group %s.", count(len(refs), "task"), request.SpreadGroup)
	})
}
