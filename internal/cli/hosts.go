package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

var hostHeader = []string{"NAME", "RACK", "STATE", "LOCATOR", "TASKS", "INCARNATION", "KINDS"}

type hostRow struct {
	Name        string           `json:"name"`
	Rack        string           `json:"rack"`
	Locator     addr.Locator     `json:"locator,omitzero"`
	Incarnation uint64           `json:"incarnation"`
	State       client.HostState `json:"state"`
	Tasks       int              `json:"tasks"`
	Kinds       []string         `json:"kinds,omitempty"`
}

func newHostRow(h client.Host) hostRow { return hostRow(h) }

func (r hostRow) cells() []any {
	return []any{r.Name, r.Rack, r.State, r.Locator, r.Tasks, r.Incarnation, strings.Join(r.Kinds, ",")}
}

func (a *app) hostListCommand() *cobra.Command {
	var filter client.HostFilter
	cmd := &cobra.Command{Use: "list", Short: "List hosts", Args: cobra.NoArgs}
	cmd.Flags().StringVar(&filter.Rack, "rack", "", "only hosts in this rack")
	cmd.Flags().StringVar(&filter.Name, "name", "", "only the host with this name")
	stateFlag(cmd, &filter.State, client.HostActive, client.HostCordoned, client.HostOff)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		return printRows(a, hostHeader, s.ListHosts(ctx, filter), newHostRow)
	})
}

func (a *app) hostOffCommand() *cobra.Command {
	var request client.SwitchOffRequest
	cmd := &cobra.Command{
		Use:   "off HOST",
		Short: "State that a host is switched off",
		Long: "State that a host is switched off. Perch never concludes that from silence.\n" +
			"Tasks that are still on it become lost, and can then be restarted. If the host is\n" +
			"running after all, it is fenced, which ends those tasks.",
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().Uint64Var(&request.ExpectedIncarnation, "expect-incarnation", 0, "refuse unless the host has this `incarnation`")
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		request.Host = args[0]
		lost, err := s.SwitchOff(ctx, request)
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			Lost int `json:"lost"`
		}{committed, lost}, "%s is off; %s lost.", request.Host, count(lost, "task"))
	})
}

// hostsArguments lets a command name a rack by a flag, or hosts by its arguments.
func hostsArguments(cmd *cobra.Command, rack *string, hosts *[]string) {
	cmd.Flags().StringVar(rack, "rack", "", "every host of this rack")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *hosts = args; (len(args) == 0) == (*rack == "") {
			return errors.New("name either some hosts, or a rack with --rack")
		}
		return nil
	}
}

func (a *app) cordonCommand() *cobra.Command {
	return a.changeCordon("cordon", "Stop hosts from taking new tasks", "Cordoned", (*client.Client).Cordon)
}

func (a *app) uncordonCommand() *cobra.Command {
	return a.changeCordon("uncordon", "Let hosts take tasks again", "Uncordoned", (*client.Client).Uncordon)
}

func (a *app) changeCordon(name, short, done string, change func(*client.Client, context.Context, client.CordonRequest) error) *cobra.Command {
	var request client.CordonRequest
	cmd := &cobra.Command{Use: name + " {--rack RACK | HOST...}", Short: short}
	hostsArguments(cmd, &request.Rack, &request.Hosts)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, names []string) error {
		if err := change(s.Client, ctx, request); err != nil {
			return err
		}
		if request.Rack != "" {
			names = []string{"rack " + request.Rack}
		}
		return a.result(committed, "%s %s.", done, strings.Join(names, ", "))
	})
}
