package bench

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"io"
	"strings"

	"perch.example/perch/harness/bench/containers"
	"perch.example/perch/harness/judge"
	"perch.example/perch/harness/scenario"
)

//go:embed demo-server.yaml
var demoServerScenario []byte

// demoServer moves a real server in a container, and shows its pause. Unless it returns errBroken, an error means that
// this machine could not play it.
func demoServer(ctx context.Context, out io.Writer) error {
	s, err := scenario.Parse(demoServerScenario)
	if err != nil {
		return err
	}
	if err := containers.CheckTools(); err != nil {
		return err
	}
	group := &s.Containers.Groups[0]
	if group.Program, err = containers.InstalledProgram(); err != nil {
		return err
	}
	_, _ = fmt.Fprintf(out, "An unmodified %s with %d MiB of values is about to move, in its container, while clients write to it.\n"+
		"Its old host is then switched off. Each host has its own namespaces and containerd on this machine.\n\n", group.Program, group.Data.Min>>20)
	report, err := Run(ctx, s, Options{Progress: out})
	if err != nil {
		return err
	}
	// A long pause breaks a promise too, but is still worth showing.
	intact := report.Violations == judge.Violations{Stalled: report.Violations.Stalled}
	if intact && len(report.Containers.Moves) == 1 {
		if err := writeServerDemo(out, group.Program, report); err != nil {
			return err
		}
	}
	if !report.OK {
		return new(outputs).write(out, report)
	}
	return nil
}

func writeServerDemo(w io.Writer, program scenario.Program, r *Report) error {
	var b bytes.Buffer
	move := r.Containers.Moves[0]
	fmt.Fprintf(&b, "\n%s moved from %s to %s with its memory, its files and its %d connections.\n", program, move.From, move.To, r.Streams.Opened)
	fmt.Fprintf(&b, "All %d writes were answered, and every value read back right.\n\n", r.Messages.Echoed)
	fmt.Fprintf(&b, "  the move, while it served   %7.1f ms\n", 1000*(move.EndS-move.StartS))
	fmt.Fprintf(&b, "  its pause                   %7.1f ms\n", move.FreezeMS)
	fmt.Fprintf(&b, "  the slowest write           %7.1f ms\n", move.StallMS)
	fmt.Fprintf(&b, "  p99 of writes, to compare   %7.1f ms\n", r.Containers.DelayBefore.P99)
	_, err := w.Write(b.Bytes())
	return err
}

// sayLeftOut gives in one line the reason why demoServer could not run.
func sayLeftOut(out io.Writer, why error) {
	_, _ = fmt.Fprintf(out, "Left out: the move of a real server, since %s.\n", strings.Join(strings.Fields(why.Error()), " "))
}
