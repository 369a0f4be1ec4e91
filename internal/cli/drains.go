package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/yamlfile"
)

func (a *app) drainsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "drains", Short: "List, follow, change, pause, resume and cancel drains"}
	cmd.AddCommand(a.drainsListCommand(), a.drainsGetCommand(), a.drainsFollowCommand(), a.drainsUpdateCommand(),
		a.setPaused("pause", "Start no more moves; those that are open finish", "Paused", true),
		a.setPaused("resume", "Go on, and try the tasks that could not be moved again", "Resumed", false),
		a.drainsCancelCommand())
	return cmd
}

var drainHeader = []string{"ID", "STATE", "RACK", "SAFE", "TASKS", "MOVING", "MOVED", "LOST", "AGE", "CALLER", "WAITS"}

type waitRow struct {
	Obstacle client.Obstacle `json:"obstacle"`
	Host     string          `json:"host"`
	ID       addr.ID         `json:"address"`
	Tasks    int             `json:"tasks"`
	Detail   string          `json:"detail"`
}

func waitRows(waits []client.Wait) []waitRow {
	rows := make([]waitRow, len(waits))
	for i, w := range waits {
		rows[i] = waitRow(w)
	}
	return rows
}

func (w waitRow) String() string {
	return fmt.Sprintf("Waiting with %s: %s.", count(w.Tasks, "task"), w.Detail)
}

type drainRow struct {
	ID           string            `json:"id"`
	State        client.DrainState `json:"state"`
	Detail       string            `json:"detail,omitempty"`
	Rack         string            `json:"rack,omitempty"`
	HostCount    int               `json:"host_count"`
	SafeHosts    int               `json:"safe_hosts"`
	Tasks        int               `json:"tasks"`
	Moving       int               `json:"moving"`
	Moved        int               `json:"moved"`
	Lost         int               `json:"lost"`
	Waits        []waitRow         `json:"waits"`
	LimitedBy    string            `json:"limited_by,omitempty"`
	Caller       string            `json:"caller,omitempty"`
	Term         uint64            `json:"term,omitempty"`
	AgeMs        int64             `json:"age_ms"`
	Mode         client.DrainMode  `json:"mode"`
	Reason       string            `json:"reason,omitempty"`
	OverMs       int64             `json:"over_ms,omitempty"`
	Parallel     int               `json:"parallel,omitempty"`
	AllowCold    bool              `json:"allow_cold,omitempty"`
	DeadlineMs   int64             `json:"deadline_ms,omitempty"`
	BandwidthBps uint64            `json:"bandwidth_bps,omitempty"`
	MaxStallMs   int64             `json:"max_stall_ms,omitempty"`
	Freezes      *freezesRow       `json:"freezes,omitempty"`
	Progress     *progressRow      `json:"progress,omitempty"`
	Hosts        []hostRow         `json:"hosts,omitempty"`
	Targets      []string          `json:"targets,omitempty"`
	ExcludeRacks []string          `json:"exclude_racks,omitempty"`
	planFile
}

func newDrainRow(d client.DrainInfo) drainRow {
	r := drainRow{
		ID: d.RequestID, State: d.State, Detail: d.Detail, Rack: d.Rack, HostCount: d.HostCount, SafeHosts: d.SafeHosts,
		Tasks: d.Tasks, Moving: d.Moving, Moved: d.Moved, Lost: d.Lost, Waits: waitRows(d.Waits), Caller: d.Caller, Term: d.Term,
		AgeMs: d.Age.Milliseconds(), Mode: d.Mode, Reason: d.Reason, OverMs: d.Over.Milliseconds(), Parallel: d.Parallel, LimitedBy: d.LimitedBy,
		AllowCold: d.AllowCold, DeadlineMs: d.Deadline.Milliseconds(), BandwidthBps: d.Bandwidth, Progress: newProgressRow(d.Progress),
		MaxStallMs: d.MaxStall.Milliseconds(), Freezes: newFreezesRow(d.Freezes),
		Targets: d.Targets, ExcludeRacks: d.ExcludeRacks, planFile: planFile{GroupLimits: map[string]*yamlfile.Whole{}},
	}
	for group, limit := range d.GroupLimits {
		r.GroupLimits[group] = new(yamlfile.Whole(limit))
	}
	for _, h := range d.Members {
		r.Hosts = append(r.Hosts, newHostRow(h))
	}
	for _, s := range d.Steps {
		r.Plan = append(r.Plan, planStep{s.ID.String(), s.To, yamlfile.Whole(s.Order), s.Group})
	}
	return r
}

