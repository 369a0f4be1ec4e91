package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
)

func cordonFlags(name, short, reason string, request *client.CordonRequest) *cobra.Command {
	cmd := &cobra.Command{Use: name + " {--rack RACK | HOST...}", Short: short}
	hostsArguments(cmd, &request.Rack, &request.Hosts)
	cmd.Flags().StringVar(&request.Reason, "reason", "", reason)
	requestIDFlag(cmd, &request.RequestID)
	return cmd
}

func named(r client.CordonRequest) string {
	if r.Rack != "" {
		return "rack " + r.Rack
	}
	return strings.Join(r.Hosts, ", ")
}

func (a *app) cordonCommand() *cobra.Command {
	var request client.CordonRequest
	cmd := cordonFlags("cordon", "Stop hosts, and any that join the rack, from taking new tasks", "why; each reason is lifted by itself", &request)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if err := s.Cordon(ctx, request); err != nil {
			return err
		}
		return a.result(committed, "Cordoned %s.", named(request))
	})
}

func (a *app) uncordonCommand() *cobra.Command {
	var request client.CordonRequest
	cmd := cordonFlags("uncordon", "Let hosts take tasks again", "the reason to lift (default: the cordon that gave none)", &request)
	cmd.Flags().BoolVar(&request.All, "all", false, "lift every reason")
	cmd.MarkFlagsMutuallyExclusive("reason", "all")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		lifted, err := s.LiftCordon(ctx, request)
		if err != nil {
			return err
		}
		record := struct {
			outcomeJSON
			StillCordoned int    `json:"still_cordoned,omitempty"`
			Detail        string `json:"detail,omitempty"`
		}{committed, lifted.StillCordoned, lifted.Detail}
		if lifted.StillCordoned > 0 {
			return a.result(record, "Other reasons keep %s cordoned: %s. Lift those with --reason or --all.", count(lifted.StillCordoned, "host"), lifted.Detail)
		}
		if lifted.Detail != "" {
			return a.result(record, "Hosts that join will take no tasks: %s. Lift that with --reason or --all.", lifted.Detail)
		}
		return a.result(record, "Uncordoned %s.", named(request))
	})
}

func (a *app) hostRetireCommand() *cobra.Command {
	var request client.CordonRequest
	cmd := &cobra.Command{
		Use: "retire {--rack RACK | HOST...}", Short: "Take hosts that have no tasks out of the fleet",
		Long: "Take hosts out of the fleet. It is refused unless all of them are empty, so drain them\n" +
			"first. An agent that is still running stops.",
	}
	hostsArguments(cmd, &request.Rack, &request.Hosts)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		if err := s.RetireHosts(ctx, request); err != nil {
			return err
		}
		return a.result(committed, "Retired %s.", named(request))
	})
}
