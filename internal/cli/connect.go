package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/cli/local"
	"perch.example/perch/internal/task/records"
)

func (a *app) namedCluster() string { return cmp.Or(a.clusterDir, os.Getenv("PERCH_CLUSTER")) }

// loadCluster reads the cluster that the flag or the environment names, or else the one of `perch up`, or else the one that
// this machine belongs to.
func (a *app) loadCluster() (*cluster.Cluster, error) {
	dir := a.namedCluster()
	if dir == "" {
		home, err := runningHome()
		if err != nil && belongsToCluster() {
			return cluster.Load(records.PackagedCluster)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: start one with `perch up`, or name a cluster with --cluster", err)
		}
		dir = home.ClusterDir()
	}
	return cluster.Load(dir)
}

// runningHome returns the home of the cluster that `perch up` runs, or an error if it runs none.
func runningHome() (local.Home, error) {
	home, err := local.DefaultHome()
	if err != nil {
		return "", err
	}
	_, err = home.Owner()
	return home, err
}

// usualNamespaceDir returns the directory that this machine's agents share by default, in the cluster that loadCluster reads.
func (a *app) usualNamespaceDir(clusterID string) string {
	if a.namedCluster() == "" {
		if home, err := runningHome(); err == nil {
			return home.NamespaceDir()
		}
	}
	return records.DefaultDir(clusterID)
}

// belongsToCluster is false while the directory is as the package has made it, and for a user who may not look inside.
func belongsToCluster() bool {
	_, err := os.Stat(filepath.Join(records.PackagedCluster, "cluster.yaml"))
	return err == nil
}

// A session is a command's connection to the store.
type session struct {
	*client.Client
	cluster  *cluster.Cluster
	role     cluster.Role
	patience time.Duration
}

// operatorRoles are the roles that commands present, the first that the directory has.
var operatorRoles = []cluster.Role{cluster.Admin, cluster.Scheduler, cluster.Reader}

// withStore makes cmd a command that calls the store.
func (a *app) withStore(cmd *cobra.Command, run func(ctx context.Context, s session, args []string) error) *cobra.Command {
	return a.withRoles(cmd, operatorRoles, func(ctx context.Context, s session, args []string) error {
		a.yieldOutput(ctx)
		defer a.followKeys(s.cluster, s.role)()
		return run(ctx, s, args)
	})
}

// asHost is withStore for a command that needs no more than a host may do.
func (a *app) asHost(cmd *cobra.Command, run func(ctx context.Context, s session, args []string) error) *cobra.Command {
	return a.withRoles(cmd, append(slices.Clip(operatorRoles), cluster.Host), run)
}

func (a *app) withRoles(cmd *cobra.Command, roles []cluster.Role, run func(ctx context.Context, s session, args []string) error) *cobra.Command {
	patience := cmd.Flags().Duration("patience", 3*time.Second, "how long to retry while no leader with a majority is in reach")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *patience <= 0 {
			return usagef("--patience must be more than zero")
		}
		c, err := a.loadCluster()
		if err != nil {
			return err
		}
		for _, role := range roles {
			if !c.Has(role) {
				continue
			}
			cfg := client.Config{Cluster: c, Role: role, Patience: *patience}
			if listen := cmd.Flags().Lookup("listen"); listen != nil && role == cluster.Host { // the store knows a host by that
				cfg.From = *listen.Value.(locatorValue).at
			}
			api, err := client.New(cfg)
			if err != nil {
				return err
			}
			defer api.Close()
			term, _ := cmd.Flags().GetUint64(termFlag) // zero for a command that has none
			api.UseTerm(term)
			return run(cmd.Context(), session{api, c, role, *patience}, args)
		}
		if slices.Contains(roles, cluster.Host) {
			return errors.New("the cluster directory has no host.pem")
		}
		return errors.New("the cluster directory has none of admin.pem, scheduler.pem and reader.pem")
	}
	return cmd
}

func requestIDFlag(cmd *cobra.Command, id *string) {
	cmd.Flags().StringVar(id, "request-id", "", "repeat the request with this `id`; it takes effect only once")
	cmd.Flags().Uint64(termFlag, 0, "refuse unless this scheduler's `term` is in force")
}

func expectVersionFlag(cmd *cobra.Command, version *addr.Revision) {
	cmd.Flags().Uint64Var((*uint64)(version), "expect-version", 0, "refuse unless the task's mapping has this `version`")
}

// locatorFlag adds a flag that holds a node's address.
func locatorFlag(cmd *cobra.Command, locator *addr.Locator, name, usage string) {
	cmd.Flags().Var(locatorValue{locator}, name, usage)
}

type locatorValue struct{ at *addr.Locator }

func (locatorValue) Type() string { return "address" }

func (v locatorValue) Set(text string) (err error) {
	*v.at, err = addr.ParseLocator(text)
	return err
}

func (v locatorValue) String() string {
	if *v.at == 0 {
		return ""
	}
	return v.at.String()
}

func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err) // no such flag
		}
	}
}

// outcomeJSON opens the JSON of a write that committed.
type outcomeJSON struct {
	Outcome client.Outcome `json:"outcome"`
}

var committed = outcomeJSON{client.Committed}
