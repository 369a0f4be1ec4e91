package cli

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

var taskHeader = []string{"ADDRESS", "KIND", "STATE", "HOST", "LOCATOR", "VERSION", "EPOCH", "NAME", "TENANT"}

type taskRow struct {
	Address  addr.ID          `json:"address"`
	Name     string           `json:"name,omitempty"`
	Kind     string           `json:"kind"`
	Tenant   addr.Tenant      `json:"tenant,omitempty"`
	State    client.TaskState `json:"state"`
	Host     string           `json:"host,omitempty"`
	Locator  addr.Locator     `json:"locator,omitzero"`
	Version  addr.Revision    `json:"version"`
	Epoch    uint32           `json:"epoch"`
	MovingTo string           `json:"moving_to,omitempty"`

	CheckpointHost string `json:"checkpoint_host,omitempty"`
	SpreadGroup    string `json:"spread_group,omitempty"`
}

func newTaskRow(t client.Task) taskRow {
	r := taskRow{Address: t.ID, Name: t.Name, Kind: t.Kind, Tenant: t.Tenant, State: t.State, Host: t.Host, Locator: t.Locator, Version: t.Version, Epoch: t.Epoch}
	r.CheckpointHost, r.SpreadGroup = t.CheckpointHost, t.SpreadGroup
	if t.Move != nil {
		r.MovingTo = t.Move.To
	}
	return r
}

func (r taskRow) cells() []any {
	if r.MovingTo != "" {
		r.Host += " -> " + r.MovingTo
	} else if r.Host == "" && r.CheckpointHost != "" {
		r.Host = "checkpoint:" + r.CheckpointHost
	}
	return []any{r.Address, r.Kind, r.State, r.Host, r.Locator, r.Version, r.Epoch, r.Name, r.Tenant}
}

func (a *app) taskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "task", Short: "Create, show, list, name, delete and restart tasks"}
	cmd.AddCommand(a.taskCreateCommand(), a.taskGetCommand(), a.taskListCommand(), a.taskNameCommand(), a.taskSpreadCommand(), a.taskHistoryCommand(), a.taskDeleteCommand(), a.taskRestartCommand())
	return cmd
}

func (a *app) taskCreateCommand() *cobra.Command {
	var (
		request client.CreateRequest
		group   client.TaskGroup
		args    string
		quiet   bool
	)
	cmd := &cobra.Command{
		Use:     "create",
		Short:   "Create tasks, and print their addresses",
		Example: "  perch task create --count 100 --rack rack-0\n  task=$(perch task create --quiet)",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&group.Kind, "kind", "echo", "the kind of task")
	flags.StringVar(&args, "args", "", "text for the kind's constructor")
	flags.IntVarP(&group.Count, "count", "n", 1, "how many tasks")
	flags.StringVar(&group.Host, "host", "", "the host to run on (default: spread over the active hosts)")
	flags.StringVar(&group.Rack, "rack", "", "spread over this rack only")
	nameFlag(cmd, &group.Name)
	spreadGroupFlag(cmd, &group.SpreadGroup)
	tenantFlag(cmd, &group.Tenant, "the `tenant` that the tasks belong to (default: the default tenant)")
	cmd.MarkFlagsMutuallyExclusive("host", "rack")
	quietFlag(cmd, &quiet)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if group.Count < 1 {
			return usagef("--count must be at least 1")
		}
		group.Args = []byte(args)
		request.Groups = []client.TaskGroup{group}
		created, err := s.CreateTasks(ctx, request)
		if err != nil {
			return err
		}
		return a.printTasks(listOf(created.Tasks()), quiet)
	})
}

func quietFlag(cmd *cobra.Command, quiet *bool) {
	cmd.Flags().BoolVarP(quiet, "quiet", "q", false, "print only the addresses")
}

func (a *app) printTasks(tasks iter.Seq2[client.Task, error], quiet bool) error {
	if !quiet || a.json {
		return printRows(a, taskHeader, tasks, newTaskRow)
	}
	for task, err := range tasks {
		if err == nil {
			_, err = fmt.Fprintln(a.stdout, task.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *app) taskGetCommand() *cobra.Command {
	var refs []client.TaskRef
	cmd := &cobra.Command{Use: "get TASK...", Short: "Show where tasks are", Args: tasks(cobra.MinimumNArgs(1), &refs)}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		return a.printTasks(func(yield func(client.Task, error) bool) {
			for _, r := range refs {
				if !yield(s.FindTask(ctx, refText(r))) {
					return
				}
			}
		}, false)
	})
}

func (a *app) taskListCommand() *cobra.Command {
	var (
		filter client.TaskFilter
		quiet  bool
	)
	cmd := &cobra.Command{Use: "list", Short: "List tasks that are not deleted", Args: cobra.NoArgs}
	flags := cmd.Flags()
	flags.StringVar(&filter.Host, "host", "", "only tasks on this host")
	flags.StringVar(&filter.Rack, "rack", "", "only tasks in this rack")
	flags.StringVar(&filter.Kind, "kind", "", "only tasks of this kind")
	tenantFlag(cmd, &filter.Tenant, "only tasks of this `tenant`")
	stateFlag(cmd, &filter.State, client.TaskRunning, client.TaskMoving, client.TaskLost, client.TaskStuck, client.TaskUnknown)
	quietFlag(cmd, &quiet)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		filter.Warn = a.warn
		return a.printTasks(s.ListTasks(ctx, filter), quiet)
	})
}

