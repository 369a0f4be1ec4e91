package criu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/task/criu/precopy"
	"perch.example/perch/mover"
)

// layoutName is the file among a tree's images that holds a precopy.Layout, if any memory was staged.
const layoutName = "staged.json"

func memoryStream(tree Tree) string { return carrierPrefix + "memory-" + tree.Name }

// A departure is one tree's memory at the source.
type departure struct {
	*precopy.Source
	covers []string
}

// parentsFirst lists a tree's processes.
func parentsFirst(tree Tree) (all []precopy.Process, err error) {
	err = tree.eachProcess(func(pid int, s status) error {
		all = append(all, precopy.Process{PID: pid, OwnID: s.ownID})
		return nil
	})
	slices.Reverse(all)
	return all, err
}

// copier returns what copies it in rounds.
func (d *departure) copier(tree Tree) copier {
	return copier{stream: memoryStream(tree), throttle: d.Throttle, round: func(ctx context.Context, to io.Writer) (early bool, err error) {
		processes, err := parentsFirst(tree)
		if err != nil {
			return false, err
		} else if len(processes) == 0 {
			return false, errors.New("the task has ended")
		}
		defer d.Release()
		round := d.Scan(processes)
		if round.Bytes > 0 {
			mover.BeginRound(ctx, round.Bytes)
		}
		return round.Early, round.Send(ctx, to)
	}}
}

// hide keeps the staged areas of a tree that cannot run out of its dump. CRIU shares this process's mounts.
func (d *departure) hide(tree Tree, images Images) error {
	processes, err := parentsFirst(tree)
	if err != nil {
		return err
	}
	stamp.At("hiding memory")
	layout, smaps, err := d.Freeze(processes)
	if err != nil || len(layout) == 0 {
		return err
	}
	defer stamp.At("memory hidden")
	for pid, text := range smaps {
		cover, covered := images.dir.path(fmt.Sprint("smaps-", pid)), procPath(pid, "smaps")
		if err := os.WriteFile(cover, text, 0o400); err != nil {
			return err
		} else if err := unix.Mount(cover, covered, "", unix.MS_BIND, ""); err != nil {
			return fmt.Errorf("cover %s: %w", covered, err)
		}
		d.covers = append(d.covers, covered)
	}
	return images.writeJSON(layoutName, layout)
}

// reveal undoes hide, before a program can look.
func (d *departure) reveal() {
	for _, path := range d.covers {
		_ = unix.Unmount(path, unix.MNT_DETACH) // a cover ends with its process
	}
	d.covers = nil
}
