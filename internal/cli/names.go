package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

// tasks checks the number of a command's arguments, and that each is a task's address or name, which it stores in refs.
func tasks(number cobra.PositionalArgs, refs *[]client.TaskRef) cobra.PositionalArgs {
	return cobra.MatchAll(number, func(_ *cobra.Command, args []string) error {
		for _, arg := range args {
			id, name, err := addr.ParseTask(arg)
			if err != nil {
				return err
			}
			*refs = append(*refs, client.TaskRef{ID: id, Name: name})
		}
		return nil
	})
}

func refText(r client.TaskRef) string { return cmp.Or(r.Name, r.ID.String()) }

func splitRefs(refs []client.TaskRef) (ids []addr.ID, names []string) {
	for _, r := range refs {
		if r.Name == "" {
			ids = append(ids, r.ID)
		} else {
			names = append(names, r.Name)
		}
	}
	return ids, names
}

// identify is for commands that change nothing in the store. It needs no majority.
func (s session) identify(ctx context.Context, r client.TaskRef) (addr.ID, error) {
	if r.Name == "" {
		return r.ID, nil
	}
	h, err := s.FindHistory(ctx, r.Name)
	return h.ID, err
}

func nameFlag(cmd *cobra.Command, name *string) {
	cmd.Flags().Func("name", "a `name` for the task, which no other has", func(text string) (err error) {
		*name, err = addr.ParseName(text)
		return err
	})
}

func (a *app) taskNameCommand() *cobra.Command {
	var (
		request client.NameRequest
		refs    []client.TaskRef
		remove  bool
	)
	cmd := &cobra.Command{
		Use:     "name TASK (NAME | --remove)",
		Short:   "Give a task a name, or remove its name",
		Example: "  perch task name fd70:6572:6368::1 db\n  perch task name db-new db --take",
		Args: func(cmd *cobra.Command, args []string) (err error) {
			if remove {
				return tasks(cobra.ExactArgs(1), &refs)(cmd, args)
			}
			if err := cobra.ExactArgs(2)(cmd, args); err != nil {
				return err
			}
			request.NewName, err = addr.ParseName(args[1])
			return cmp.Or(tasks(cobra.ArbitraryArgs, &refs)(cmd, args[:1]), err)
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "leave the task with no name")
	cmd.Flags().BoolVar(&request.Take, "take", false, "take the name from the task that has it, in one step")
	cmd.MarkFlagsMutuallyExclusive("remove", "take")
	expectVersionFlag(cmd, &request.ExpectedVersion)
	requestIDFlag(cmd, &request.RequestID)
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		request.ID, request.Name = refs[0].ID, refs[0].Name
		id, err := s.NameTask(ctx, request)
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			Address addr.ID `json:"address"`
			Name    string  `json:"name,omitempty"`
		}{committed, id, request.NewName}, "Task %v now has %s.", id, nameText(request.NewName))
	})
}

func nameText(name string) string {
	if name == "" {
		return "no name"
	}
	return "the name " + name
}

func parseDNSAddress(text string) (netip.AddrPort, error) {
	if ip, err := netip.ParseAddr(text); err == nil {
		return netip.AddrPortFrom(ip, 53), nil
	}
	at, err := netip.ParseAddrPort(text)
	if err != nil || at.Port() == 0 {
		return at, fmt.Errorf("%q is not an IP address and perhaps a port, such as 192.0.2.1 or [2001:db8::1]:53", text)
	}
	return at, nil
}

// dnsValue is a flag with one address, and dnsList one with any number.
type (
	dnsValue netip.AddrPort
	dnsList  []netip.AddrPort
)

func (*dnsValue) Type() string { return "address" }
func (*dnsList) Type() string  { return "addresses" }

func (v *dnsValue) Set(text string) error {
	at, err := parseDNSAddress(text)
	*v = dnsValue(at)
	return err
}

func (v *dnsValue) String() string {
	if at := netip.AddrPort(*v); at.IsValid() {
		return at.String()
	}
	return ""
}

func (l *dnsList) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		at, err := parseDNSAddress(strings.TrimSpace(text))
		if err != nil {
			return err
		}
		*l = append(*l, at)
	}
	return nil
}

func (l *dnsList) String() string {
	texts := make([]string, len(*l))
	for i, at := range *l {
		texts[i] = at.String()
	}
	return strings.Join(texts, ",")
}

func upstreamsFlag(cmd *cobra.Command, upstreams *[]netip.AddrPort) {
	cmd.Flags().Var((*dnsList)(upstreams), "dns-upstream", "`resolvers`, each IP[:PORT], for tasks' questions about outside names (default: those are refused)")
}
