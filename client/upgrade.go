package client

import (
	"cmp"
	"context"
	"fmt"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/version"
)

// A Version is a release of Perch. It prints as its name, such as "0.5", and later releases are greater.
type Version = version.Number

// Versions says how far an upgrade has got.
type Versions struct {
	// Cluster is the release whose formats and features are in use, and Release that of the replica which answered.
	Cluster, Release Version
	// Laggards are at most 100 of the LaggardCount nodes that keep Cluster from rising to Release, or that are too old
	// for it once it has. Only the leader knows them.
	Laggards     []Laggard
	LaggardCount int
}

// A Laggard is a node that is not known to run the leader's release.
type Laggard struct {
	Role    cluster.Role `json:"role"`
	Locator addr.Locator `json:"locator"`
	Name    string       `json:"name,omitempty"`    // of a host
	Release Version      `json:"release,omitempty"` // zero if it has not answered
}

func (l Laggard) String() string {
	node := fmt.Sprint(l.Role, " ", cmp.Or(l.Name, l.Locator.String()))
	if l.Release == 0 {
		return node + " (no answer yet)"
	}
	return fmt.Sprintf("%s (%v)", node, l.Release)
}

func versionsFrom(v *perchv1.Versions) Versions {
	return Versions{
		Cluster: version.Reported(Version(v.GetCluster())), Release: version.Reported(Version(v.GetRelease())), LaggardCount: int(v.GetLaggardCount()),
		Laggards: each(v.GetLaggards(), func(l *perchv1.Laggard) Laggard {
			return Laggard{cluster.Role(l.Role), locatorFrom(l.Locator), l.Name, Version(l.Release)}
		}),
	}
}

// FinishUpgrade raises the cluster version to the release of this package, after which no node can go back. It is refused
// with [WrongState] unless every node answers that it supports that, and then returns those that did not. It needs the admin role.
func (c *Client) FinishUpgrade(ctx context.Context) (Versions, error) {
	answer, err := repeatable(ctx, c, perchv1.StoreServiceClient.FinishUpgrade, &perchv1.FinishUpgradeRequest{To: uint32(version.Latest)})
	return versionsFrom(answer.GetVersions()), err
}
