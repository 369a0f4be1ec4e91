package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/store"
)

const censusPoll = 100 * time.Millisecond

func (a *app) storeRestoreCommand() *cobra.Command {
	var cfg store.Config
	var options store.RestoreOptions
	cmd := &cobra.Command{
		Use:   "restore FILE|DIR",
		Short: "Prepare one replica from a backup",
		Long: "Prepare one replica's empty directory from a backup. Stop every old replica, run this with the\n" +
			"same backup for each replica in cluster.yaml, and start them. Leave hosts and routers running.\n" +
			"Then run `perch store reconcile` and `perch store reopen`.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, path, err := readBackup(args[0])
			if err != nil {
				return err
			}
			if cfg.Cluster, err = a.loadCluster(); err != nil {
				return err
			}
			if cfg.RuntimeDir, err = runtimeDir(cfg.RuntimeDir, cfg.Cluster, cfg.Listen); err != nil {
				return err
			}
			options.Stamped = cmd.Flags().Changed("store-id")
			if err := store.Restore(cfg, b, options); err != nil {
				return err
			}
			if err := a.printBackup("Restored", path, b); err != nil || a.json {
				return err
			}
			return a.say("The store starts once all of %s are restored. If those are not its replicas, mend cluster.yaml on each, empty its data directory, and restore again.",
				joinLocators(cfg.Cluster.Replicas))
		},
	}
	locatorFlag(cmd, &cfg.Listen, "listen", "the replica's `IP:PORT`, as in cluster.yaml")
	require(cmd, "listen")
	cmd.Flags().BoolVar(&options.Rehearse, "rehearse", false, "restore into another cluster, which has keys of its own and none of the fleet's nodes")
	cmd.Flags().Uint64Var((*uint64)(&options.StoreID), "store-id", 0, "state which store a backup of release 0.3 is of")
	storeFlags(cmd, &cfg)
	a.configurable(cmd, cmd.Parent)
	return cmd
}

func (a *app) storeReconcileCommand() *cobra.Command {
	var request client.ReconcileRequest
	cmd := &cobra.Command{
		Use:   "reconcile [IP:PORT...]",
		Short: "Wait for the hosts to rejoin a store that has lost history",
		Long: "After a restore or a vouch, each host tells the store what it runs. This waits until all have,\n" +
			"and otherwise says why not and exits 1. The arguments are further hosts to wait for.",
		Args: func(_ *cobra.Command, args []string) (err error) {
			request.Ask, err = parseLocators(args)
			return err
		},
	}
	cmd.Flags().BoolVar(&request.TakeOver, "take-over", false, "state that no other store has the fleet, or ever will again")
	wait := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		for end := time.Now().Add(*wait); ; time.Sleep(censusPoll) {
			switch census, err := s.Reconcile(ctx, request); {
			case client.ReasonOf(err) == client.NoMajority && time.Now().Before(end): // as while replicas load a large table
			case err != nil:
				return err
			case census == nil:
				return a.result(committed, "Every host that the store knows of has rejoined. If it has lost history, repeat recent cordons, and run `perch store reopen`.")
			case time.Now().After(end), census.Rival != 0, census.OtherHistory:
				return errors.New(describeCensus(census))
			}
		}
	})
}

func (a *app) storeReopenCommand() *cobra.Command {
	var request client.ReopenRequest
	cmd := &cobra.Command{
		Use:   "reopen",
		Short: "Let a store that has lost history place tasks again",
		Long: "After a restore or a vouch, the store places no task and begins no drain, since it may lack\n" +
			"cordons and hosts. Repeat recent cordons, and then run this. Tasks that no host has claimed\n" +
			"are then lost. If no router kept its table, they stay unknown until you give --lose-unclaimed.",
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&request.LeaveSilent, "leave-silent", false, "go on without the hosts that have yet to rejoin; they keep their tasks")
	cmd.Flags().BoolVar(&request.LoseUnclaimed, "lose-unclaimed", false, "state that the store lacks no host")
	cmd.Flags().BoolVar(&request.KeepPeerings, "keep-peerings", false, "state that the listed peerings still stand, if not every host can say")
	cmd.Flags().BoolVar(&request.EndPeerings, "end-peerings", false, "end every peering, and list them")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		reopened, err := s.ReopenStore(ctx, request)
		if err != nil {
			return err
		}
		err = a.result(struct {
			outcomeJSON
			Lost   int    `json:"lost_tasks"`
			Notice string `json:"notice,omitempty"`
		}{committed, reopened.Lost, reopened.Notice}, "The store is open, with %s to restart or delete.", count(reopened.Lost, "lost task"))
		if err == nil && !a.json && reopened.Notice != "" {
			err = a.say("Note: %s", reopened.Notice)
		}
		return err
	})
}

func describeCensus(c *client.Census) string {
	const takeOver = "run `perch store reconcile --take-over`"
	switch {
	case c.OtherHistory:
		return fmt.Sprintf("the store's state comes from another `perch store init` than the running fleet, whose store id is %d, so it takes no requests; "+
			"restore another backup", c.FleetStoreID)
	case c.Rival != 0 && len(c.SilentNames) > 0:
		return fmt.Sprintf("host %s obeys a later store, with a replica at %v; state that the host is off, or stop that store for good and %s", c.SilentNames[0], c.Rival, takeOver)
	case c.Rival != 0:
		return fmt.Sprintf("another store, with a replica at %v, was serving the fleet, so this one has left it alone and takes no requests; "+
			"to replace that store, stop it for good and %s", c.Rival, takeOver)
	case c.Halted:
		return "a host or a router is ahead of the store, so it has lost part of its history and takes no requests; " +
			"if no other store is running for this cluster, run `perch store reconcile`"
	case c.Blind:
		return "no host or router answers, so another store may have the fleet, and this one takes no requests; if none has, " + takeOver
	case !c.Serving:
		return "the store has lost part of its history, and takes no requests until it has greeted the hosts and routers"
	case c.SilentCount > 0:
		return fmt.Sprintf("since it was restored the store waits for %s, among them %s, whose tasks cannot change meanwhile; "+
			"bring each back, or state that it is off with `perch host off`", count(c.SilentCount, "host"), strings.Join(c.SilentNames[:min(len(c.SilentNames), 10)], ", "))
	case c.Answered > 0:
		return fmt.Sprintf("the store is hearing what runs on %s", count(c.Answered, "host"))
	}
	return "the store has lost part of its history, and places no task; repeat recent cordons, and run `perch store reopen`"
}

func parseLocators(texts []string) ([]addr.Locator, error) {
	locators := make([]addr.Locator, len(texts))
	for i, text := range texts {
		var err error
		if locators[i], err = addr.ParseLocator(text); err != nil {
			return nil, err
		}
	}
	return locators, nil
}

func joinLocators(all []addr.Locator) string {
	texts := make([]string, len(all))
	for i, l := range all {
		texts[i] = l.String()
	}
	return strings.Join(texts, ", ")
}