func (r drainRow) cells() []any {
	obstacles := make(map[string]bool)
	for _, w := range r.Waits {
		obstacles[string(w.Obstacle)] = true
	}
	age := (time.Duration(r.AgeMs) * time.Millisecond).Round(time.Second)
	return []any{r.ID, r.State, r.Rack, fmt.Sprint(r.SafeHosts, "/", r.HostCount), r.Tasks, r.Moving, r.Moved, r.Lost, age, r.Caller,
		strings.Join(slices.Sorted(maps.Keys(obstacles)), ",")}
}

// A planFile is a plan in YAML or JSON.
type planFile struct {
	Plan []planStep `yaml:"plan" json:"plan,omitempty"`
	// A blank limit is nil. Read as zero, it would hold its group for ever.
	GroupLimits map[string]*yamlfile.Whole `yaml:"group_limits" json:"group_limits,omitempty"`
	AsInTheAPI  map[string]*yamlfile.Whole `yaml:"groupLimits" json:"-"`
}

type planStep struct {
	Task  string         `yaml:"address" json:"address"`
	To    string         `yaml:"to" json:"to,omitempty"`
	Order yamlfile.Whole `yaml:"order" json:"order,omitempty"`
	Group string         `yaml:"group" json:"group,omitempty"`
}

func planFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("plan", "", "a YAML or JSON `file` with each task's target, order and group, and each group's limit")
}

// maxPlanBytes is well above the text of the largest plan that a request can carry.
const maxPlanBytes = 32 << 20

// readPlan returns an empty plan for an empty path.
func readPlan(path string) (client.Plan, error) {
	if path == "" {
		return client.Plan{}, nil
	}
	data, err := yamlfile.Read(path, maxPlanBytes)
	if err != nil {
		return client.Plan{}, usageError{err}
	}
	var file planFile
	if err := yamlfile.Decode(data, &file); err != nil {
		return client.Plan{}, usagef("%s: %w", path, err)
	}
	if file.GroupLimits == nil {
		file.GroupLimits = file.AsInTheAPI
	} else if file.AsInTheAPI != nil {
		return client.Plan{}, usagef("%s: give group_limits or groupLimits, not both", path)
	}
	plan := client.Plan{GroupLimits: make(map[string]int, len(file.GroupLimits))}
	for group, limit := range file.GroupLimits {
		if limit == nil {
			return client.Plan{}, usagef("%s: want a whole number as the limit of group %q", path, group)
		}
		plan.GroupLimits[group] = int(*limit)
	}
	for i, s := range file.Plan {
		if s.Task == "" {
			return client.Plan{}, usagef("%s: step %d has no address", path, i+1)
		}
		id, name, err := addr.ParseTask(s.Task)
		if err != nil {
			return client.Plan{}, usagef("%s: step %d: %w", path, i+1, err)
		}
		plan.Steps = append(plan.Steps, client.Step{ID: id, Name: name, To: s.To, Order: int(s.Order), Group: s.Group})
	}
	return plan, nil
}

func (a *app) drainsListCommand() *cobra.Command {
	var filter client.DrainFilter
	cmd := &cobra.Command{Use: "list", Short: "List the drains that are open, or ended in the last ten minutes", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&filter.Open, "open", false, "only those that are open")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		return printRows(a, drainHeader, s.ListDrains(ctx, filter), newDrainRow)
	})
}

func (a *app) drainsGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get ID", Short: "Show a drain, its hosts and what it waits for", Args: cobra.ExactArgs(1)}
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		d, err := s.GetDrain(ctx, args[0])
		if err != nil {
			return err
		}
		r := newDrainRow(d)
		if a.json {
			return a.printJSON(r)
		}
		errs := []error{printSlice(a, drainHeader, r), a.say(""), printSlice(a, hostHeader, r.Hosts...)}
		if r.Detail != "" {
			errs = append(errs, a.say("Aborted: %s.", r.Detail))
		}
		for _, line := range r.Progress.lines() {
			errs = append(errs, a.say("%s", line))
		}
		if r.Freezes != nil {
			errs = append(errs, a.say("%v", r.Freezes))
		}
		if r.LimitedBy != "" {
			errs = append(errs, a.say("Its pace is set by: %s.", r.LimitedBy))
		}
		for _, w := range r.Waits {
			errs = append(errs, a.say("%v", w))
		}
		return cmp.Or(errs...)
	})
}

func (a *app) drainsFollowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "follow ID", Short: "Show a drain from its start, and exit as `perch drain` would", Args: cobra.ExactArgs(1)}
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		return a.showDrain(func(report func(client.DrainEvent)) (client.Drained, error) {
			return s.WatchDrain(ctx, args[0], report)
		})
	})
}

