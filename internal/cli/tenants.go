package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// tenantFlag leaves "default" as it is written, so that the API can tell it from no flag.
func tenantFlag(cmd *cobra.Command, tenant *addr.Tenant, usage string) {
	cmd.Flags().Func("tenant", usage, func(text string) error {
		_, err := addr.ParseTenant(text)
		*tenant = addr.Tenant(text)
		return err
	})
}

// tenantList is a flag with any number of tenants.
type tenantList []addr.Tenant

func (*tenantList) Type() string { return "tenants" }

func (l *tenantList) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		tenant, err := addr.ParseTenant(strings.TrimSpace(text))
		if err != nil {
			return err
		}
		*l = append(*l, tenant)
	}
	return nil
}

func (l *tenantList) String() string {
	texts := make([]string, len(*l))
	for i, tenant := range *l {
		texts[i] = tenant.String()
	}
	return strings.Join(texts, ",")
}

func (a *app) tenantCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "tenant", Short: "Let tenants reach each other, or keep them apart again"}
	cmd.AddCommand(
		a.setPeeringCommand("peer", "Let the tasks of two tenants reach each other", true),
		a.setPeeringCommand("unpeer", "End a peering, and its open connections", false),
		a.peeringsCommand())
	return cmd
}

func (a *app) setPeeringCommand(verb, short string, peered bool) *cobra.Command {
	request := client.PeeringRequest{Peered: peered}
	cmd := &cobra.Command{
		Use: verb + " TENANT TENANT", Short: short, Example: "  perch tenant " + verb + " acme default",
		Long: short + ".\n\nIt waits up to 2 s for every host. If some have not confirmed the change, it names them and exits 1.\n" +
			"The change stands all the same, and they catch up when they hear the store.",
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(_ *cobra.Command, args []string) error {
			var errA, errB error
			request.A, errA = addr.ParseTenant(args[0])
			request.B, errB = addr.ParseTenant(args[1])
			return cmp.Or(errA, errB)
		}),
	}
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		change, err := s.SetPeering(ctx, request)
		if err != nil {
			return err
		}
		err = a.result(struct {
			outcomeJSON
			Changed          bool     `json:"changed"`
			UnconfirmedHosts []string `json:"unconfirmed_hosts,omitempty"`
		}{committed, change.Changed, change.UnconfirmedHosts}, "Tenants %v and %v %s.", request.A, request.B, peeringText(peered, change.Changed))
		if err != nil || len(change.UnconfirmedHosts) == 0 {
			return err
		}
		a.warnOfUnconfirmed(change.UnconfirmedHosts)
		return exitStatus(exitFailed)
	})
}

func peeringText(peered, changed bool) string {
	switch {
	case peered && changed:
		return "are now peered"
	case peered:
		return "were peered already"
	case changed:
		return "are no longer peered"
	}
	return "were not peered"
}

func (a *app) warnOfUnconfirmed(hosts []string) {
	if len(hosts) > 0 {
		a.warn(fmt.Sprintf("%s may still go by earlier peerings: %s", count(len(hosts), "host"), strings.Join(hosts, ", ")))
	}
}

type peeringRow struct {
	A string `json:"a"`
	B string `json:"b"`
}

func (r peeringRow) cells() []any { return []any{r.A, r.B} }

func (a *app) peeringsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "peerings", Short: "List the peerings, and the hosts that have not confirmed them", Args: cobra.NoArgs}
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		all, unconfirmed, err := s.ListPeerings(ctx)
		if err != nil {
			return err
		}
		a.warnOfUnconfirmed(unconfirmed)
		rows := make([]peeringRow, len(all))
		for i, p := range all {
			rows[i] = peeringRow{p.A.String(), p.B.String()}
		}
		return printSlice(a, []string{"TENANT", "PEER"}, rows...)
	})
}
