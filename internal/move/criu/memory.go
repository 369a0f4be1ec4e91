package criu

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/mover"
)

// layoutName is the file among a tree's images that holds a precopy.Layout, if any memory was staged.
const layoutName = "staged.json"

func memoryStream(tree Tree) string { return carrierPrefix + "memory-" + tree.Name }

// A departure is one tree's memory at the source.
type departure struct {
	*precopy.Source
	jobs errgroup.Group
	screen
	warned    bool
	processes []precopy.Process // in the freeze
	rings     []ring
	code      map[int]sharedCode // by the processes' own ids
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
	return copier{stream: memoryStream(tree), throttle: d.Throttle, round: func(ctx context.Context, to io.Writer, found func(uint64)) (early bool, err error) {
		processes, err := parentsFirst(tree)
		if err != nil {
			return false, err
		} else if len(processes) == 0 {
			return false, errors.New("the task has ended")
		}
		defer d.Release()
		defer d.warn(ctx)
		round, err := d.Scan(processes)
		if err != nil {
			return false, err
		}
		if found(round.Bytes); round.Bytes > 0 {
			mover.BeginRound(ctx, round.Bytes)
		}
		return round.Early, round.Send(ctx, to)
	}}
}

func (d *departure) warn(ctx context.Context) {
	if why := d.GaveUp(); why != nil && !d.warned {
		d.warned = true
		mover.Warn(ctx, "its memory must be copied in the freeze: "+why.Error())
	}
}

// hide keeps the staged areas of a tree that cannot run out of its dump, and begins their last round. CRIU shares this
// process's mounts.
func (d *departure) hide(ctx context.Context, tree Tree, images Images, out *sender) error {
	defer stamp.At("memory hidden")
	processes, err := parentsFirst(tree)
	if err != nil {
		return err
	}
	d.processes = processes
	smaps, err := d.Freeze(processes)
	if err != nil {
		return err
	}
	d.warn(ctx)
	d.jobs.Go(func() error {
		return out.stream(memoryStream(tree), func(to io.Writer) error {
			layout, err := d.SendRest(ctx, to)
			if err != nil || len(layout) == 0 {
				return err
			}
			return out.stream(imagePrefix(tree)+layoutName, func(to io.Writer) error { return json.NewEncoder(to).Encode(layout) })
		})
	})
	d.jobs.Go(func() error { return sendFootprint(d.Footprint(), tree, out) })
	d.code, d.rings = map[int]sharedCode{}, nil
	for _, p := range processes {
		text, staged := smaps[p]
		if err := d.showAreas(tree.Root, p, text, images); err != nil {
			return err
		}
		if !staged {
			continue
		}
		if err := d.spareSearch(p, images); err != nil {
			return err
		}
	}
	return nil
}

// showAreas gives CRIU another list of a process's areas, if it needs one. smaps is nil if none is staged.
func (d *departure) showAreas(root int, p precopy.Process, smaps []byte, images Images) error {
	code, err := findSharedCode(p.PID)
	if code != nil {
		d.code[p.OwnID] = code
	}
	areas := smaps
	if err == nil && areas == nil {
		areas, err = readProc(procPath(p.PID, "maps"))
	}
	hasRings := bytes.Contains(areas, []byte(ringName))
	if err == nil && smaps == nil && (hasRings || code != nil) {
		smaps, err = readProc(procPath(p.PID, "smaps"))
	}
	if err == nil && hasRings {
		var rings []ring
		rings, err = readRings(root, p.PID)
		d.rings, smaps = append(d.rings, rings...), withoutRings(smaps)
	}
	if err != nil || smaps == nil {
		return err
	}
	code.hide(smaps)
	path := images.dir.path(fmt.Sprint("smaps-", p.PID))
	if err := os.WriteFile(path, smaps, 0o400); err != nil {
		return err
	}
	return d.cover(p.PID, "smaps", path)
}

// correct gives a dump's images the rights that showAreas has hidden, and has CRIU share what the processes did.
func (d *departure) correct(images Images) error {
	for process, code := range d.code {
		if err := code.putIn(images.areas(process)); err != nil {
			return err
		}
	}
	if !d.SharesMuch() {
		return nil
	}
	return helpPairing(images, d.processes)
}

// spareSearch keeps CRIU from searching a process for guard pages, at 3 ms a GiB, since the last round finds them. It is
// shown this process's pages until it goes on to the timers.
func (d *departure) spareSearch(p precopy.Process, images Images) error {
	err := d.atHalt(p.PID, images, func() error {
		if _, err := os.Stat(images.pageList(p.OwnID)); !gone(err) {
			return errUnknownOrder
		}
		return d.cover(p.PID, "pagemap", procPath(p.PID, fmt.Sprintf("task/%d/pagemap", p.PID)))
	})
	if errors.Is(err, errUnusual) {
		return nil
	}
	if err != nil {
		return err
	}
	return d.cover(p.PID, "pagemap", procPath(os.Getpid(), "pagemap"))
}

// checkMemorySettings fails for one that CRIU would drop.
func checkMemorySettings(tree Tree) error {
	lost := func(s status, call string, err error) error {
		if call != "" && (call != "mbind" || !trace.Supported) {
			return fmt.Errorf("process %q has used %s, which a move would undo", s.name, call)
		}
		return err
	}
	err := eachHidden(tree, func(t, _ hidden.Thread, s status) error {
		if t.HasMemoryPolicy && !trace.Supported {
			return lost(s, "set_mempolicy", nil)
		}
		return lost(s, t.MemorySetting, nil)
	})
	if err != nil {
		return err
	}
	return tree.eachProcess(func(pid int, s status) error {
		call, err := precopy.AreaSetting(pid)
		return lost(s, call, err)
	})
}
