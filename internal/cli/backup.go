package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/node/archive"
	"perch.example/perch/internal/store/backup"
)

func (a *app) backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup", Short: "Save, follow or verify a backup of the store"}
	save := &cobra.Command{
		Use:   "save FILE",
		Short: "Save a backup of the running store",
		Long:  "Save a backup of the running store. The file appears only once it is verified and synced,\nand never replaces another.",
		Args:  cobra.ExactArgs(1),
	}
	verify := &cobra.Command{
		Use:   "verify FILE|DIR",
		Short: "Check that a backup can be restored",
		Long:  "Rebuild the store's state from a backup, and check it against the digest that the store had.\nIt needs no cluster. Of a continuous backup's directory, it takes the file of the latest timeline.",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			b, path, err := readBackup(args[0])
			if err != nil {
				return err
			}
			return a.printBackup("Verified", path, b)
		},
	}
	cmd.AddCommand(verify, a.backupFollowCommand(), a.withStore(save, func(ctx context.Context, s session, args []string) error {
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

func (a *app) backupFollowCommand() *cobra.Command {
	return a.withStore(&cobra.Command{
		Use:   "follow DIR",
		Short: "Keep a backup that has every commit, as routers do",
		Long:  "Keep a snapshot of the store and the log since in a directory, until interrupted. It waits\nthrough any outage of the store.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		if s.role != cluster.Admin {
			return errors.New("a backup needs admin.pem")
		}
		following, end := context.WithCancelCause(ctx)
		defer end(nil)
		source := func(ctx context.Context, from client.BackupPosition, take func(client.BackupPart) error) error {
			err := s.FollowBackup(ctx, from, take)
			if stuck := reloadIfChanged(s.cluster, s.role); errors.Is(stuck, cluster.ErrStageSkipped) { // or it would wait for ever, as if the store were down
				end(stuck)
			}
			return err
		}
		if err := archive.New(args[0], a.newLogger(slog.LevelInfo)).Follow(following, source); err != nil || ctx.Err() != nil {
			return err
		}
		return fmt.Errorf("cannot take up the new keys: %w", context.Cause(following))
	})
}

// readBackup takes a file, or the directory of a continuous backup, and returns which file it read.
func readBackup(path string) (*backup.Backup, string, error) {
	info, err := os.Stat(path)
	var aside []string
	if err == nil && info.IsDir() {
		path, aside, err = archive.Latest(path)
	}
	if err != nil {
		return nil, "", err
	}
	b, err := loadBackup(path)
	if err != nil {
		return nil, "", err
	}
	for _, other := range aside {
		// Damage is one reason for setting a file aside, and such a file is no rival.
		if o, err := loadBackup(other); err == nil && o.Machine.Revision() > b.Machine.Revision() {
			return nil, "", fmt.Errorf("the store has gone back in time: %s is at revision %d, and %s at %d; name the file that you want",
				path, b.Machine.Revision(), other, o.Machine.Revision())
		}
	}
	return b, path, nil
}

func loadBackup(path string) (*backup.Backup, error) {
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
	claim, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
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
	n, id, revision, more := b.Machine.Counts(), uint64(b.Machine.StoreID()), b.Machine.Revision(), ""
	if id != 0 {
		more = fmt.Sprintf(" Its store id is %d.", id)
	}
	if b.Ignored > 0 {
		more += fmt.Sprintf(" Its last %s are cut short or damaged, and left out.", count(b.Ignored, "byte"))
	}
	return a.result(struct {
		File     string    `json:"file"`
		Cluster  string    `json:"cluster"`
		StoreID  uint64    `json:"store_id,string"`
		Taken    time.Time `json:"taken"`
		Revision uint64    `json:"revision"`
		Hosts    int       `json:"hosts"`
		Tasks    int       `json:"tasks"`
		Ignored  int       `json:"ignored_bytes,omitempty"`
	}{path, b.Cluster, id, b.Taken, revision, n.Hosts, n.Tasks, b.Ignored}, "%s %s: cluster %s at revision %d, taken %s, with %s and %s.%s",
		verb, path, b.Cluster, revision, b.Taken.Format(time.RFC3339), count(n.Hosts, "host"), count(n.Tasks, "task"), more)
}
