// Package check judges a record against Perch's promises, one function for each.
package check

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"perch.example/perch/tests/audit/record"
)

// A Verdict is also the audit's exit code.
type Verdict int

// The verdicts.
const (
	Held Verdict = iota
	Broken
	// Inconclusive means that no promise was seen to break, but the run was starved or left one untried.
	Inconclusive
)

func (v Verdict) String() string { return [...]string{"held", "BROKEN", "inconclusive"}[v] }

const (
	// bound is the promised time to resume. It is also what traffic gets after any other disturbance.
	bound = int64(2 * time.Second)
	// A missed deadline proves nothing if the audit's own processes went unscheduled for blameless meanwhile.
	blameless = int64(250 * time.Millisecond)
	// A run in which one of them went unscheduled for hopeless at a stretch is never a pass.
	hopeless = int64(time.Second)
)

var promises = []struct {
	name  string
	check func(*history, *Result)
}{
	{"streams deliver in order, once and whole", checkOrder},
	{"streams end only when a task is lost", checkUnbroken},
	{"streams resume within 2 s of a commit", checkResume},
	{"traffic flows without a majority", checkForwarding},
	{"traffic flows through every other fault", checkFlow},
	{"traffic reaches only its own task", checkAddressee},
	{"tenants reach each other only while peered", checkTenants},
	{"no datagram arrives twice or damaged", checkDatagrams},
	{"outside connections keep the same deadlines", checkOutside},
	{"gateways pass only their prefix", checkPrefix},
	{"DNS never names another task", checkAnswers},
	{"DNS answers without a majority", checkLookups},
	{"a task runs in one place, and keeps its state", checkOneCopy},
	{"an old copy is not heard after a new one", checkFenced},
	{"a copy that was given up stops", checkStopped},
	{"a task is lost only with a host", checkLosses},
	{"a drained host is empty", checkDrained},
	{"a host's versions never go back", checkVersions},
	{"hosts hold only committed mappings", checkCached},
	{"a router catches up before it answers", checkRouters},
	{"what was committed stays committed", checkDurable},
	{"the history has no gap, and reuses no identifier", checkHistory},
	{"what was refused never happens", checkRefused},
	{"a request id has one answer", checkRepeats},
	{"calls are linearizable", checkLinear},
	{"without a majority, moves are refused", checkNoMajority},
	{"the cluster recovers by itself", checkRecovery},
}

// A Result is what one check found.
type Result struct {
	Promise string
	// Cases counts what was checked. A promise with none was not tried.
	Cases      int
	Violations []string
	// Doubts are deadlines that were missed while the machine was starved.
	Doubts []string
	Note   string
	moot   bool // the promise is not made to the kind of task that ran
}

// Verdict judges one promise.
func (r *Result) Verdict() Verdict {
	switch {
	case len(r.Violations) > 0:
		return Broken
	case len(r.Doubts) > 0 || r.Cases == 0:
		return Inconclusive
	}
	return Held
}

// expect counts a case, which is a violation unless ok.
func (r *Result) expect(ok bool, e record.Event, format string, args ...any) {
	if r.Cases++; !ok {
		r.Violations = append(r.Violations, describe(e, format, args...))
	}
}

// expectTimely is expect for what a starved machine could explain.
func (r *Result) expectTimely(ok, starved bool, e record.Event, format string, args ...any) {
	if !ok && starved {
		r.Doubts = append(r.Doubts, describe(e, format, args...))
	}
	r.expect(ok || starved, e, format, args...)
}

func describe(e record.Event, format string, args ...any) string {
	return fmt.Sprintf("%s %s: ", time.Unix(0, e.At).Format("15:04:05.000"), e.Node) + fmt.Sprintf(format, args...)
}

// A Report is the judgement of a run.
type Report struct {
	Verdict Verdict
	Results []Result
	// Delay is the longest that one of the audit's processes was kept from running.
	Delay time.Duration
}

// Judge checks a record whose writers' clocks differ by at most skew.
func Judge(events []record.Event, skew time.Duration) Report {
	h := newHistory(events, int64(skew))
	var report Report
	for _, s := range h.starved {
		report.Delay = max(report.Delay, time.Duration(s.end-s.start))
	}
	if int64(report.Delay) >= hopeless {
		report.Verdict = Inconclusive
	}
	for _, p := range promises {
		r := Result{Promise: p.name}
		if p.check(h, &r); r.moot {
			continue
		}
		report.Results = append(report.Results, r)
		if v := r.Verdict(); v != Held && report.Verdict != Broken {
			report.Verdict = v
		}
	}
	return report
}

func (r Report) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPROMISE\tCASES\tVERDICT\t")
	for _, result := range r.Results {
		fmt.Fprintf(table, "%s\t%d\t%v\t%s\n", result.Promise, result.Cases, result.Verdict(), result.Note)
	}
	_ = table.Flush()
	for _, result := range r.Results {
		list := func(what string, lines []string) {
			if len(lines) > 0 {
				fmt.Fprintf(&b, "\n%s: %d %s\n  %s\n", result.Promise, len(lines), what, strings.Join(lines[:min(len(lines), 5)], "\n  "))
			}
		}
		list("violations", result.Violations)
		list("missed while the machine was starved", result.Doubts)
	}
	delay := "under 50ms"
	if r.Delay >= 50*time.Millisecond {
		delay = r.Delay.Round(time.Millisecond).String()
	}
	fmt.Fprintf(&b, "\nLongest scheduling delay: %s\nVerdict: %v\n", delay, r.Verdict)
	return b.String()
}
