package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

var hostHeader = []string{"NAME", "RACK", "STATE", "LOCATOR", "TASKS", "INCARNATION", "KINDS", "REASONS"}

type hostRow struct {
	Name        string           `json:"name"`
	Rack        string           `json:"rack"`
	Locator     addr.Locator     `json:"locator,omitzero"`
	Incarnation uint64           `json:"incarnation"`
	State       client.HostState `json:"state"`
	Tasks       int              `json:"tasks"`
	Kinds       []string         `json:"kinds,omitempty"`
	Unreachable bool             `json:"unreachable,omitempty"`
	ID          uint32           `json:"id"`
	Incoming    int              `json:"incoming"`
	Safe        bool             `json:"safe"`
	Cordons     []string         `json:"cordons,omitempty"`
	Member      string           `json:"member,omitempty"`
	Zone        string           `json:"zone,omitempty"`
}

func newHostRow(h client.Host) hostRow { return hostRow(h) }

func (r hostRow) cells() []any {
	state := string(r.State)
	if r.Unreachable {
		state += ",unreachable"
	}
	if r.Safe {
		state += ",safe"
	}
	return []any{r.Name, r.Rack, state, r.Locator, r.Tasks, r.Incarnation, strings.Join(r.Kinds, ","), strings.Trim(strings.Join(r.Cordons, ","), ",")}
}

func (a *app) hostListCommand() *cobra.Command {
	var filter client.HostFilter
	cmd := &cobra.Command{Use: "list", Short: "List hosts", Args: cobra.NoArgs}
	cmd.Flags().StringVar(&filter.Rack, "rack", "", "only hosts in this rack")
	cmd.Flags().StringVar(&filter.Name, "name", "", "only the host with this name")
	stateFlag(cmd, &filter.State, client.HostActive, client.HostCordoned, client.HostOff)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		filter.Warn = a.warn
		return printRows(a, hostHeader, s.ListHosts(ctx, filter), newHostRow)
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
