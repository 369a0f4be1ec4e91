// Package archive keeps a continuous backup of the store in a directory, as routers and "perch backup follow" do.
//
// It has one file for each timeline, so a restore of the wrong backup does not destroy the right one. It writes what the
// store sends, and reads none of it.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/base/wait"
)

const (
	suffix  = ".bak"
	partial = "partial"
	// keptFiles is how many timelines have one.
	keptFiles = 4
	// A file is begun afresh once its log takes more than its snapshot and minLog.
	minLog    = 16 << 20
	syncEvery = time.Second
	retry     = 250 * time.Millisecond
	// failedRest follows a failure of the disk, since each try costs the store a snapshot.
	failedRest = 10 * time.Second
)

// A Source is client.Client.FollowBackup.
type Source func(context.Context, client.BackupPosition, func(client.BackupPart) error) error

// An Archive is a directory of backups, of which one keeps growing.
type Archive struct {
	dir    string
	logger *slog.Logger
	synced atomic.Int64 // in Unix nanoseconds

	file       *os.File
	position   client.BackupPosition // zero unless the file is whole
	size, base int64                 // base is that of its snapshot, or 0 while it is partial
	dirty      bool
	warned     bool
}

// New touches no file.
func New(dir string, logger *slog.Logger) *Archive {
	a := &Archive{dir: dir, logger: logger}
	a.synced.Store(time.Now().UnixNano())
	return a
}

// Age returns how long it is since the backup was known to hold every commit, or else since New.
func (a *Archive) Age() time.Duration { return time.Since(time.Unix(0, a.synced.Load())) }

var errLong = errors.New("the log has outgrown the snapshot")

// Follow keeps the backup current through any failure until the context ends. It fails only if it cannot make and lock the directory.
func (a *Archive) Follow(ctx context.Context, source Source) error {
	if err := os.MkdirAll(a.dir, 0o700); err != nil {
		return err
	}
	lock, err := vfs.Dir(a.dir).Lock()
	if err != nil {
		return err
	}
	for rest := time.Duration(0); wait.For(ctx, rest); {
		var failure error
		err := source(ctx, a.position, func(p client.BackupPart) error {
			failure = a.take(p)
			return failure
		})
		if rest = retry + rand.N(retry); failure != nil {
			a.position, rest = client.BackupPosition{}, failedRest
			a.closeFile()
		}
		if errors.Is(failure, errLong) {
			rest = 0
		} else if !a.warned && ctx.Err() == nil {
			a.warned = true
			a.logger.Warn("the continuous backup is falling behind", "dir", a.dir, "error", err)
		}
	}
	a.closeFile()
	return lock.Close()
}

// closeFile leaves what is whole, as well as the disk allows.
func (a *Archive) closeFile() {
	if a.file != nil {
		_, _, a.file = a.file.Sync(), a.file.Close(), nil
	}
	_ = os.Remove(filepath.Join(a.dir, partial))
}

func (a *Archive) take(p client.BackupPart) (err error) {
	if p.First {
		a.closeFile()
		if a.file, err = os.OpenFile(filepath.Join(a.dir, partial), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		a.size, a.base = 0, 0
	}
	if _, err := a.file.Write(p.Bytes); err != nil {
		return err
	}
	a.position, a.size, a.dirty = p.Position, a.size+int64(len(p.Bytes)), a.dirty || len(p.Bytes) > 0
	switch {
	case !p.Whole:
		return nil
	case a.base == 0:
		return a.publish()
	case a.size-a.base > max(a.base, minLog):
		return errLong
	case a.Age().Abs() >= syncEvery:
		return a.sync()
	}
	return nil
}

func (a *Archive) sync() error {
	if a.dirty {
		if err := a.file.Sync(); err != nil {
			return err
		}
	}
	a.dirty, a.warned = false, false
	a.synced.Store(time.Now().UnixNano())
	return nil
}

// publish puts a new file in the place of its timeline's last.
func (a *Archive) publish() error {
	if err := a.sync(); err != nil {
		return err
	}
	path := filepath.Join(a.dir, fmt.Sprintf("%d-%d%s", a.position.StoreID, a.position.Timeline, suffix))
	if err := cmp.Or(os.Rename(a.file.Name(), path), vfs.Dir(a.dir).Sync()); err != nil {
		return err
	}
	a.base = a.size
	a.logger.Info("keeping a continuous backup", "file", path)
	files, err := Files(a.dir)
	files = slices.DeleteFunc(files, func(f string) bool { return f == path })
	for _, old := range files[min(len(files), keptFiles-1):] {
		err = errors.Join(err, os.Remove(old))
	}
	return err
}

var fileName = regexp.MustCompile(`^\d+-\d+\` + suffix + `$`)

// Files returns the paths of an archive's backups, the last written first.
func Files(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	var found []fs.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil && fileName.MatchString(e.Name()) {
			found = append(found, info)
		}
	}
	slices.SortFunc(found, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	paths := make([]string, len(found))
	for i, info := range found {
		paths[i] = filepath.Join(dir, info.Name())
	}
	return paths, err
}
