package criu

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/move/part/fileids"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/mover"
)

// A file's copy has other device and inode numbers. This file refuses a task that is seen to know a file by them, and tells the
// dynamic loader and tail the new ones. databases.go does that for SQLite.

// The search reads about 2 GiB a second. In the freeze it is for what has begun during the copy, such as a client's session.
var (
	searchAhead    = fileids.Budget{Shared: 64 << 20, Heaps: 64 << 20}
	searchInFreeze = fileids.Budget{Shared: 8 << 20, Heaps: 2 << 20}
)

// checkKeepsNoFileID returns a check that fails if a tree would take the copy of an open file for another file.
func checkKeepsNoFileID(budget fileids.Budget) func(Tree) error {
	return func(tree Tree) error {
		search, processes := fileids.Search{Budget: budget}, map[int]status{}
		err := tree.eachProcess(func(pid int, s status) error {
			search.PIDs, processes[pid] = append(search.PIDs, pid), s
			files, err := namedFilesOf(pid, s)
			search.Files = append(search.Files, files...)
			if gone(err) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
		search.IsTranslated = func(f fileids.File) bool {
			suspects, _, _ := listSuspects(process{pid: f.PID, status: processes[f.PID]}) // A failure leaves the evidence standing.
			return slices.ContainsFunc(suspects, func(s suspect) bool { return s.number == f.FD })
		}
		found, err := search.Run()
		if found == nil {
			return err
		}
		name, _ := os.Readlink(descriptor{pid: found.File.PID, number: found.File.FD}.link()) // The name is only for people.
		remedy := "have it close the file, or move it cold"
		if found.IsWalk {
			remedy = "try again when it has finished with that tree"
		}
		return mover.Obstacle{
			Reason: fmt.Sprintf("process %q knows %s by its device and inode numbers, which are in %s, and would take its copy for another file",
				processes[found.File.PID].name, name, found.Where),
			Remedy: remedy, Passing: found.IsWalk,
		}
	}
}

func namedFilesOf(pid int, s status) (files []fileids.File, _ error) {
	all, err := listButSockets(pid, s)
	for _, d := range all {
		if d.isNamedFile() {
			files = append(files, fileids.File{PID: pid, FD: d.number})
		}
	}
	return files, err
}

// isNamedFile is false for the kernel's own files too.
func (d descriptor) isNamedFile() bool {
	isKernels := strings.HasPrefix(d.name, "/proc/") || strings.HasPrefix(d.name, "/sys/")
	return strings.HasPrefix(d.name, "/") && !isKernels && !strings.HasSuffix(d.name, deletedMark)
}

// loaders are by the id of each process in the tree's own PID namespace. A target of 0.7 passes over them.
type loaders map[int]fileids.Loader

// readLoaders is for a tree that cannot run.
func readLoaders(tree Tree) (all loaders, _ error) {
	var mu sync.Mutex
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	unlisted := tree.eachProcess(func(pid int, s status) error {
		jobs.Go(func() error {
			found, err := readLoader(pid, s)
			if gone(err) || err == nil && found.First == 0 && found.Followed == nil { // A zombie has no memory.
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			if all == nil {
				all = loaders{}
			}
			all[s.ownID] = found
			return err
		})
		return nil
	})
	err := cmp.Or(jobs.Wait(), unlisted)
	return all, err
}

func readLoader(pid int, s status) (fileids.Loader, error) {
	found, err := fileids.FindLoader(pid)
	if err != nil || s.name != "tail" {
		return found, err
	}
	files, err := namedFilesOf(pid, s)
	if err != nil {
		return found, err
	}
	found.Followed, err = fileids.FindFollowed(pid, files)
	return found, err
}

// translate takes the processes of the restored tree, with parents first.
func (all loaders) translate(restored []precopy.Process, room precopy.Room) error {
	var lists []fileids.List
	for _, p := range restored {
		if loader, has := all[p.OwnID]; has {
			lists = append(lists, fileids.List{PID: p.PID, Loader: loader})
		}
	}
	if err := fileids.Translate(lists, fileids.Room(room)); err != nil {
		return fmt.Errorf("tell the loader of its libraries' copies: %w", err)
	}
	return nil
}
