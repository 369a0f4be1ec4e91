package criu

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

const deletedMark = " (deleted)"

// checkDeletedFiles fails for a file that is open or mapped by a name which has gone, unless it can be taken along.
func checkDeletedFiles(tree Tree) error { return otherNames{}.find(tree) }

// find does that, and notes each such file that has to be opened by another name.
func (o otherNames) find(tree Tree) error {
	if tree.own != nil {
		tree.own = sync.OnceValues(tree.own)
	}
	mounts := map[int]func() []*mountinfo.Info{} // by process
	return eachDeletedLink(tree, func(pid int, link, name string) error {
		if mounts[pid] == nil {
			mounts[pid] = sync.OnceValue(func() []*mountinfo.Info {
				all, _ := mountinfo.PidMountInfo(pid) //nolint:staticcheck // its successor only leaves the file to be opened
				return all
			})
		}
		return o.consider(tree, pid, link, name, mounts[pid])
	})
}

// eachDeletedLink visits each of a tree's mappings and descriptors whose name has gone, with its link under /proc.
func eachDeletedLink(tree Tree, visit func(pid int, link, name string) error) error {
	type deletedLink struct {
		pid        int
		link, name string
	}
	var all []deletedLink
	err := tree.eachProcess(func(pid int, _ status) error {
		maps, err := readProc(procPath(pid, "maps"))
		if gone(err) {
			return nil
		}
		for line := range bytes.Lines(maps) {
			if at := bytes.IndexByte(line, '/'); at >= 0 && bytes.HasSuffix(line, []byte(deletedMark+"\n")) {
				span, _ := areaIn(line)
				all = append(all, deletedLink{pid, mappingLink(pid, span), string(line[at : len(line)-1])})
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	err = eachDescriptor(tree, func(d descriptor) error {
		if strings.HasSuffix(d.name, deletedMark) {
			all = append(all, deletedLink{d.pid, d.link(), d.name})
		}
		return nil
	})
	for i := 0; i < len(all) && err == nil; i++ {
		err = visit(all[i].pid, all[i].link, all[i].name)
	}
	return err
}

func (o otherNames) consider(tree Tree, pid int, link, name string, mounts func() []*mountinfo.Info) error {
	held, err := os.OpenFile(link, unix.O_PATH, 0)
	if err != nil {
		return nil // it has been closed, or the dump meets that failure
	}
	defer func() { _ = held.Close() }()
	if o.judge(tree, pid, link, name, held, mounts) == nil {
		return nil
	}
	// A running task may have removed or changed the other name while that was sought.
	return o.judge(tree, pid, link, name, held, mounts)
}

// judge counts the names that a held file has now, and seeks one if it has any.
func (o otherNames) judge(tree Tree, pid int, link, name string, held *os.File, mounts func() []*mountinfo.Info) error {
	var file unix.Statx_t
	if err := unix.Statx(int(held.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID, &file); err != nil {
		return nil // the dump meets that failure
	}
	small := file.Blocks*512 <= ghostLimit
	if file.Nlink == 0 && small {
		return nil
	}
	// Shared memory and the like are on mounts of the kernel's own.
	at := slices.IndexFunc(mounts(), func(m *mountinfo.Info) bool {
		return uint64(m.ID) == file.Mnt_id && m.FSType != "proc" && m.FSType != "devpts"
	})
	if now, _ := nameOf(ownLink(held)); at < 0 || now != name || sameFile(ownLink(held), procPath(pid, "root")+name) {
		return nil
	}
	path, mount, nameless := strings.TrimSuffix(name, deletedMark), mounts()[at], file.Nlink == 0
	if !nameless && mount.FSType == "overlay" {
		var err error
		if nameless, err = isNameless(held); err != nil {
			return err
		}
	}
	switch {
	case nameless && !small:
		return mover.Obstacle{Reason: fmt.Sprintf("the task uses the deleted file %s, which has over %d MiB", path, ghostLimit>>20), Remedy: "close it"}
	case file.Mode&unix.S_IFMT != unix.S_IFREG:
	case nameless || semaphoreName(pid, link) != "":
		return nil
	default:
		if found, err := o.add(tree, mount, path, file); found || err != nil {
			return err
		}
	}
	return mover.Obstacle{Reason: fmt.Sprintf("the task uses the deleted file %s, which still has another name", path), Remedy: "close it, or remove its other names"}
}

// isNameless is for a file of an overlay, where stat still counts the name that a deleted one has in the image. CRIU finds that
// it cannot link such a file, and then takes it along as it does any deleted one.
func isNameless(file *os.File) (bool, error) {
	view := &hiddenView{tree: Tree{Root: os.Getpid()}}
	names, err := view.of(os.Getpid()).File(int(file.Fd())).Names()
	return names == 0, cmp.Or(view.err, err)
}
