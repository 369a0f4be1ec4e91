package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

const allowColdUsage = "stop a task that cannot move live, and start it afresh at its target, unless it forbids that"

func (a *app) drainCommand() *cobra.Command {
	var request client.DrainRequest
	cmd := &cobra.Command{
		Use:   "drain {--rack RACK | HOST...}",
		Short: "Move every task off a rack or some hosts",
		Long: "Cordon the hosts, move their tasks away, and say when each is safe to switch off.\n" +
			"The hosts stay cordoned until `perch uncordon`. The drain goes on without this command; see `perch drains`.",
		Example: "  perch drain --rack rack-0\n  perch drain host-0 host-1 --to host-4,host-5 --over 30s\n" +
			"  perch drain host-0 --dry-run\n  perch drain host-0 --deadline 2m",
	}
	hostsArguments(cmd, &request.Rack, &request.Hosts)
	flags := cmd.Flags()
	flags.StringSliceVar(&request.Targets, "to", nil, "the `hosts` to move to (default: any active host)")
	excludeRacksFlag(cmd, &request.ExcludeRacks)
	flags.DurationVar(&request.Over, "over", 0, "spread the moves over this long (default: as fast as possible)")
	flags.IntVar(&request.Parallel, "parallel", 0, "the most moves open at once, besides those that wait for a hung host (default: the store chooses)")
	flags.Var((*bitRate)(&request.Bandwidth), "bandwidth", bandwidthUsage+" (default: no limit)")
	plan := planFlag(cmd)
	flags.StringVar((*string)(&request.Mode), "mode", "all", "which tasks to move: all, planned, or wait to move none")
	flags.StringVar(&request.Reason, "reason", "", "the reason for its cordon")
	flags.BoolVar(&request.Paused, "paused", false, "begin it paused")
	detach := flags.Bool("detach", false, "print the drain's id and exit at once, when no host is safe yet")
	flags.BoolVar(&request.AllowCold, "allow-cold", false, allowColdUsage)
	flags.DurationVar(&request.Deadline, "deadline", 0, "empty the hosts within this long, by moving cold whatever is left when time runs short; implies --allow-cold")
	maxStallFlag(cmd, &request.MaxStall, maxStallUsage)
	dryRun := flags.Bool("dry-run", false, "change nothing: list each task's target, size, stall and any obstacle, and exit 1 if the drain could not finish")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "detach")
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) (err error) {
		if request.Over < 0 || request.Parallel < 0 || request.Deadline < 0 {
			return usagef("--deadline, --over and --parallel cannot be negative")
		}
		if !slices.Contains([]client.DrainMode{client.MoveAll, client.MovePlanned, client.MoveNone}, request.Mode) {
			return usagef("--mode must be all, planned or wait")
		}
		if request.Plan, err = readPlan(*plan); err != nil {
			return err
		}
		if *dryRun {
			forecast, err := s.CheckDrain(ctx, request)
			if err != nil {
				return err
			}
			return a.showForecast(forecast)
		}
		if !*detach {
			return a.showDrain(func(report func(client.DrainEvent)) (client.Drained, error) { return s.Drain(ctx, request, report) })
		}
		id, err := s.StartDrain(ctx, request)
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			ID string `json:"id"`
		}{committed, id}, "%s", id)
	})
}

// showDrain shows a drain to its end.
func (a *app) showDrain(follow func(report func(client.DrainEvent)) (client.Drained, error)) error {
	began := time.Now()
	view := &drainView{app: a, bar: !a.json && isTerminal(a.stderr), told: began}
	drained, err := follow(view.show)
	view.eraseBar()
	freezes := newFreezesRow(drained.Freezes)
	if freezes != nil && !a.json {
		view.err = errors.Join(view.err, a.say("%v", freezes))
	}
	if client.OutcomeOf(err) == client.Aborted && drained.Lost > 0 { // "aborted" would say that every task still runs
		return abortedAfterLosses(err, drained)
	} else if err != nil {
		return err
	}
	err = a.result(struct {
		Event string `json:"event"`
		outcomeJSON
		Moved   int         `json:"moved"`
		Lost    int         `json:"lost"`
		Freezes *freezesRow `json:"freezes,omitempty"`
	}{"done", committed, drained.Moved, drained.Lost, freezes},
		"Drained in %v: %s moved, %d lost.", since(began), count(drained.Moved, "task"), drained.Lost)
	if err = errors.Join(view.err, err); err == nil && drained.Lost > 0 {
		return exitStatus(exitLost)
	}
	return err
}

