package bench

import (
	"bytes"
	_ "embed"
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
		Use:   "demo",
		Short: "Drain and kill a rack under live streams, on a small local cluster",
		Args:  cobra.NoArgs,
		RunE: runE(func(cmd *cobra.Command, _ []string) error {
			s, err := scenario.Parse(demoScenario)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			_, _ = fmt.Fprint(out, "Every task on rack 1 is about to move while its streams are open, and then the rack's\n"+
				"hosts are killed. Each node is a process on this machine, with its own sockets.\n\n")
			report, err := Run(cmd.Context(), s, Options{Progress: out})
			if err != nil {
				return err
			}
			if !report.OK {
				return new(outputs).write(out, report)
			}
			return writeDemo(out, s, report.Report)
		}),
	}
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
	b.WriteString("\nNext: `perch up` starts a cluster to try by hand, and `perch bench` plays larger scenarios.\n")
	_, err := w.Write(b.Bytes())
	return err
}
