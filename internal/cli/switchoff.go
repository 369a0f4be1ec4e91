package cli

import (
	"context"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

func (a *app) hostOffCommand() *cobra.Command {
	var request client.SwitchOffManyRequest
	cmd := &cobra.Command{
		Use:   "off {--rack RACK | HOST...}",
		Short: "State that hosts are switched off",
		Long: "State that hosts are switched off. Perch never concludes that from silence.\n" +
			"Tasks that are still on them become lost, and can then be restarted. A host that is\n" +
			"running after all is fenced, which ends those tasks.",
	}
	hostsArguments(cmd, &request.Rack, &request.Hosts)
	flags := cmd.Flags()
	flags.Uint64Var(&request.ExpectedIncarnation, "expect-incarnation", 0, "refuse unless the one host has this `incarnation`")
	flags.BoolVar(&request.IfEmpty, "if-empty", false, "refuse if a task is on one of them, or moving to it")
	flags.BoolVar(&request.IfSilent, "if-silent", false, "refuse unless all are listed as unreachable")
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, args []string) error {
		off, err := s.SwitchOffHosts(ctx, request)
		if err != nil {
			return err
		}
		subject := "Rack " + request.Rack + " is"
		if len(args) == 1 {
			subject = args[0] + " is"
		} else if len(args) > 1 {
			subject = count(len(args), "host") + " are"
		}
		return a.result(struct {
			outcomeJSON
			Lost   int `json:"lost"`
			Moving int `json:"moving"`
		}{committed, off.Lost, off.Moving}, "%s off; %s lost%s.", subject, count(off.Lost, "task"), mayBeLost(off.Moving))
	})
}

// mayBeLost follows a count of lost tasks.
func mayBeLost(moving int) string {
	if moving == 0 {
		return ""
	}
	return " so far, and " + count(moving, "task") + " in mid-move may be"
}
