package criu

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// CRIU restores a zombie by a process that exits, but with only seven bits of its code. A child that had failed with 128
// would be collected as a success. So the target catches that process at its exit, and gives it the whole code.

// An ending is what wait will tell a zombie's parent. Process is an id in the tree's own PID namespace.
type ending struct {
	Process int
	Status  unix.WaitStatus
}

func (e ending) isCutShort() bool { return e.Status.ExitStatus() >= 128 }

func readEndings(root int) (all []ending, _ error) {
	pids, err := tree(root)
	if err != nil {
		return nil, err
	}
	for _, pid := range pids {
		s, err := readStatus(pid)
		if err != nil {
			return nil, err
		}
		if !s.ended || s.ownID == 0 {
			continue
		}
		stat, err := readProc(procPath(pid, "stat"))
		if err != nil {
			return nil, err
		}
		const exitCodeField = 49 // of those after the name
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) <= exitCodeField {
			return nil, errors.New("this kernel does not show a zombie's exit code")
		}
		status, err := strconv.ParseUint(string(fields[exitCodeField]), 10, 32)
		if err != nil {
			return nil, err
		}
		const dumpedCore = 0x80 // No call sets that without dumping one.
		all = append(all, ending{s.ownID, unix.WaitStatus(status &^ dumpedCore)})
	}
	return all, nil
}

// checkEndings fails unless a restored tree's zombies are the source's.
func checkEndings(root int, wanted []ending) error {
	if len(wanted) == 0 {
		return nil
	}
	all, err := readEndings(root)
	has := map[ending]bool{}
	for _, e := range all {
		has[e] = true
	}
	for _, e := range wanted {
		if err == nil && !has[e] {
			return fmt.Errorf("process %d, which has ended, has lost its exit status %#x", e.Process, e.Status)
		}
	}
	return err
}

// withEndings runs a restore whose zombies get their whole exit codes. None of them ends until the first process has read
// its signals, so that is where the restore is held while they are caught.
func withEndings(tree *Tree, images Images, all []ending, restore func() error) error {
	var cut []ending
	for _, e := range all {
		if e.isCutShort() && trace.Supported { // Otherwise checkEndings refuses it.
			cut = append(cut, e)
		}
	}
	if len(cut) == 0 {
		return restore()
	}
	g, err := firstThreadsGate(images)
	if err != nil {
		return err
	}
	var jobs errgroup.Group
	jobs.Go(func() error {
		return g.await(func(open func() error) error {
			ids, err := restoredIDs(*tree, cut)
			for i := 0; i < len(cut) && err == nil; i++ {
				caught := make(chan struct{}, 2)
				jobs.Go(func() error {
					defer func() { caught <- struct{}{} }()
					return cut[i].impose(ids[cut[i].Process], caught)
				})
				<-caught
			}
			return errors.Join(err, open())
		})
	})
	err = restore()
	if failure := abandon([]*gate{g}, jobs.Wait); err == nil && failure != nil {
		return fmt.Errorf("restore the exit code of a process that has ended: %w", failure)
	}
	return err
}

// restoredIDs gives the caller's id for each of some processes that CRIU has forked. A program may be CRIU's sibling, but has the
// caller's PID namespace.
func restoredIDs(tree Tree, some []ending) (map[int]int, error) {
	if tree.Container {
		return idsBelow(tree.restorer)
	}
	ids := map[int]int{}
	for _, e := range some {
		ids[e.Process] = e.Process
	}
	return ids, nil
}

// impose follows a process of CRIU's until its exit. It sends to caught once that cannot escape.
func (e ending) impose(pid int, caught chan<- struct{}) error {
	return trace.Intercept(pid, func(c *trace.Caller) error {
		caught <- struct{}{}
		for c.Pending().Number != unix.SYS_EXIT_GROUP {
			if err := c.Next(); err != nil {
				return err
			}
		}
		if c.Pending().Args[0] != uint64(e.Status.ExitStatus()&0x7f) { // It has failed.
			return nil
		}
		return c.Change(uint64(e.Status.ExitStatus()))
	})
}

// firstThreadsGate returns a gate where the first process reads its first thread's pending signals.
func firstThreadsGate(images Images) (*gate, error) {
	var root pstree.PstreeEntry
	if _, _, err := readEntries(images.path("pstree.img"), &root); err != nil {
		return nil, err
	}
	var entry core.CoreEntry
	path := images.core(int(root.GetPid()))
	magic, err := readImage(path, &entry)
	if err != nil || entry.ThreadCore == nil {
		return nil, cmp.Or(err, errors.New("CRIU's images lack the first thread"))
	}
	image, err := signalImage(entry.ThreadCore.GetSignalsP())
	if err != nil {
		return nil, err
	}
	entry.ThreadCore.SignalsP = nil
	if err := writeImage(path, magic, &entry); err != nil {
		return nil, err
	}
	return newGate(images.path(fmt.Sprintf("signal-p-%d.img", root.GetPid())), image)
}