func (a *app) warn(text string) { fmt.Fprintln(a.stderr, "perch: warning:", plain(text)) }

func stateFlag[State ~string](cmd *cobra.Command, state *State, choices ...State) {
	cmd.Flags().Func("state", fmt.Sprintf("only those in this `state`, one of %v", choices), func(text string) error {
		if *state = State(text); !slices.Contains(choices, *state) {
			return fmt.Errorf("want one of %v", choices)
		}
		return nil
	})
}

func (a *app) taskDeleteCommand() *cobra.Command {
	var (
		request client.DeleteRequest
		version addr.Revision
	)
	cmd := &cobra.Command{Use: "delete TASK...", Short: "Delete tasks, all or none", Args: tasks(cobra.MinimumNArgs(1), &request.Tasks)}
	expectVersionFlag(cmd, &version)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if version != 0 {
			if len(request.Tasks) > 1 {
				return usagef("--expect-version takes one address, since no two tasks share a version")
			}
			request.Tasks[0].Version = version
		} else if ids, names := splitRefs(request.Tasks); len(names) == 0 {
			request.IDs, request.Tasks = ids, nil // far smaller
		}
		n, err := s.DeleteTasks(ctx, request)
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			Deleted int `json:"deleted"`
		}{committed, n}, "Deleted %s.", count(n, "task"))
	})
}

func (a *app) taskRestartCommand() *cobra.Command {
	var (
		request client.RestartRequest
		refs    []client.TaskRef
		args    string
	)
	cmd := &cobra.Command{Use: "restart TASK...", Short: "Start lost tasks again under their old addresses, all or none", Args: tasks(cobra.MinimumNArgs(1), &refs)}
	cmd.Flags().StringVar(&request.Host, "host", "", "the host to run on (default: the store chooses)")
	cmd.Flags().StringVar(&args, "args", "", "text for the kind's constructor")
	cmd.Flags().StringVar(&request.Kind, "kind", "", "the kind to run, if a restore has left the task's unknown")
	tenantFlag(cmd, &request.Tenant, "the `tenant` to run in, if a restore has left the task's unknown")
	cmd.Flags().BoolVar(&request.FromCheckpoint, "from-checkpoint", false, "resume the state that a host has kept from a move, which any other restart discards")
	cmd.MarkFlagsMutuallyExclusive("from-checkpoint", "args")
	expectVersionFlag(cmd, &request.ExpectedVersion)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		request.ID, request.Name, request.Args = refs[0].ID, refs[0].Name, []byte(args)
		if len(refs) > 1 {
			return a.restartMany(ctx, s, request, refs)
		}
		task, err := s.RestartTask(ctx, request)
		if err != nil {
			return err
		}
		a.warnOfLaterWork(request)
		return printSlice(a, taskHeader, newTaskRow(task))
	})
}

func (a *app) warnOfLaterWork(r client.RestartRequest) {
	if r.FromCheckpoint {
		a.warn("the move's other host may have done later work, which the checkpoint lacks; connections are reset")
	}
}

// restartMany restarts each task as the request would one.
func (a *app) restartMany(ctx context.Context, s session, each client.RestartRequest, refs []client.TaskRef) error {
	if each.ExpectedVersion != 0 {
		return usagef("--expect-version needs exactly one address")
	}
	request := client.RestartManyRequest{RequestID: each.RequestID}
	for _, r := range refs {
		each.ID, each.Name = r.ID, r.Name
		request.Tasks = append(request.Tasks, each)
	}
	hosts, err := s.RestartTasks(ctx, request)
	if err != nil {
		return err
	}
	a.warnOfLaterWork(each)
	return a.result(struct {
		outcomeJSON
		Hosts []string `json:"hosts"`
	}{committed, hosts}, "Restarted %s.", count(len(hosts), "task"))
}
