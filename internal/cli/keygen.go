package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
)

func (a *app) keygenCommand() *cobra.Command {
	var replicas []string
	cmd := &cobra.Command{
		Use:   "keygen DIRECTORY",
		Short: "Generate the keys and configuration of a new cluster",
		Long: "Write a new cluster's configuration, datagram key and a certificate for each role.\n" +
			"No file is ever replaced. Next, run `perch store init` once for each replica.",
		Example: "  perch keygen kestrel --replicas 192.0.2.1:7400,192.0.2.2:7400,192.0.2.3:7400",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			locators := make([]addr.Locator, len(replicas))
			for i, text := range replicas {
				if locators[i], err = addr.ParseLocator(strings.TrimSpace(text)); err != nil {
					return usageError{err}
				}
			}
			c, err := cluster.Generate(locators)
			if err != nil {
				return usageError{err}
			}
			if err := c.Write(args[0]); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%w; keys are never replaced, so choose another directory", err)
			} else if err != nil {
				return err
			}
			return a.result(struct {
				Directory string         `json:"directory"`
				Replicas  []addr.Locator `json:"replicas"`
			}{args[0], locators}, "Wrote the keys of a cluster with %s to %s.", count(len(locators), "replica"), args[0])
		},
	}
	cmd.Flags().StringSliceVar(&replicas, "replicas", nil, "the replicas' `addresses`, as IP:PORT,IP:PORT,...")
	require(cmd, "replicas")
	return cmd
}
