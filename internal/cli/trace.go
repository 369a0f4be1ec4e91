package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/internal/node/trace"
)

func (a *app) traceCommand() *cobra.Command {
	var (
		refs    []client.TaskRef
		via     addr.Locator
		outside netip.Addr
	)
	cmd := &cobra.Command{
		Use:   "trace FROM TO",
		Short: "Find out why one task cannot reach another",
		Long: "Compare what the replicas, the routers, the sender's cache and the task's host know, send real\n" +
			"probes both ways, and name what is wrong. It exits 1 if the probes do not get through.\n" +
			"It works without a majority, and the tasks see nothing of it.\n" +
			"One end may be an address outside, and the trace is then to the gateway that is chosen for it.",
		Example: "  perch trace fd70:6572:6368::1 fd70:6572:6368::2",
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(cmd *cobra.Command, args []string) error {
			args = slices.Clone(args)
			for i, text := range args {
				if a, ok := trace.Outside(text); ok && !outside.IsValid() {
					outside, args[i] = a, args[1-i]
				}
			}
			return tasks(cobra.ExactArgs(2), &refs)(cmd, args)
		}),
	}
	locatorFlag(cmd, &via, "via", "the `IP:PORT` of the replica or router to trace from (default: a replica in reach)")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		request := trace.Request{Cluster: s.cluster, Role: s.role, From: refs[0].ID, To: refs[1].ID, Outside: outside, Via: via, Patience: s.patience}
		from, err := s.identify(ctx, refs[0])
		var to addr.ID
		if err == nil {
			to, err = s.identify(ctx, refs[1])
		}
		switch reason := client.ReasonOf(err); {
		case err == nil:
			request.From, request.To = from, to
		case via != 0 && (reason == client.NoMajority || reason == client.Overloaded):
			request.FromName, request.ToName = refs[0].Name, refs[1].Name
		default:
			return err
		}
		report, via, err := trace.Run(ctx, request)
		if err != nil {
			return err
		}
		if err := a.printTrace(report, via); err != nil || report.Reachable {
			return err
		}
		return exitStatus(exitFailed)
	})
}

func (a *app) printTrace(r *perchv1.TraceResponse, via addr.Locator) error {
	if a.json {
		return a.printJSON(struct {
			Reachable  bool                 `json:"reachable"`
			Via        addr.Locator         `json:"via"`
			Findings   []*perchv1.Finding   `json:"findings"`
			Directions []*perchv1.Direction `json:"directions"`
		}{r.Reachable, via, append([]*perchv1.Finding{}, r.Findings...), r.Directions})
	}
	var errs []error
	for _, d := range r.Directions {
		rows := make([]beliefRow, len(d.Beliefs))
		for i, b := range d.Beliefs {
			rows[i] = beliefRow{b}
		}
		errs = append(errs, a.say("%s to %s", d.From, d.To),
			printSlice(a, []string{"SOURCE", "NODE", "STATE", "REVISION", "PLACES IT ON", "VERSION", "EPOCH"}, rows...))
		for _, p := range d.Probes {
			errs = append(errs, a.say("%s", describeProbe(p)))
		}
		errs = append(errs, a.say(""))
	}
	verdict := "Not reachable."
	if r.Reachable {
		verdict = "Reachable, both ways."
	}
	errs = append(errs, a.say("%s Traced from %v.", verdict, via))
	for _, f := range r.Findings {
		label := "Note: "
		if f.Blocking {
			label = "Cause:"
		}
		errs = append(errs, a.say("%s %s.", label, f.Problem), a.say("       %s", f.Remedy))
	}
	return cmp.Or(errs...)
}

type beliefRow struct{ *perchv1.Belief }

func (b beliefRow) cells() []any {
	number := func(n uint64) string {
		if n == 0 {
			return ""
		}
		return fmt.Sprint(n)
	}
	return []any{b.Source, placeName(b.Node), b.State, number(b.Revision), placeName(b.Place), number(b.Version), number(uint64(b.Epoch))}
}

func placeName(p *perchv1.Place) string { return cmp.Or(p.GetHost(), p.GetLocator()) }

func describeProbe(p *perchv1.ProbePath) string {
	hops := make([]string, len(p.Hops))
	for i, h := range p.Hops {
		hops[i] = fmt.Sprintf("%s (%s)", placeName(h.Node), h.Fate)
		if h.Stamp != 0 {
			hops[i] = fmt.Sprintf("%s (%s, version %d)", placeName(h.Node), h.Fate, h.Stamp)
		}
	}
	return fmt.Sprintf("Probe of %d bytes, %s: %s", p.Bytes, count(int(p.Tries), "attempt"), cmp.Or(strings.Join(hops, " -> "), "no word from the sender's host"))
}
