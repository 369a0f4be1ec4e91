package cli

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/wait"
)

// A topRow has totals, or rates a second.
type topRow struct {
	Address    addr.ID     `json:"address"`
	Name       string      `json:"name,omitempty"`
	Tenant     addr.Tenant `json:"tenant,omitempty"`
	BytesIn    uint64      `json:"bytes_in"`
	BytesOut   uint64      `json:"bytes_out"`
	PacketsIn  uint64      `json:"packets_in"`
	PacketsOut uint64      `json:"packets_out"`
	Drops      uint64      `json:"drops"`
	Peers      []string    `json:"peers,omitempty"`
}

func (r topRow) cells() []any {
	return []any{r.Address, r.Name, r.Tenant, r.BytesIn, r.BytesOut, r.PacketsIn, r.PacketsOut, r.Drops, strings.Join(r.Peers, " ")}
}

// newTopRow gives what a task has done between two readings, for each of so many seconds.
func newTopRow(was, is client.TaskTraffic, seconds float64) topRow {
	if is.PacketsIn < was.PacketsIn || is.PacketsOut < was.PacketsOut { // its counts have started again
		was = client.TaskTraffic{}
	}
	rate := func(was, is uint64) uint64 { return uint64(math.Ceil(float64(is-min(was, is)) / seconds)) }
	r := topRow{
		Address: is.ID, Name: is.Name, Tenant: is.Tenant, BytesIn: rate(was.BytesIn, is.BytesIn), BytesOut: rate(was.BytesOut, is.BytesOut),
		PacketsIn: rate(was.PacketsIn, is.PacketsIn), PacketsOut: rate(was.PacketsOut, is.PacketsOut), Drops: rate(was.Drops, is.Drops),
	}
	for _, p := range is.Peers {
		if !slices.Contains(was.Peers, p) {
			r.Peers = append(r.Peers, cmp.Or(p.Name, p.ID.String()))
		}
	}
	return r
}

func (a *app) topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "top HOST",
		Short:   "Show the traffic, drops and busiest peers of each task on a host",
		Example: "  perch top host-0\n  watch -n 0 perch top host-0",
		Args:    cobra.ExactArgs(1),
	}
	over := cmd.Flags().Duration("over", time.Second, "how long to measure the rates for")
	totals := cmd.Flags().Bool("totals", false, "show the totals since each task came to the host, in place of rates")
	cmd.MarkFlagsMutuallyExclusive("over", "totals")
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		if *over <= 0 {
			return usagef("--over must be more than zero")
		}
		latest, err := s.Traffic(ctx, args[0])
		first, seconds, unit := make(map[addr.ID]client.TaskTraffic), 1.0, ""
		if began := time.Now(); err == nil && !*totals {
			for _, t := range latest {
				first[t.ID] = t
			}
			wait.For(ctx, *over)
			latest, err = s.Traffic(ctx, args[0])
			seconds, unit = time.Since(began).Seconds(), "/S"
		}
		if err != nil {
			return err
		}
		rows := make([]topRow, len(latest))
		for i, t := range latest {
			rows[i] = newTopRow(first[t.ID], t, seconds)
		}
		slices.SortStableFunc(rows, func(x, y topRow) int { return cmp.Compare(y.BytesIn+y.BytesOut, x.BytesIn+x.BytesOut) })
		header := []string{"ADDRESS", "NAME", "TENANT", "BYTES-IN" + unit, "BYTES-OUT" + unit, "PACKETS-IN" + unit, "PACKETS-OUT" + unit, "DROPS" + unit, "PEERS"}
		return printSlice(a, header, rows...)
	})
}
