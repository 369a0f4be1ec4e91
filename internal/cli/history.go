package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

type changeRow struct {
	eventJSON
	Host       string        `json:"host,omitempty"`
	Time       time.Time     `json:"time,omitzero"`
	Caller     string        `json:"caller,omitempty"`
	RequestID  string        `json:"request_id,omitempty"`
	Term       uint64        `json:"term,omitempty"`
	Drain      string        `json:"drain,omitempty"`
	Cause      client.Cause  `json:"cause,omitempty"`
	Detail     string        `json:"detail,omitempty"`
	FrozenUs   int64         `json:"frozen_us,omitempty"`
	Cold       bool          `json:"cold,omitempty"`
	Engine     client.Engine `json:"engine,omitempty"`
	NotStandby string        `json:"not_standby,omitempty"`
}

func (r changeRow) cells() []any {
	var when, epoch, frozen string
	if !r.Time.IsZero() {
		when = r.Time.Format(time.RFC3339)
	}
	if r.Epoch != 0 {
		epoch = fmt.Sprint(r.Epoch)
	}
	if r.FrozenUs != 0 {
		frozen = fmt.Sprint(time.Duration(r.FrozenUs) * time.Microsecond)
	}
	request := r.RequestID
	if r.Drain != "" {
		request = "drain " + r.Drain
	}
	event := strings.ReplaceAll(string(r.Type), "_", " ")
	if r.Cold {
		event += " (cold)"
	}
	detail := r.Detail
	if r.Engine != "" {
		detail = strings.TrimSuffix(fmt.Sprintf("by %s: %s", r.Engine, r.NotStandby), ": ")
	}
	return []any{when, r.Revision, event, r.Host, r.Locator, epoch, r.Caller, request, frozen, detail, r.Name}
}

func (a *app) taskHistoryCommand() *cobra.Command {
	var refs []client.TaskRef
	cmd := &cobra.Command{
		Use:   "history TASK",
		Short: "List a task's recent moves",
		Long:  "List a task's recent moves and other changes, oldest first. It works without a majority.",
		Args:  tasks(cobra.ExactArgs(1), &refs),
	}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		h, err := s.FindHistory(ctx, refText(refs[0]))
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
			rows[i] = changeRow{newEventJSON(c.Event), c.Host, c.Time.UTC(), c.Caller, c.RequestID, c.Term, c.Drain, c.Cause, c.Detail, c.Frozen.Microseconds(), c.Cold, c.Engine, c.NotStandby}
		}
		return printSlice(a, []string{"TIME", "REVISION", "EVENT", "HOST", "LOCATOR", "EPOCH", "CALLER", "REQUEST", "FROZEN", "CAUSE", "NAME"}, rows...)
	})
}
