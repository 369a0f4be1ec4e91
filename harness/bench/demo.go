package bench

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

// DemoCommand returns `perch demo`.
func DemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo [rack|server]",
		Short: "Drain and kill a rack under live streams, and then move a real server",
		Long: "Drain and kill a rack under live streams, on a small local cluster. Then move a real server in a\n" +
			"container, and show its pause. That needs root, containerd, runc, CRIU and iproute2, and is left out\n" +
			"if this machine cannot run it. An argument plays only that part.",
		ValidArgs: []string{"rack", "server"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		RunE: runE(func(cmd *cobra.Command, args []string) error {
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			switch {
			case len(args) == 0:
				return demoBoth(ctx, out)
			case args[0] == "rack":
				return demoRack(ctx, out)
			}
			return demoServer(ctx, out)
		}),
	}
}

func demoBoth(ctx context.Context, out io.Writer) error {
	if err := demoRack(ctx, out); err != nil {
		return err
	}
	_, _ = fmt.Fprintln(out)
	err := demoServer(ctx, out)
	if errors.Is(err, errBroken) || ctx.Err() != nil {
		return err
	}
	if err != nil {
		sayLeftOut(out, err)
	}
	_, err = fmt.Fprint(out, "\nNext: `perch up` starts a cluster to try by hand, and `perch bench` plays larger scenarios.\n")
	return err
}

func demoRack(ctx context.Context, out io.Writer) error {
	s, err := scenario.Parse(demoScenario)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(out, "Every task on rack 1 is about to move while its streams are open, and then the rack's\n"+
		"hosts are killed. Each node is a process on this machine, with its own sockets.\n\n")
	report, err := Run(ctx, s, Options{Progress: out})
	if err != nil {
		return err
	}
	if !report.OK {
		return new(outputs).write(out, report)
	}
	return writeDemo(out, s, report.Report)
}

func writeDemo(w io.Writer, s *scenario.Scenario, r *judge.Report) error {
	var b bytes.Buffer
	fmt.Fprintf(&b, "\n%d tasks moved and kept their addresses. Of %d messages on %d streams, %d were echoed,\n"+
		"in order and once each. Every promise held.\n\n", r.Moves.Committed, r.Messages.Sent, r.Streams.Opened, r.Messages.Echoed)
	b.WriteString("The longest round trip that each stream saw around a move (the promise is 2000 ms):\n\n")
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintf(table, "  streams\t%10s%10s%10s\n", "median", "p99", "worst")
	row := func(name string, d judge.Distribution) {
		if d.N > 0 {
			_, _ = fmt.Fprintf(table, "  %s\t%7.1f ms%7.1f ms%7.1f ms\n", name, d.P50, d.P99, d.Max)
		}
	}
	for _, g := range s.Traffic.Streams {
		row(g.Name, r.StallByGroup[g.Name])
	}
	row("no end moved, to compare", r.Quiet)
	_ = table.Flush() // into memory
	_, err := w.Write(b.Bytes())
	return err
}
