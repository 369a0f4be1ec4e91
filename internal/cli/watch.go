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
	Host     *hostRow         `json:"host,omitempty"`
	Kind     string           `json:"kind,omitempty"`
	Name     string           `json:"name,omitempty"`

	CheckpointHost string `json:"checkpoint_host,omitempty"`
}

func newEventJSON(e client.Event) eventJSON {
	row := eventJSON{Revision: e.Revision, Type: e.Type, ID: e.ID, Locator: e.Locator, Epoch: e.Epoch, Kind: e.Kind, Name: e.Name, CheckpointHost: e.CheckpointHost}
	if e.Host != nil {
		row.Host = new(newHostRow(*e.Host))
	}
	return row
}

func (a *app) watchCommand() *cobra.Command {
	var request client.WatchRequest
	var refs []client.TaskRef
	cmd := &cobra.Command{
		Use:   "watch [TASK...]",
		Short: "Print changes as they commit",
		Args:  tasks(cobra.ArbitraryArgs, &refs),
	}
	after := cmd.Flags().Uint64("after", 0, "start after this `revision` (default: the current one)")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		request.IDs, request.Names = splitRefs(refs)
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
			subject, place := "-", "-"
			if e.ID != 0 {
				subject = e.ID.String()
			}
			if e.Host != nil && e.Host.Name != "" {
				subject = e.Host.Name
			}
			if e.Locator != 0 {
				place = e.Locator.String()
			}
			if e.Name != "" {
				place += " " + e.Name
			}
			if e.CheckpointHost != "" {
				place += " checkpoint:" + e.CheckpointHost
			}
			if err := a.result(newEventJSON(e), "%-8d %-16s %-24s %s", e.Revision, strings.ReplaceAll(string(e.Type), "_", " "), subject, place); err != nil {
				return err
			}
		}
		return nil
	})
}
