package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
)

type changeRow struct {
	eventJSON
	Host string    `json:"host,omitempty"`
	Time time.Time `json:"time,omitzero"`
}

func (r changeRow) cells() []any {
	var when, epoch string
	if !r.Time.IsZero() {
		when = r.Time.Format(time.RFC3339)
	}
	if r.Epoch != 0 {
		epoch = fmt.Sprint(r.Epoch)
	}
	return []any{when, r.Revision, strings.ReplaceAll(string(r.Type), "_", " "), r.Host, r.Locator, epoch}
}

func (a *app) taskHistoryCommand() *cobra.Command {
	var ids []addr.ID
	cmd := &cobra.Command{
		Use:   "history ADDRESS",
		Short: "List a task's recent moves",
		Long:  "List a task's recent moves and other changes, oldest first. It works without a majority.",
		Args:  addresses(cobra.ExactArgs(1), 1, &ids),
	}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		h, err := s.TaskHistory(ctx, ids[0])
		if err != nil {
			return err
		}
		if h.After > 0 {
			fmt.Fprintf(a.stderr, "perch: changes up to revision %d are not listed\n", h.After)
		}
		if !h.FromLeader {
			fmt.Fprintf(a.stderr, "perch: no leader answered, so changes after revision %d may be missing\n", h.Through)
		}
		rows := make([]changeRow, len(h.Changes))
		for i, c := range h.Changes {
			rows[i] = changeRow{eventJSON(c.Event), c.Host, c.Time.UTC()}
		}
		return printSlice(a, []string{"TIME", "REVISION", "EVENT", "HOST", "LOCATOR", "EPOCH"}, rows...)
	})
}
