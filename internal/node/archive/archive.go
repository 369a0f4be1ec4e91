// Package archive keeps a continuous backup of the store in a directory, as routers and "perch backup follow" do.
//
// It has one file for each timeline, so a restore of the wrong backup does not destroy the right one. It removes no
// backup, and replaces one only on the store's word that the new file has all its commits.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/base/wait"
)

const (
	partial = "partial"
	// A file is begun afresh once its log takes more than its snapshot and minLog.
	minLog    = 16 << 20
	syncEvery = time.Second
	retry     = 250 * time.Millisecond
	// failedRest follows a failure of the disk, since each try costs the store a snapshot.
	failedRest = 10 * time.Second
	warnEvery  = time.Minute
)

// A Source is client.Client.FollowBackup.
type Source func(context.Context, client.BackupPosition, func(client.BackupPart) error) error

// An Archive is a directory of backups, of which one keeps growing.
type Archive struct {
	dir    string
	logger *slog.Logger
	synced atomic.Int64 // in Unix nanoseconds

	file       *os.File
	path       string                // of the file, once it is whole
	position   client.BackupPosition // has only Held unless the file is whole
	supersedes uint64                // as in the file's first part
	size, base int64                 // base is that of its snapshot, or 0 while it is partial
	dirty      bool
	warned     time.Time
}

// New touches no file.
func New(dir string, logger *slog.Logger) *Archive {
	a := &Archive{dir: dir, logger: logger}
	a.synced.Store(time.Now().UnixNano())
	return a
}

// Age returns how long it is since the backup was known to hold every commit, or else since New.
func (a *Archive) Age() time.Duration { return time.Since(time.Unix(0, a.synced.Load())) }

var (
	errLong = errors.New("the log has outgrown the snapshot")
	errGone = errors.New("its file was removed or changed, so another is begun")
)

// Follow keeps the backup current through any failure until the context ends. It fails only if it cannot make and lock the directory.
func (a *Archive) Follow(ctx context.Context, source Source) error {
	for ctx.Err() == nil {
		if err := os.MkdirAll(a.dir, 0o700); err != nil {
			return err
		}
		lock, err := vfs.Dir(a.dir).Lock()
		if err != nil {
			return err
		}
		a.position = client.BackupPosition{Held: lastWritten(a.dir)}
		failure := a.follow(ctx, source)
		if a.closeFile(); !errors.Is(failure, errLong) && !errors.Is(failure, errGone) {
			wait.For(ctx, failedRest)
		}
		if err := lock.Close(); err != nil { // the directory itself may have gone
			return err
		}
	}
	return nil
}

// follow outlasts the source's failures, and returns why it needs another file.
func (a *Archive) follow(ctx context.Context, source Source) (failure error) {
	for rest := time.Duration(0); failure == nil && wait.For(ctx, rest); rest = retry + rand.N(retry) {
		err := source(ctx, a.position, func(p client.BackupPart) error {
			failure = a.take(p)
			return failure
		})
		if !errors.Is(failure, errLong) && ctx.Err() == nil && time.Since(a.warned) >= warnEvery {
			a.warned = time.Now()
			a.logger.Warn("the continuous backup is falling behind", "dir", a.dir, "age", a.Age().Round(time.Second), "error", err)
		}
	}
	return failure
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
		if a.file, err = os.OpenFile(filepath.Join(a.dir, partial), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		a.size, a.base, a.supersedes = 0, 0, p.Supersedes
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

// sync counts the backup as current only if its name still leads to all that was written.
func (a *Archive) sync() error {
	if a.dirty {
		if err := a.file.Sync(); err != nil {
			return err
		}
	}
	open, err := a.file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(a.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!os.SameFile(open, named) || named.Size() != a.size) {
		return errGone
	} else if err != nil {
		return err
	}
	a.dirty, a.warned = false, time.Time{}
	a.synced.Store(time.Now().UnixNano())
	return nil
}

// publish puts a new file in the place of its timeline's last.
func (a *Archive) publish() error {
	a.path = filepath.Join(a.dir, fmt.Sprintf("%d-%d%s", a.position.StoreID, a.position.Timeline, suffix))
	if err := a.file.Sync(); err != nil {
		return err
	}
	if err := a.makeWay(); err != nil {
		return err
	}
	if err := os.Rename(a.file.Name(), a.path); err != nil {
		return err
	}
	if err := vfs.Dir(a.dir).Sync(); err != nil {
		return err
	}
	a.base, a.dirty = a.size, false
	a.logger.Info("keeping a continuous backup", "file", a.path)
	return a.sync()
}

// makeWay sets aside the file that has the new one's name, unless that supersedes it.
func (a *Archive) makeWay() error {
	digest, err := lastDigest(a.path)
	if errors.Is(err, fs.ErrNotExist) || digest != 0 && (digest == a.supersedes || digest == a.position.Digest) {
		return nil
	}
	aside := a.path + asideMark + time.Now().UTC().Format("20060102T150405.000000000Z")
	a.logger.Warn("setting a backup aside, since the store cannot show that it has all its commits", "file", aside)
	return os.Rename(a.path, aside)
}