func abortedAfterLosses(aborted error, drained client.Drained) error {
	e, _ := errors.AsType[*client.Error](aborted)
	lost := *e
	lost.Outcome = client.Lost
	lost.Detail = fmt.Sprintf("%s moved and %d lost before the drain ended: %s", count(drained.Moved, "task"), drained.Lost, e.Detail)
	return &lost
}

// A drainView shows a drain as it goes.
type drainView struct {
	app *app
	bar bool  // draw a progress bar on stderr
	err error // of the first write that failed; the drain goes on

	tasks, ended, hosts, safe int
	progress                  *progressRow
	told                      time.Time // when that was last printed
	drawn                     time.Time // zero while no bar is on the screen
}

type drainEventJSON struct {
	Event      string         `json:"event"`
	Hosts      []hostRow      `json:"hosts,omitempty"`
	Tasks      *int           `json:"tasks,omitempty"`
	Host       string         `json:"host,omitempty"`
	Address    addr.ID        `json:"address,omitzero"`
	Name       string         `json:"name,omitempty"`
	MoveID     addr.Revision  `json:"move_id,omitzero"`
	From       string         `json:"from,omitempty"`
	To         string         `json:"to,omitempty"`
	Version    addr.Revision  `json:"version,omitzero"`
	Outcome    client.Outcome `json:"outcome,omitempty"`
	Reason     client.Reason  `json:"reason,omitempty"`
	Detail     string         `json:"detail,omitempty"`
	Cause      client.Cause   `json:"cause,omitempty"`
	ID         string         `json:"id,omitempty"`
	Waits      []waitRow      `json:"waits,omitempty"`
	Cold       bool           `json:"cold,omitempty"`
	Engine     client.Engine  `json:"engine,omitempty"`
	NotStandby string         `json:"not_standby,omitempty"`
	FrozenUs   int64          `json:"frozen_us,omitempty"`
	OverLimit  bool           `json:"over_limit,omitempty"`
	*progressRow
}

func (v *drainView) show(event client.DrainEvent) {
	record, line := v.describe(event)
	var err error
	switch {
	case v.app.json:
		err = v.app.printJSON(record)
	case line != "":
		v.eraseBar()
		for one := range strings.SplitSeq(line, "\n") {
			err = cmp.Or(err, v.app.say("%s", one))
		}
	}
	v.err = cmp.Or(v.err, err)
	v.drawBar()
}

