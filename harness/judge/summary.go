package judge

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// storiesShown is how many stalls a summary tells, each from a different group. The JSON has more.
const storiesShown = 4

// WriteSummary writes the report for a person. The last line is the worst group's p99 stall.
func (r *Report) WriteSummary(w io.Writer) error {
	var b bytes.Buffer
	fmt.Fprintf(&b, "%s, seed %d: %d hosts in %d processes, %d tasks, warm in %.1f s\n",
		printable(r.Scenario), r.Seed, r.Fleet.Hosts, r.Fleet.Processes, r.Fleet.Tasks, r.WarmupS)
	r.writeCounts(&b)
	r.writeTimes(&b)
	r.writeStories(&b)
	r.writeVerdict(&b)
	writeHeadline(&b, r.StallByGroup)
	_, err := w.Write(b.Bytes())
	return err
}

// WritePool writes the result of Pool for a person, with the same last line as a summary.
func WritePool(w io.Writer, groups map[string]Distribution) error {
	var b bytes.Buffer
	t := newTimes(&b)
	t.groups("stall", groups)
	t.flush()
	writeHeadline(&b, groups)
	_, err := w.Write(b.Bytes())
	return err
}

func (r *Report) writeCounts(b *bytes.Buffer) {
	fmt.Fprintf(b, "streams   %d opened, %d excused\n", r.Streams.Opened, r.Streams.Excused)
	fmt.Fprintf(b, "messages  %d scheduled, %d sent, %d echoed\n", r.Messages.Scheduled, r.Messages.Sent, r.Messages.Echoed)
	if r.Load.DataPackets > 0 {
		fmt.Fprintf(b, "packets   %d of data, %.3f%% through a router, %d retransmitted (%d after a move)\n",
			r.Load.DataPackets, 100*r.ViaRouterShare, r.Messages.Retransmitted, r.Messages.RetransmittedAfterMove)
	}
	fmt.Fprintf(b, "moves     %d asked, %d committed, %d refused, %d aborted, %d lost, %d unknown\n",
		r.Moves.Asked, r.Moves.Committed, r.Moves.Refused, r.Moves.Aborted, r.Moves.Lost, r.Moves.Unknown)
	if len(r.DrainS) > 0 {
		fmt.Fprintf(b, "drains    %d, the longest %.2f s, %d incomplete\n", len(r.DrainS), slices.Max(r.DrainS), r.DrainsIncomplete)
	}
	if r.CPU.Hosts == 0 { // the nodes were not measured
		return
	}
	fmt.Fprintf(b, "peaks     store %.0f requests/s, busiest router %.0f packets/s\n",
		r.Load.StoreRequestsPerSecondPeak, r.Load.BusiestRouterPacketsPerSecondPeak)
	fmt.Fprintf(b, "cpu       store %.1f s, routers %.1f s, hosts %.1f s", r.CPU.Store, r.CPU.Routers, r.CPU.Hosts)
	if r.CPU.Tasks > 0 {
		fmt.Fprintf(b, ", tasks and movers %.1f s", r.CPU.Tasks)
	}
	b.WriteString("\n")
	if r.ClockErrorMS > 0 {
		fmt.Fprintf(b, "clocks    agree within %.3f ms\n", r.ClockErrorMS)
	}
}

// times is a table of distributions. It writes to memory, which cannot fail.
type times struct{ table *tabwriter.Writer }

func newTimes(b *bytes.Buffer) times {
	t := times{tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)}
	_, _ = fmt.Fprintf(t.table, "\nms\t%8s%10s%10s%10s%10s\n", "n", "p50", "p99", "p99.9", "max")
	return t
}

func (t times) row(name string, d Distribution) {
	if d.N > 0 {
		_, _ = fmt.Fprintf(t.table, "%s\t%8d%10.2f%10.2f%10.2f%10.2f\n", name, d.N, d.P50, d.P99, d.P999, d.Max)
	}
}

func (t times) groups(prefix string, groups map[string]Distribution) {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		t.row(prefix+": "+printable(name), groups[name])
	}
}

func (t times) flush() { _ = t.table.Flush() }

func (r *Report) writeTimes(b *bytes.Buffer) {
	t := newTimes(b)
	t.row("stall", r.Stall)
	t.groups("stall", r.StallByGroup)
	t.row("quiet", r.Quiet)
	if r.Stall.N == 0 {
		t.groups("quiet", r.QuietByGroup)
	}
	t.row("resume", r.Resume)
	t.row("freeze", r.Freeze)
	t.row("move, start to commit", r.Commit)
	t.row("the same, outside drains", r.SingleCommit)
	t.row("last commit to safe", r.Safe)
	t.row("commit gap after a store fault", r.CommitGap)
	t.flush()
}

func (r *Report) writeStories(b *bytes.Buffer) {
	step := func(ms *float64) string {
		if ms == nil {
			return "never"
		}
		return fmt.Sprintf("%+.2f", *ms)
	}
	told := map[string]bool{}
	for _, s := range r.WorstStalls {
		if told[s.Group] || len(told) >= storiesShown && s.Group != r.WorstGroup {
			continue
		}
		if len(told) == 0 {
			b.WriteString("\nlongest stalls, with steps in ms from the move's start\n")
		}
		told[s.Group] = true
		fmt.Fprintf(b, "%.2f ms in %s, stream %d/%d: its %s %v left host %d for %d at %.3f s; peer on host %d\n",
			s.MS, printable(s.Group), s.Stream, s.Generation, s.MovedEnd, s.Task, s.From, s.To, s.StartS, s.PeerHost)
		fmt.Fprintf(b, "  move     frozen %s, restored %s, resumed %s, committed %s, answered %s\n",
			step(s.Frozen), step(s.Restored), step(s.Resumed), step(s.Committed), step(s.Answered))
		fmt.Fprintf(b, "  message  due %s, sent %s, delivered %s, echoed %s\n",
			step(s.Due), step(s.Sent), step(s.Delivered), step(s.Echoed))
	}
}

func (r *Report) writeVerdict(b *bytes.Buffer) {
	b.WriteString("\n")
	for _, what := range r.Unchecked {
		fmt.Fprintf(b, "checked only in part: %s\n", what)
	}
	if r.OK {
		b.WriteString("every promise held\n")
		return
	}
	var counts []string
	for field, n := range reflect.ValueOf(r.Violations).Fields() {
		if !n.IsZero() {
			counts = append(counts, fmt.Sprintf("%s %d", field.Tag.Get("json"), n.Int()))
		}
	}
	fmt.Fprintf(b, "PROMISES BROKEN: %s\n", strings.Join(counts, ", "))
	for _, example := range r.Examples {
		fmt.Fprintf(b, "  %s\n", example)
	}
}

func writeHeadline(b *bytes.Buffer, groups map[string]Distribution) {
	if worst := worstGroup(groups); worst != "" {
		fmt.Fprintf(b, "p99 stall of the worst group (%s): %.2f ms\n", printable(worst), groups[worst].P99)
	} else {
		b.WriteString("p99 stall of the worst group: none, since no stream had a moved end\n")
	}
}

// printable quotes a name from a scenario file if it could act on a terminal.
func printable(name string) string {
	if quoted := strconv.QuoteToGraphic(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}
