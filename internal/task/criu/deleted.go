package criu

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const deletedMark = " (deleted)"

// checkDeletedFiles fails for a file that is open or mapped by a name which has gone, unless CRIU can take it along.
func checkDeletedFiles(tree Tree) error {
	names := map[int]map[string]string{} // by process, and by link under /proc
	err := tree.eachProcess(func(pid int, _ status) error {
		names[pid] = map[string]string{}
		maps, err := readProc(procPath(pid, "maps"))
		for line := range bytes.Lines(maps) {
			var start, end uint64
			if at := bytes.IndexByte(line, '/'); at >= 0 && bytes.HasSuffix(line, []byte(deletedMark+"\n")) {
				_, err = fmt.Sscanf(string(line), "%x-%x", &start, &end)
				names[pid][procPath(pid, fmt.Sprintf("map_files/%x-%x", start, end))] = string(line[at : len(line)-1])
			}
		}
		if gone(err) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	err = eachDescriptor(tree, func(d descriptor) error {
		if names[d.pid] != nil && strings.HasSuffix(d.name, deletedMark) {
			names[d.pid][d.link()] = d.name
		}
		return nil
	})
	for pid, links := range names {
		mounts := sync.OnceValue(func() []*mountinfo.Info {
			all, _ := mountinfo.PidMountInfo(pid) //nolint:staticcheck // its successor only leaves the file to be opened
			return all
		})
		for link, name := range links {
			if err == nil {
				err = checkDeleted(pid, link, name, mounts)
			}
		}
	}
	return err
}

func checkDeleted(pid int, link, name string, mounts func() []*mountinfo.Info) error {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_NLINK|unix.STATX_BLOCKS|unix.STATX_MNT_ID, &file) != nil {
		return nil // it has been closed
	} else if file.Nlink == 0 && file.Blocks*512 <= ghostLimit {
		return nil
	}
	// Shared memory and the like are on mounts of the kernel's own.
	ordinary := slices.ContainsFunc(mounts(), func(m *mountinfo.Info) bool {
		return uint64(m.ID) == file.Mnt_id && m.FSType != "proc" && m.FSType != "devpts"
	})
	path := strings.TrimSuffix(name, deletedMark)
	switch now, _ := nameOf(link); {
	case !ordinary || now != name || sameFile(link, procPath(pid, "root")+name):
		return nil
	case file.Nlink == 0:
		return mover.Obstacle{Reason: fmt.Sprintf("the task uses the deleted file %s, which has over %d MiB", path, ghostLimit>>20), Remedy: "close it"}
	case semaphoreName(pid, link) != "":
		return nil
	}
	return mover.Obstacle{Reason: fmt.Sprintf("the task uses the deleted file %s, which still has another name or is in its image", path), Remedy: "close it, or remove its other names"}
}
