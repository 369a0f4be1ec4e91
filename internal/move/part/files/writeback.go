package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// writeBack sends what this machine has cached for remote storage to its server. A move copies none of those files, so the
// target would otherwise read old contents, and the source's late write-back would undo the target's writes. Earlier rounds
// do it too, to leave the freeze little.
func (s *Sender) writeBack() error {
	done := map[uint64]bool{}
	for _, c := range s.channels {
		if c.offer.remote == "" || !c.offer.Writable || c.flags.has(flagReadOnly) || done[c.offer.Dev] {
			continue
		}
		err := withRights(c.offer.owner, func() error { return syncSystemOf(c.path) })
		if displaced(err) { // A program has removed that directory.
			continue
		}
		if err != nil {
			return fmt.Errorf("write what is cached for %s to its server: %w", c.path, err)
		}
		done[c.offer.Dev] = true
	}
	return nil
}

func syncSystemOf(path string) error {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(f, true), f.Close())
}

// forgetCached makes the target's view of each share as new as the source's, once that has written back for the last time. A task
// has always seen its own writes, but this machine may remember a name or a size from before them.
func (r *Receiver) forgetCached() error {
	done, inUse := map[string]bool{}, map[string]status{}
	for _, p := range r.places {
		if !p.shared || !p.proof.Writable || p.flags.has(flagReadOnly) {
			continue
		}
		mounts, err := r.mounts()
		if err != nil {
			return err
		}
		top, err := statAt(atCwd, p.path, cachedOnly)
		if displaced(err) { // A program has removed that directory.
			continue
		}
		if err != nil {
			return err
		}
		mount := mounts.of(top)
		if !cachesByTime(mount.FSType) {
			continue
		}
		if !r.final {
			inodes.LoadNames()
			return nil
		}
		if !done[mount.Mountpoint] {
			if err := dropNames(mount.Mountpoint); err != nil {
				return fmt.Errorf("forget what is cached of %s: %w", p.given, err)
			}
			done[mount.Mountpoint] = true
		}
		// The names that have stayed are in use: the place's own, and those of the files that other processes have open.
		names, _ := inodes.CachedNames(p.path) // On a kernel that cannot list them, they stay stale until the cache's timeout.
		for _, name := range append(names, ".") {
			inUse[filepath.Join(p.path, name)] = top
		}
	}
	refresh(inUse)
	return nil
}

// refresh asks the server for the attributes of some paths. Each comes with a directory as whose owner it may be reached.
func refresh(paths map[string]status) {
	const atOnce = 16 // Each costs a round trip in the freeze.
	var jobs errgroup.Group
	jobs.SetLimit(atOnce)
	for path, dir := range paths {
		jobs.Go(func() error {
			return withRights(dir, func() error {
				const flags = unix.AT_STATX_FORCE_SYNC | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT
				return unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_BASIC_STATS, new(unix.Statx_t))
			})
		})
	}
	_ = jobs.Wait() // A file may have been removed, or be another user's.
}

// cachesByTime is true of the file systems that believe their caches for a while, without asking a server.
func cachesByTime(fsType string) bool {
	return fsType == "nfs" || fsType == "nfs4" || fsType == "fuse" || strings.HasPrefix(fsType, "fuse.")
}

// dropNames has Linux forget a file system's names that are not in use, so that the next lookup of each asks the server for its
// attributes too. It does that whenever the file system is configured again, even with no setting, and even if that then fails.
func dropNames(mountPoint string) error {
	settings, err := unix.Fspick(unix.AT_FDCWD, mountPoint, unix.FSPICK_CLOEXEC|unix.FSPICK_NO_AUTOMOUNT)
	if err != nil {
		return &os.PathError{Op: "fspick", Path: mountPoint, Err: err}
	}
	_ = unix.FsconfigReconfigure(settings)
	return unix.Close(settings)
}
