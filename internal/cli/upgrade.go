package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

func (a *app) upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", Short: "Finish a rolling upgrade"}
	cmd.AddCommand(a.withStore(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster version to this release",
		Long: "Raise the cluster version to this release, which turns its formats and features on. No node can go back afterwards.\n" +
			"It is refused unless every replica, router and host answers that it supports this release.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s session, _ []string) error {
		v, err := s.FinishUpgrade(ctx)
		if refusal, ok := errors.AsType[*client.Error](err); ok && v.LaggardCount > 0 {
			refusal.Detail += ": " + nameLaggards(v) + "; upgrade each, or take it out with `perch host off`, `perch router remove` or `perch replica remove`"
		}
		if err != nil {
			return err
		}
		return a.result(struct {
			outcomeJSON
			Version client.Version `json:"cluster_version"`
		}{committed, v.Cluster}, "The cluster version is %v.", v.Cluster)
	}))
	return cmd
}

func nameLaggards(v client.Versions) string { return nameSome(v.Laggards, v.LaggardCount) }

// addVersions notes an upgrade that is under way, which is no problem. A node that it has left behind is one.
func (h *health) addVersions(v client.Versions, statuses []client.Status) {
	newest := v.Release
	for _, s := range statuses {
		newest = max(newest, s.Versions.Release)
	}
	if v.Release < newest { // the leader compares the nodes with itself, and so sees nothing to do
		v.Laggards = nil
		for _, s := range statuses {
			if s.Versions.Release < newest {
				v.Laggards = append(v.Laggards, client.Laggard{Role: cluster.Replica, Locator: s.Replica.Locator, Release: s.Versions.Release})
			}
		}
		v.LaggardCount = len(v.Laggards)
	}
	h.ClusterVersion, h.Laggards = v.Cluster, v.Laggards
	switch rising := v.Cluster < newest; {
	case h.Leader == 0:
	case rising && v.LaggardCount > 0:
		h.Notes = append(h.Notes, fmt.Sprintf("version %v is held back by %s", newest, nameLaggards(v)))
	case rising:
		h.Notes = append(h.Notes, fmt.Sprintf("every node supports version %v; `perch upgrade finish` turns it on", newest))
	case v.LaggardCount > 0:
		h.problem("too old for cluster version %v, and refused until upgraded: %s", v.Cluster, nameLaggards(v))
	}
}
