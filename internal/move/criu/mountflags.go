package criu

import (
	"fmt"
	"strings"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mnt"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// CRIU takes a bind of part of another to have that one's flags already. But it binds each of a container's from the
// machine's own directory, so the second would lose its flags, and become writable.

// restrictions are the flags of a mount that forbid something, by their names in mountinfo.
var restrictions = map[string]uint32{"ro": unix.MS_RDONLY, "nosuid": unix.MS_NOSUID, "nodev": unix.MS_NODEV, "noexec": unix.MS_NOEXEC}

// restoreMountFlags gives each mount of a restored container the flags that its images have, and reads them back.
func restoreMountFlags(root int, images Images) error {
	wanted, err := dumpedMountFlags(root, images)
	if err != nil {
		return err
	}
	wrong, err := mountsWithout(root, wanted)
	if err != nil || len(wrong) == 0 {
		return err
	}
	err = inMounts(root, func() error {
		const propagation = unix.MS_SHARED | unix.MS_PRIVATE | unix.MS_SLAVE | unix.MS_UNBINDABLE
		for _, m := range wrong {
			flags := unix.MS_BIND | unix.MS_REMOUNT | wanted[m.Mountpoint]&^propagation
			if err := unix.Mount("", m.Mountpoint, "", uintptr(flags), ""); err != nil {
				return fmt.Errorf("restore the flags of the mount at %s: %w", m.Mountpoint, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if wrong, err = mountsWithout(root, wanted); len(wrong) > 0 {
		return fmt.Errorf("the mount at %s has lost its flags", wrong[0].Mountpoint)
	}
	return err
}

// dumpedMountFlags has those of the uppermost mount at each path, in a process's namespace.
func dumpedMountFlags(pid int, images Images) (map[string]uint32, error) {
	process, err := readStatus(pid)
	if err != nil {
		return nil, err
	}
	var ids core.TaskKobjIdsEntry
	if _, err := readImage(images.path(fmt.Sprintf("ids-%d.img", process.ownID)), &ids); err != nil {
		return nil, err
	}
	entries, err := readAllEntries[mnt.MntEntry](images.path(fmt.Sprintf("mountpoints-%d.img", ids.GetMntNsId())))
	flags := map[string]uint32{}
	for path, e := range uppermost(entries, func(e *mnt.MntEntry) mountPlace {
		return mountPlace{int(e.GetMntId()), int(e.GetParentMntId()), e.GetMountpoint()}
	}) {
		flags[path] = e.GetFlags()
	}
	return flags, err
}

// mountsWithout returns a process's uppermost mounts whose restrictions are not the wanted ones.
func mountsWithout(pid int, wanted map[string]uint32) (wrong []*mountinfo.Info, _ error) {
	mounts, err := mountinfo.PidMountInfo(pid) //nolint:staticcheck // its successor only leaves the file to be opened
	var all uint32
	for _, flag := range restrictions {
		all |= flag
	}
	for path, m := range uppermost(mounts, func(m *mountinfo.Info) mountPlace { return mountPlace{m.ID, m.Parent, m.Mountpoint} }) {
		var has uint32
		for option := range strings.SplitSeq(m.Options, ",") {
			has |= restrictions[option]
		}
		if flags, known := wanted[path]; known && has != flags&all {
			wrong = append(wrong, m)
		}
	}
	return wrong, err
}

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
