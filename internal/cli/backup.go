package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/backup"
)

const censusPoll = 100 * time.Millisecond

func (a *app) backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup", Short: "Save or verify a backup of the store"}
	save := &cobra.Command{
		Use:   "save FILE",
		Short: "Save a backup of the running store",
		Long:  "Save a backup of the running store. The file appears only once it is verified and synced,\nand never replaces another.",
		Args:  cobra.ExactArgs(1),
	}
	verify := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check that a backup can be restored",
		Long:  "Rebuild the store's state from a backup, and check it against the digest that the store had.\nIt needs no cluster.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			b, err := readBackup(args[0])
			if err != nil {
				return err
			}
			return a.printBackup("Verified", args[0], b)
		},
	}
	cmd.AddCommand(verify, a.withStore(save, func(ctx context.Context, s session, args []string) error {
		file, err := s.Backup(ctx)
		if err != nil {
			return err
		}
		b, err := backup.Read(file)
		if err != nil {
			return err
		}
		if err := createFile(args[0], file); err != nil {
			return err
		}
		return a.printBackup("Saved", args[0], b)
	}))
	return cmd
}

func readBackup(path string) (*backup.Backup, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	b, err := backup.Load(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

// createFile makes a private file that is never partly written.
func createFile(path string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".perch-partial-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(f.Name()) }()
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	// Not all storage has hard links, or a rename that refuses to replace. So an empty file claims the name first.
	claim, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and a backup never replaces a file", path)
	} else if err != nil {
		return err
	}
	if err := errors.Join(claim.Close(), os.Rename(f.Name(), path)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return vfs.Dir(filepath.Dir(path)).Sync()
}

func (a *app) printBackup(verb, path string, b *backup.Backup) error {
	n, revision := b.Machine.Counts(), b.Machine.Revision()
	return a.result(struct {
		File     string    `json:"file"`
		Cluster  string    `json:"cluster"`
		Taken    time.Time `json:"taken"`
		Revision uint64    `json:"revision"`
		Hosts    int       `json:"hosts"`
		Tasks    int       `json:"tasks"`
	}{path, b.Cluster, b.Taken, revision, n.Hosts, n.Tasks}, "%s %s: cluster %s at revision %d, taken %s, with %s and %s.",
		verb, path, b.Cluster, revision, b.Taken.Format(time.RFC3339), count(n.Hosts, "host"), count(n.Tasks, "task"))
}

func (a *app) storeRestoreCommand() *cobra.Command {
	var cfg store.Config
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Prepare one replica from a backup",
		Long: "Prepare one replica's empty directory from a backup. Stop every old replica, run this once\n" +
			"for each replica in cluster.yaml, and start them. Leave hosts and routers running: the\n" +
			"store asks them what has happened since the backup.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			b, err := readBackup(args[0])
			if err != nil {
				return err
			}
			if cfg.Cluster, err = a.loadCluster(); err != nil {
				return err
			}
			if cfg.RuntimeDir, err = runtimeDir(cfg.RuntimeDir, cfg.Cluster, cfg.Listen); err != nil {
				return err
			}
			if err := store.Restore(cfg, b); err != nil {
				return err
			}
			if err := a.printBackup("Restored", args[0], b); err != nil || a.json {
				return err
			}
			return a.say("The store starts once all of %s are restored. If those are not its replicas, mend cluster.yaml on each, empty its data directory, and restore again.",
				joinLocators(cfg.Cluster.Replicas))
		},
	}
	locatorFlag(cmd, &cfg.Listen, "listen", "the replica's `IP:PORT`, as in cluster.yaml")
	require(cmd, "listen")
	storeFlags(cmd, &cfg)
	a.configurable(cmd, cmd.Parent)
	return cmd
}