// describe counts an event, and returns it for scripts and, if it is news, for people.
func (v *drainView) describe(event client.DrainEvent) (record drainEventJSON, line string) {
	switch e := event.(type) {
	case client.DrainPlan:
		v.tasks, v.hosts = e.Tasks, len(e.Hosts)
		record = drainEventJSON{Event: "plan", ID: e.ID, Tasks: &e.Tasks}
		for _, h := range e.Hosts {
			record.Hosts = append(record.Hosts, newHostRow(h))
		}
		line = fmt.Sprintf("Draining %s from %s.", count(v.tasks, "task"), count(v.hosts, "host"))
	case client.MoveStarted:
		record = drainEventJSON{Event: "move_started", Address: e.ID, Name: e.Name, MoveID: e.MoveID, From: e.From, To: e.To, Cold: e.Cold}
	case client.MoveEnded:
		record = drainEventJSON{
			Event: "move_ended", Address: e.ID, Name: e.Name, MoveID: e.MoveID, From: e.From, To: e.To,
			Version: e.Version, Outcome: e.Outcome, Reason: e.Reason, Cause: e.Cause, Detail: e.Detail, Cold: e.Cold,
			Engine: e.Engine, NotStandby: e.NotStandby, FrozenUs: e.Frozen.Microseconds(), OverLimit: e.OverLimit,
		}
		if e.Outcome == client.Committed || e.Outcome == client.Lost {
			v.ended++
		}
		line = describeEnd(e)
	case client.HostEmptied:
		record = drainEventJSON{Event: "host_emptied", Host: e.Host}
	case client.HostSafe:
		v.safe++
		record, line = drainEventJSON{Event: "host_safe", Host: e.Host}, e.Host+" is safe to switch off."
	case client.HostJoined:
		v.hosts++
		record, line = drainEventJSON{Event: "host_joined", Host: e.Host}, e.Host+" has joined the rack, and is cordoned."
	case client.HostWithdrawn:
		record, line = drainEventJSON{Event: "host_withdrawn", Host: e.Host}, e.Host+" was uncordoned: do not switch it off."
	case client.TaskUnmovable:
		record = drainEventJSON{Event: "task_unmovable", Address: e.ID, Name: e.Name, Host: e.Host, Cause: e.Cause, Detail: e.Detail}
	case client.DrainProgress:
		v.progress = newProgressRow(e)
		if record = (drainEventJSON{Event: "progress", progressRow: v.progress}); time.Since(v.told) >= progressInterval {
			line, v.told = strings.Join(v.progress.lines(), "\n"), time.Now()
		}
	case client.DrainWaiting:
		record = drainEventJSON{Event: "waiting", Waits: waitRows(e.Waits)}
		var lines []string
		for _, w := range record.Waits {
			lines = append(lines, plain(w.String()))
		}
		line = strings.Join(lines, "\n")
	}
	return record, line
}

// describeEnd is empty for a live move that went well.
func describeEnd(e client.MoveEnded) string {
	task := cmp.Or(e.Name, e.ID.String())
	switch failure := (&client.Error{Outcome: e.Outcome, Reason: e.Reason, Detail: e.Detail}); {
	case e.Outcome != client.Committed && e.Frozen > 0:
		return fmt.Sprintf("%v on %s, after a freeze of %s: %v", task, e.From, stallText(e.Frozen), failure)
	case e.Outcome != client.Committed:
		return fmt.Sprintf("%v on %s: %v", task, e.From, failure)
	case e.Cold:
		return fmt.Sprintf("%v was stopped on %s, and started afresh on %s.", task, e.From, e.To)
	case e.OverLimit:
		return fmt.Sprintf("%v has moved from %s to %s, but was frozen for %s.", task, e.From, e.To, stallText(e.Frozen))
	}
	return ""
}

const (
	progressInterval = 10 * time.Second

	barWidth    = 30
	barInterval = 50 * time.Millisecond
	eraseLine   = "\r\x1b[K"
)

func (v *drainView) drawBar() {
	if !v.bar || (time.Since(v.drawn) < barInterval && v.ended < v.tasks) {
		return
	}
	// A drain that was resumed also replays the moves that ended before its plan.
	ended, filled := min(v.ended, v.tasks), barWidth
	if v.tasks > 0 {
		filled = barWidth * ended / v.tasks
	}
	fmt.Fprintf(v.app.stderr, "%s[%-*s] %d/%d tasks, %d/%d hosts safe", eraseLine, barWidth, strings.Repeat("#", filled), ended, v.tasks, v.safe, v.hosts)
	if p := v.progress; p != nil && p.TimeLeftMs > 0 && v.ended < v.tasks {
		fmt.Fprint(v.app.stderr, ", about ", time.Duration(p.TimeLeftMs)*time.Millisecond)
	}
	v.drawn = time.Now()
}

func (v *drainView) eraseBar() {
	if !v.drawn.IsZero() {
		fmt.Fprint(v.app.stderr, eraseLine)
		v.drawn = time.Time{}
	}
}
