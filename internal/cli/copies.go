package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"perch.example/perch/mover"
)

func (a *app) copiesCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "copies",
		Short: "List the copies of tasks that are attached here",
		Long: "Print the token and address of each copy of a task that has a namespace on this machine. A mover\n" +
			"that was down clears away the copies that are not listed. It needs root, and no store or agent.",
		Example: "  perch copies --json",
		Args:    cobra.NoArgs,
	}
	namespaceDirFlag(cmd, &dir)
	return a.asHost(cmd, func(_ context.Context, s session, _ []string) error {
		machine, err := a.openMachine(s, dir)
		if err != nil {
			return err
		}
		// A mover would take the empty list of a mistyped directory for an order to clear everything away.
		if agents, err := machine.Agents(); len(agents) == 0 {
			return cmp.Or(err, fmt.Errorf("no agent has used %s", machine.Dir()))
		}
		copies, err := mover.Tasks(machine.Dir())
		for i := 0; i < len(copies) && err == nil; i++ {
			if a.json {
				err = a.printJSON(copies[i])
			} else {
				_, err = fmt.Fprintln(a.stdout, copies[i].Token, copies[i].ID)
			}
		}
		return err
	})
}
