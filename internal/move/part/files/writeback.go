package files

import (
	"errors"
	"fmt"
	"math"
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

// The freeze asks the server about each name that the target has cached below a share. To drop them all is quicker if there are
// many, but waits until all that any program has written to that share is on its server. So the first round drops them unless
// they are few, and the freeze only if very many have come since.
const fewNames, mostNames = 16, 4096

// forgetCached makes the target's view of each share as new as the source's, once that has written back for the last time. A task
// has always seen its own writes, but this machine may remember a name or a size from before them.
func (r *Receiver) forgetCached() error {
	var stale []cachedName
	for _, p := range r.places {
		if !p.shared || !p.proof.Writable || p.flags.has(flagReadOnly) || p.isThinned && !r.final {
			continue
		}
		p.isThinned = true
		names, err := r.thinCache(p)
		if err != nil {
			return fmt.Errorf("forget what is cached of %s: %w", p.given, err)
		}
		stale = append(stale, names...)
	}
	if !r.final {
		return nil
	}
	const atOnce = 16 // Each costs a round trip.
	var jobs errgroup.Group
	jobs.SetLimit(atOnce)
	for _, name := range stale {
		jobs.Go(func() error { return withRights(name.share, name.refresh) })
	}
	_ = jobs.Wait() // A file may have been removed, or be another user's.
	return nil
}

// thinCache drops the names that are cached for a shared place if they are too many, and returns those that stay.
func (r *Receiver) thinCache(p *place) (all []cachedName, _ error) {
	mounts, err := r.mounts()
	if err != nil {
		return nil, err
	}
	top, err := statAt(atCwd, p.path, cachedOnly)
	if err != nil {
		return nil, unlessDisplaced(err) // A program has removed that directory.
	}
	mount := mounts.of(top)
	if !cachesByTime(mount.FSType) {
		return nil, nil
	}
	limit := fewNames
	if r.final {
		limit = mostNames
	}
	names, err := inodes.CachedNames(p.path, limit)
	if err != nil || len(names) >= limit {
		if err := dropNames(mount.Mountpoint); err != nil {
			return nil, err
		}
		names, _ = inodes.CachedNames(p.path, math.MaxInt) // These are in use. If they cannot be listed, they stay until their timeout.
	}
	for _, name := range append(names, ".") {
		all = append(all, cachedName{filepath.Join(p.path, name), top, strings.HasPrefix(mount.FSType, "fuse")})
	}
	return all, nil
}

// A cachedName is a path of which the target remembers the attributes, or that it is absent.
type cachedName struct {
	path string
	// share is the directory as whose owner it may be reached.
	share  status
	isFUSE bool
}

// refresh asks the server. NFS doubts a name by itself once its directory has been refreshed.
func (n cachedName) refresh() error {
	if n.isFUSE {
		// FUSE looks a name up afresh only if that is about to be made. This makes nothing, since no directory can be linked.
		_ = unix.Link("/", n.path)
	}
	// The server sends all attributes. To ask NFS for the times would first write back the file's dirty pages.
	const flags = unix.AT_STATX_FORCE_SYNC | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT
	return unix.Statx(unix.AT_FDCWD, n.path, flags, unix.STATX_SIZE, new(unix.Statx_t))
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