func (a *app) drainsUpdateCommand() *cobra.Command {
	var update client.DrainUpdate
	cmd := &cobra.Command{Use: "update ID", Short: "Change a drain's plan, pace or limits", Args: cobra.ExactArgs(1)}
	flags := cmd.Flags()
	plan := planFlag(cmd)
	unplan := flags.StringSlice("unplan", nil, "`tasks` to take out of the plan")
	over := flags.Duration("over", 0, "the time to spread all its moves over; 0 is as fast as possible")
	parallel := flags.Int("parallel", 0, "the most moves open at once; 0 lets the store choose")
	allowCold := flags.Bool("allow-cold", false, allowColdUsage)
	deadline := flags.Duration("deadline", 0, "the time from now within which to empty its hosts; 0 removes the deadline")
	var bandwidth uint64
	flags.Var((*bitRate)(&bandwidth), "bandwidth", bandwidthUsage+"; 0 removes the limit")
	var maxStall time.Duration
	maxStallFlag(cmd, &maxStall, "the longest `duration` for which a live move may freeze a task, or none")
	cmd.MarkFlagsOneRequired("plan", "unplan", "over", "parallel", "bandwidth", "allow-cold", "deadline", "max-stall")
	requestIDFlag(cmd, &update.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) (err error) {
		update.ID = args[0]
		if update.Plan, err = readPlan(*plan); err != nil {
			return err
		}
		var refs []client.TaskRef
		if err := tasks(cobra.ArbitraryArgs, &refs)(cmd, *unplan); err != nil {
			return usageError{err}
		}
		update.Unplan, update.UnplanNames = splitRefs(refs)
		if flags.Changed("over") {
			update.Over = over
		}
		if flags.Changed("parallel") {
			update.Parallel = parallel
		}
		if flags.Changed("bandwidth") {
			update.Bandwidth = &bandwidth
		}
		if flags.Changed("allow-cold") {
			update.AllowCold = allowCold
		}
		if flags.Changed("max-stall") {
			update.MaxStall = &maxStall
		}
		if flags.Changed("deadline") {
			update.Deadline = deadline
		}
		if err := s.UpdateDrain(ctx, update); err != nil {
			return err
		}
		return a.result(committed, "Updated drain %s.", update.ID)
	})
}

func (a *app) setPaused(name, short, done string, paused bool) *cobra.Command {
	update := client.DrainUpdate{Paused: &paused}
	cmd := &cobra.Command{Use: name + " ID", Short: short, Args: cobra.ExactArgs(1)}
	requestIDFlag(cmd, &update.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		update.ID = args[0]
		if err := s.UpdateDrain(ctx, update); err != nil {
			return err
		}
		return a.result(committed, "%s drain %s.", done, update.ID)
	})
}

func (a *app) drainsCancelCommand() *cobra.Command {
	var request client.CancelDrainRequest
	cmd := &cobra.Command{Use: "cancel ID", Short: "End a drain, and cancel its open moves", Args: cobra.ExactArgs(1)}
	cmd.Flags().BoolVar(&request.Uncordon, "uncordon", false, "also lift the drain's own cordon")
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		request.ID = args[0]
		if err := s.CancelDrain(ctx, request); err != nil {
			return err
		}
		if request.Uncordon {
			return a.result(committed, "Cancelled drain %s, and lifted its cordon.", request.ID)
		}
		return a.result(committed, "Cancelled drain %s. Its hosts stay cordoned.", request.ID)
	})
}

// addDrains names the drains that a fault holds up, and the hosts that take no moves.
func (h *health) addDrains(s client.DrainStatus) {
	h.OpenDrains = s.OpenDrains
	for _, d := range s.BlockedDrains {
		h.problem("drain %s is held up with %s: %s", d.ID, count(d.Tasks, "task"), d.Detail)
	}
	for _, f := range s.FailingTargets {
		h.Notes = append(h.Notes, fmt.Sprintf("the last %s to host %s failed, so it is chosen last: %s", count(f.Failures, "move"), f.Host, f.Detail))
	}
}

// addRoom says when a further drain would find little room. That is no fault, since a roll may mean to get there.
func (h *health) addRoom(s client.DrainStatus) {
	note := func(format string, args ...any) { h.Notes = append(h.Notes, fmt.Sprintf(format, args...)) }
	if active := max(h.Hosts-h.CordonedHosts-h.OffHosts, 0); 2*active < h.Hosts && h.Tasks > h.LostTasks {
		note("little room is left: only %d of %d hosts take tasks; uncordon or add some", active, h.Hosts)
	}
	if 2*s.FullHosts > s.MeasuredHosts {
		note("little room is left: %d of the %d hosts that take containers have under 1 GiB of memory free", s.FullHosts, s.MeasuredHosts)
	}
	if s.HostBudget > 0 && s.HostsOut >= s.HostBudget {
		note("the budget of %s is spent, with %d draining or drained, so further drains wait", count(s.HostBudget, "host"), s.HostsOut)
	}
}
