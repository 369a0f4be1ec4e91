package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

const (
	exitOK = iota
	exitFailed
	exitUsage
	exitRefused
	exitUnknown
	exitAborted
	exitLost
)

var outcomeCodes = map[client.Outcome]int{
	client.Refused: exitRefused,
	client.Unknown: exitUnknown,
	client.Aborted: exitAborted,
	client.Lost:    exitLost,
}

// A usageError is a mistake in the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// An exitStatus ends a command that has already said why.
type exitStatus int

func (exitStatus) Error() string   { return "" }
func (s exitStatus) ExitCode() int { return int(s) }

type errorJSON struct {
	Outcome   client.Outcome `json:"outcome,omitempty"`
	Reason    client.Reason  `json:"reason,omitempty"`
	Cause     client.Cause   `json:"cause,omitempty"`
	RequestID string         `json:"request_id,omitempty"`
	FrozenUs  int64          `json:"frozen_us,omitempty"`
	Error     string         `json:"error"`
}

// reportError prints a command's error, and returns its exit code.
func (a *app) reportError(cmd *cobra.Command, err error) int {
	code, report := exitFailed, errorJSON{Error: err.Error()}
	lines := strings.Split(strings.TrimSpace(report.Error), "\n")
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) {
		code = coded.ExitCode()
	} else if _, ok := errors.AsType[usageError](err); ok {
		code = exitUsage
		lines = append(lines, fmt.Sprintf("Run `%s --help` for usage.", cmd.CommandPath()))
	} else if e, ok := errors.AsType[*client.Error](err); ok {
		code, lines = outcomeCodes[e.Outcome], []string{report.Error}
		report.Outcome, report.Reason, report.Cause, report.RequestID = e.Outcome, e.Reason, e.Cause, e.RequestID
		if e.Outcome == client.Unknown && cmd.Flags().Lookup("request-id") != nil {
			lines = append(lines, "It may yet take effect. To find out, or to resume it, repeat the command with --request-id "+e.RequestID)
		}
	}
	if e, ok := errors.AsType[frozenError](err); ok {
		report.FrozenUs = e.frozen.Microseconds()
	}
	if report.Error == "" {
		return code
	}
	if a.json {
		_ = a.printJSON(report) // the line on stderr remains
	}
	lines[0] = "perch: " + lines[0]
	for _, line := range lines {
		fmt.Fprintln(a.stderr, plain(strings.ReplaceAll(line, "\t", "  ")))
	}
	return code
}
