package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"perch.example/perch/tests/internal/queue"
)

const (
	// shownLines is how much of each end of a failure's output is printed. Its log has all of it.
	shownLines = 150
	noteLength = 200
)

// A report prints each job as it ends, keeps the logs, and sums up.
type report struct {
	out     io.Writer
	start   time.Time
	logs    string
	keepAll bool
	results []queue.Result
	// logErr is set if a log could not be kept.
	logErr error
}

func newReport(out io.Writer, logs string) *report {
	return &report{out: out, start: time.Now(), logs: logs, keepAll: logs != ""}
}

func (r *report) add(result queue.Result) {
	r.printLine(result)
	if result.Outcome == queue.Failed {
		fmt.Fprintln(r.out, excerpt(result.Output))
	}
	if result.Outcome == queue.Failed || r.keepAll {
		r.logErr = errors.Join(r.logErr, r.keepLog(result))
	}
	result.Output = ""
	r.results = append(r.results, result)
}

func (r *report) printLine(result queue.Result) {
	fmt.Fprintf(r.out, "%-7s %s  %.1f s from %.0f s, used %.1f of cores %s, %.0f%% stolen  %.*s\n",
		result.Outcome, result.Job.Name, result.Took.Seconds(), result.Start.Sub(r.start).Seconds(),
		result.Used, queue.CoreList(result.Cores), 100*result.Stolen, noteLength, result.Note)
}

var progressLine = regexp.MustCompile(`(?m)^ *(=== (RUN|PAUSE|CONT|NAME)|--- PASS).*\n`)

// excerpt returns the part of a failure's output that is worth printing.
func excerpt(output string) string {
	lines := strings.Split(progressLine.ReplaceAllString(output, ""), "\n")
	if hidden := len(lines) - 2*shownLines; hidden > 0 {
		return fmt.Sprintf("%s\n[%d more lines are in the log]\n%s",
			strings.Join(lines[:shownLines], "\n"), hidden, strings.Join(lines[len(lines)-shownLines:], "\n"))
	}
	return strings.Join(lines, "\n")
}

func (r *report) keepLog(result queue.Result) error {
	if r.logs == "" {
		dir, err := os.MkdirTemp("", "perch-ci-logs")
		if err != nil {
			return err
		}
		r.logs = dir
	}
	if err := os.MkdirAll(r.logs, 0o755); err != nil {
		return err
	}
	// A job that is repeated has a log for each run.
	name := fmt.Sprintf("%s.%s.%d.log", strings.NewReplacer("/", "-", ":", ".").Replace(result.Job.Name), result.Outcome, len(r.results))
	return os.WriteFile(filepath.Join(r.logs, name), []byte(result.Output+"\n"), 0o644)
}

func (r *report) names() []string {
	var names []string
	for _, result := range r.results {
		names = append(names, result.Job.Name)
	}
	return names
}

// finish prints the summary, and returns an error if any job failed.
func (r *report) finish() error {
	fmt.Fprintf(r.out, "== summary after %.0f s\n", time.Since(r.start).Seconds())
	count := map[queue.Outcome]int{}
	for _, outcome := range []queue.Outcome{queue.Passed, queue.Skipped, queue.Failed} {
		for _, result := range r.results {
			if result.Outcome != outcome {
				continue
			}
			count[outcome]++
			// Without root, hundreds of tests skip, with no more to say.
			if outcome != queue.Passed && result.Note != "" {
				r.printLine(result)
			}
		}
	}
	if r.logs != "" {
		fmt.Fprintln(r.out, "The logs are in", r.logs)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", count[queue.Passed], count[queue.Failed], count[queue.Skipped])
	if count[queue.Failed] > 0 {
		return errors.Join(errors.New("some jobs failed"), r.logErr)
	}
	return r.logErr
}
