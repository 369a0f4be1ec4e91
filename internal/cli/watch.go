package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

type eventJSON struct {
	Revision addr.Revision    `json:"revision"`
	Type     client.EventType `json:"event"`
	ID       addr.ID          `json:"address,omitzero"`
	Locator  addr.Locator     `json:"locator,omitzero"`
	Epoch    uint32           `json:"epoch,omitzero"`
}

func (a *app) watchCommand() *cobra.Command {
	var request client.WatchRequest
	cmd := &cobra.Command{
		Use:   "watch [ADDRESS...]",
		Short: "Print changes as they commit",
		Args:  addresses(cobra.ArbitraryArgs, allArguments, &request.IDs),
	}
	after := cmd.Flags().Uint64("after", 0, "start after this `revision` (default: the current one)")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if cmd.Flags().Changed("after") {
			request.After = new(addr.Revision(*after))
		}
		for e, err := range s.Watch(ctx, request) {
			if ctx.Err() != nil {
				return nil // an interrupt is how a watch ends
			}
			if err != nil {
				return err
			}
			task, place := "-", "-"
			if e.ID != 0 {
				task = e.ID.String()
			}
			if e.Locator != 0 {
				place = e.Locator.String()
			}
			if err := a.result(eventJSON(e), "%-8d %-16s %-24s %s", e.Revision, strings.ReplaceAll(string(e.Type), "_", " "), task, place); err != nil {
				return err
			}
		}
		return nil
	})
}
