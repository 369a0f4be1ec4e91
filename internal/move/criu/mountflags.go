package criu

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mnt"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// CRIU takes a bind of part of another to have that one's flags already. But it binds each of a container's from the
// machine's own directory, so the second would lose its flags, and become writable.

// mountFlags are those that belong to a mount and not to its file system, by their names in mountinfo.
var mountFlags = map[string]uint32{
	"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC, "nosymfollow": unix.MS_NOSYMFOLLOW,
	"noatime": unix.MS_NOATIME, "nodiratime": unix.MS_NODIRATIME, "relatime": unix.MS_RELATIME,
}

func flagsOf(m *mountinfo.Info) (flags uint32) {
	for option := range strings.SplitSeq(m.Options, ",") {
		flags |= mountFlags[option]
	}
	return flags
}

// knownFlags keeps those of an image's that are among mountFlags.
func knownFlags(flags uint32) (known uint32) {
	for _, flag := range mountFlags {
		known |= flags & flag
	}
	return known
}

func mountImages(images Images) ([]string, error) {
	return filepath.Glob(images.path("mountpoints-*.img"))
}

// addNoSymfollow gives a dump's images the one flag that CRIU does not know.
func addNoSymfollow(root int, images Images) error {
	mounts, err := mountinfo.PidMountInfo(root) //nolint:staticcheck // its successor only leaves the file to be opened
	mounts = slices.DeleteFunc(mounts, func(m *mountinfo.Info) bool { return flagsOf(m)&unix.MS_NOSYMFOLLOW == 0 })
	if err != nil || len(mounts) == 0 {
		return err
	}
	paths, err := mountImages(images)
	for _, path := range paths {
		err = errors.Join(err, editEntries(path, func(e *mnt.MntEntry) error {
			if slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool { return m.ID == int(e.GetMntId()) }) {
				*e.Flags |= unix.MS_NOSYMFOLLOW
			}
			return nil
		}))
	}
	return err
}

// remountCovered has CRIU itself set the flags of each bind that another mount covers, since no path leads there afterwards.
// It does so if they differ from the other bind's, and MS_SILENT makes them differ without meaning anything.
func remountCovered(images Images) error {
	paths, err := mountImages(images)
	if err != nil {
		return err
	}
	for _, path := range paths {
		entries, err := readAllEntries[mnt.MntEntry](path)
		if err != nil {
			return err
		}
		shown := uppermost(entries, placeOfEntry)
		if len(shown) == len(entries) {
			continue
		}
		err = editEntries(path, func(e *mnt.MntEntry) error {
			if e.GetExtKey() != "" && shown[e.GetMountpoint()].GetMntId() != e.GetMntId() {
				*e.Flags |= unix.MS_SILENT
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreMountFlags gives each mount of a restored container the flags that its images have, and reads them back.
func restoreMountFlags(root int, images Images) error {
	dumped, err := dumpedMounts(root, images)
	if err != nil {
		return err
	}
	mounts, err := mountinfo.PidMountInfo(root) //nolint:staticcheck // as above
	if err != nil || firstUnlike(mounts, dumped) == nil {
		return err
	}
	wanted := uppermost(dumped, placeOfEntry)
	err = inMounts(root, func() error {
		const propagation = unix.MS_SHARED | unix.MS_PRIVATE | unix.MS_SLAVE | unix.MS_UNBINDABLE
		for path, m := range uppermost(mounts, placeOfMount) {
			if wanted[path] == nil || flagsOf(m) == knownFlags(wanted[path].GetFlags()) {
				continue
			}
			flags := unix.MS_BIND | unix.MS_REMOUNT | wanted[path].GetFlags()&^propagation
			if err := unix.Mount("", path, "", uintptr(flags), ""); err != nil {
				return fmt.Errorf("restore the flags of the mount at %s: %w", path, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	mounts, err = mountinfo.PidMountInfo(root) //nolint:staticcheck // as above
	if wrong := firstUnlike(mounts, dumped); wrong != nil {
		return fmt.Errorf("the mount at %s has lost its flags", wrong.Mountpoint)
	}
	return err
}

// dumpedMounts returns those of a process's namespace.
func dumpedMounts(pid int, images Images) ([]*mnt.MntEntry, error) {
	process, err := readStatus(pid)
	if err != nil {
		return nil, err
	}
	var ids core.TaskKobjIdsEntry
	if _, err := readImage(images.path(fmt.Sprintf("ids-%d.img", process.ownID)), &ids); err != nil {
		return nil, err
	}
	return readAllEntries[mnt.MntEntry](images.path(fmt.Sprintf("mountpoints-%d.img", ids.GetMntNsId())))
}

// firstUnlike returns a mount whose flags are not those of its like in the images, or nil. The like of an uppermost mount is
// the uppermost at its path, and that of a covered one is any covered one there.
func firstUnlike(mounts []*mountinfo.Info, dumped []*mnt.MntEntry) *mountinfo.Info {
	type place struct {
		path      string
		uppermost bool
	}
	wanted, shownThen := map[place][]uint32{}, uppermost(dumped, placeOfEntry)
	for _, e := range dumped {
		at := place{e.GetMountpoint(), shownThen[e.GetMountpoint()] == e}
		wanted[at] = append(wanted[at], knownFlags(e.GetFlags()))
	}
	shown := uppermost(mounts, placeOfMount)
	for _, m := range mounts {
		if flags := wanted[place{m.Mountpoint, shown[m.Mountpoint] == m}]; flags != nil && !slices.Contains(flags, flagsOf(m)) {
			return m
		}
	}
	return nil
}

func placeOfEntry(e *mnt.MntEntry) mountPlace {
	return mountPlace{int(e.GetMntId()), int(e.GetParentMntId()), e.GetMountpoint()}
}

func placeOfMount(m *mountinfo.Info) mountPlace { return mountPlace{m.ID, m.Parent, m.Mountpoint} }

type mountPlace struct {
	id, parent int
	path       string
}

// uppermost returns, by their paths, the mounts that have no other on top of them or of a directory above them.
func uppermost[T any](mounts []T, placeOf func(T) mountPlace) map[string]T {
	byID, children := map[int]mountPlace{}, map[int][]mountPlace{}
	for _, m := range mounts {
		p := placeOf(m)
		byID[p.id], children[p.parent] = p, append(children[p.parent], p)
	}
	// isCovered reports whether a walk to a path leaves a mount by a child, other than the one given.
	isCovered := func(id int, path string, except int) bool {
		for _, child := range children[id] {
			if child.id != except && child.id != id && strings.HasPrefix(path+"/", strings.TrimSuffix(child.path, "/")+"/") {
				return true
			}
		}
		return false
	}
	found := map[string]T{}
	for _, m := range mounts {
		p := placeOf(m)
		hidden := isCovered(p.id, p.path, p.id)
		for below := p; !hidden && below.parent != below.id && byID[below.parent].path != ""; below = byID[below.parent] {
			hidden = isCovered(below.parent, below.path, below.id)
		}
		if !hidden {
			found[p.path] = m
		}
	}
	return found
}