func (a *app) storeReconcileCommand() *cobra.Command {
	var request client.ReconcileRequest
	cmd := &cobra.Command{
		Use:   "reconcile [IP:PORT...]",
		Short: "Wait for a restored store to find out what it has lost",
		Long: "A store that was restored or vouched for asks every host and router what has happened, and\n" +
			"holds back what it cannot know until all have answered. This waits for that, and exits 1 if it\n" +
			"takes too long. The arguments are further hosts or routers to ask.",
		Args: func(_ *cobra.Command, args []string) (err error) {
			request.Ask, err = parseLocators(args)
			return err
		},
	}
	cmd.Flags().BoolVar(&request.GiveUp, "give-up-silent", false, "state that the hosts which stay silent are switched off; their tasks are lost")
	cmd.Flags().BoolVar(&request.AcceptOtherHistory, "accept-other-history", false, "go on although the backup comes from another init than the fleet")
	cmd.Flags().BoolVar(&request.TakeOver, "take-over", false, "state that the fleet's last store, on other machines, is stopped for good; never in a drill")
	wait := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait")
	return a.withStore(cmd, func(ctx context.Context, s session, _ []string) error {
		for end := time.Now().Add(*wait); ; time.Sleep(censusPoll) {
			census, err := s.Reconcile(ctx, request)
			var missed []addr.Locator
			if err == nil && census == nil && !request.GiveUp {
				missed, err = unlisted(ctx, s, request.Ask)
			}
			switch {
			case client.ReasonOf(err) == client.NoMajority && time.Now().Before(end): // as while replicas rebuild a large table
			case err != nil:
				return err
			case len(missed) > 0 && time.Now().After(end):
				return fmt.Errorf("the census is over, but the store has not heard from %s; tasks that read as lost may be running there, "+
					"so restart none until each is back; leave out any that is off", joinLocators(missed))
			case len(missed) > 0:
			case census == nil:
				if err := a.result(committed, "The store is whole. Tasks that no host runs are in `perch task list --state lost`."); err != nil || a.json {
					return err
				}
				return a.say("Hosts that may have been drained are cordoned for the reason \"restored\"; see `perch host list`.")
			case time.Now().After(end), census.Rival != 0, census.OtherHistory:
				return errors.New(describeCensus(census))
			}
		}
	})
}

// unlisted returns the named nodes that the store does not know, or has as off. A census can end before it is told of them.
func unlisted(ctx context.Context, s session, named []addr.Locator) ([]addr.Locator, error) {
	if len(named) == 0 {
		return nil, nil
	}
	known := map[addr.Locator]bool{}
	for h, err := range s.ListHosts(ctx, client.HostFilter{}) {
		if err != nil {
			return nil, err
		}
		known[h.Locator] = known[h.Locator] || h.State != client.HostOff // it may have started since the backup
	}
	leader, err := s.Leader(ctx)
	if err != nil {
		return nil, err
	}
	status, err := s.Status(ctx, leader)
	for _, r := range status.Routers {
		known[r.Locator] = true
	}
	return slices.DeleteFunc(slices.Clone(named), func(at addr.Locator) bool { return known[at] }), err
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

func describeCensus(c *client.Census) string {
	const lost = "the store has lost part of its history and takes no requests"
	switch {
	case c.Serving:
		return fmt.Sprintf("since it was restored the store waits for %s, among them %s, whose tasks cannot change meanwhile; "+
			"bring each back, or state that it is off with `perch host off`", count(c.SilentCount, "host"), joinLocators(c.Silent[:min(len(c.Silent), 10)]))
	case c.OtherHistory:
		return "the backup comes from another `perch store init` than the running fleet, or from before a restore that no router could link to it, " +
			"so the store takes no requests; restore another, " +
			"or run `perch store reconcile --accept-other-history`, which stops any task whose address the backup has as deleted"
	case c.Rival != 0:
		return fmt.Sprintf("another store, with a replica at %v, was serving the fleet, so this one has left it alone and takes no requests; "+
			"to replace that store, stop it for good and run `perch store reconcile --take-over`", c.Rival)
	case c.Halted:
		return "a host or a router is ahead of the store, so " + lost + "; if no other store is running for this cluster, run `perch store reconcile`"
	case c.SilentCount > 0 && c.Blind:
		return fmt.Sprintf("%s; it waits for %s, among them %s, and no router knows which hosts were added since; if those nodes are off, "+
			"name the added hosts in `perch store reconcile --give-up-silent IP:PORT...`", lost, count(c.SilentCount, "node"), joinLocators(c.Silent[:min(len(c.Silent), 10)]))
	case c.SilentCount > 0:
		return fmt.Sprintf("%s; it waits for %s, among them %s; if they are off, run `perch store reconcile --give-up-silent`",
			lost, count(c.SilentCount, "node"), joinLocators(c.Silent[:min(len(c.Silent), 10)]))
	case c.Blind:
		return lost + "; no router knows which hosts were added since, so name them in `perch store reconcile --give-up-silent IP:PORT...`"
	}
	return fmt.Sprintf("%s; it is asking the hosts and routers, and %d have answered", lost, c.Answered)
}
