package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/siginfo"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// This file gives a tree at the target the memory that was copied ahead.

// An heir is a process that has staged areas.
type heir struct {
	id      int
	memory  *precopy.Memory
	staged  []precopy.Area
	patches []precopy.Area
	entries []*vma.VmaEntry // of the staged ones, in image
	image   mm.MmEntry
	magic   []byte
}

func (i Images) areas(process int) string { return i.path(fmt.Sprintf("mm-%d.img", process)) }

// readHeirs finds each staged area in the images, where it passes for a droppable one.
func readHeirs(images Images) (all []*heir, err error) {
	var layout precopy.Layout
	if err := images.readJSON(layoutName, &layout); err != nil && !gone(err) {
		return nil, err
	}
	for id, memory := range layout {
		staged := memory.Areas
		h := &heir{id: id, memory: memory}
		if h.magic, err = readImage(images.areas(id), &h.image); err != nil {
			return nil, err
		}
		for _, e := range h.image.Vmas {
			if len(staged) > 0 && spanOf(e) == staged[0].Span && e.GetFlags()&unix.MAP_TYPE == unix.MAP_DROPPABLE {
				*e.Flags = *e.Flags&^unix.MAP_TYPE | unix.MAP_PRIVATE
				if staged[0].IsPatch() {
					h.patches = append(h.patches, staged[0])
				} else {
					h.staged, h.entries = append(h.staged, staged[0]), append(h.entries, e)
				}
				staged = staged[1:]
			}
		}
		if len(staged) > 0 {
			return nil, fmt.Errorf("CRIU's image of process %d lacks the area at %#x, which was copied ahead", id, staged[0].Start)
		}
		for _, a := range memory.Areas {
			if a.Object != 0 && unix.Access(images.objectList(a.Object), unix.F_OK) == nil {
				return nil, errors.New("a descriptor of shared memory that was copied ahead is on its way through a socket")
			}
		}
		for _, s := range memory.Guards {
			h.image.Vmas = append(h.image.Vmas, unmappedEntry(s, guardArea))
		}
		all = append(all, h)
	}
	return all, nil
}

// regularArea is the status without which CRIU does not map an area, but still keeps its place free.
const regularArea = 1

func spanOf(e *vma.VmaEntry) precopy.Span { return precopy.Span{Start: e.GetStart(), End: e.GetEnd()} }

func (h *heir) save(images Images) error { return writeImage(images.areas(h.id), h.magic, &h.image) }

// withMemory runs a restore whose processes get the pages of a stage.
func withMemory(ctx context.Context, stage *precopy.Stage, tree *Tree, images Images, restore func(context.Context, Images) error) error {
	heirs, err := readHeirs(images)
	if err != nil {
		return err
	}
	if err := stage.KeepSparse(); err != nil {
		return fmt.Errorf("keep the restore from using huge pages: %w", err)
	}
	var calls map[int][]trace.Call
	if err := withAreas(ctx, stage, images, heirs, func(ctx context.Context, images Images) (err error) {
		if calls, err = fitAreas(images); err != nil {
			return err
		}
		return restore(ctx, images)
	}); err != nil {
		return err
	}
	defer stamp.At("memory completed")
	processes, err := parentsFirst(*tree)
	if err != nil {
		return err
	}
	return completeMemory(stage, processes, heirs, calls)
}

// completeMemory has restored processes make their calls, and gives them the written pages of their files.
func completeMemory(stage *precopy.Stage, processes []precopy.Process, heirs []*heir, calls map[int][]trace.Call) error {
	ids := map[int]int{}
	for _, p := range processes {
		ids[p.OwnID] = p.PID
	}
	for _, h := range heirs {
		for _, patch := range h.patches {
			if err := stage.Patch(ids[h.id], patch); err != nil {
				return err
			}
		}
	}
	return eachAtOnce(slices.Collect(maps.Keys(calls)), func(process int) error { return trace.Batch(ids[process], calls[process]) })
}

func withAreas(ctx context.Context, stage *precopy.Stage, images Images, heirs []*heir, restore func(context.Context, Images) error) error {
	if len(heirs) == 0 {
		return restore(ctx, images)
	}
	var root pstree.PstreeEntry
	if _, _, err := readEntries(images.path("pstree.img"), &root); err != nil {
		return err
	} else if can, err := canInherit(images, int(root.GetPid()), heirs); err != nil {
		return err
	} else if can && stage.Inheritable() {
		return bequeath(ctx, stage, images, int(root.GetPid()), heirs, restore)
	}
	var jobs errgroup.Group
	for number, object := range shareAgain(heirs) {
		jobs.Go(func() error { return fillObject(images, stage, number, object) })
	}
	for _, h := range heirs {
		jobs.Go(func() error { return h.save(images) })
		jobs.Go(func() error { return h.fill(images, stage) })
	}
	if err := jobs.Wait(); err != nil {
		return fmt.Errorf("add the memory that was copied ahead to the images: %w", err)
	}
	for _, h := range heirs {
		if err := stage.Free(h.memory); err != nil {
			return err
		}
	}
	return restore(ctx, images)
}

func canInherit(images Images, root int, heirs []*heir) (bool, error) {
	for _, h := range heirs {
		if slices.ContainsFunc(h.image.Vmas, func(e *vma.VmaEntry) bool { return spanOf(e).Meets(precopy.Arena) }) {
			return false, nil
		}
	}
	var entry core.CoreEntry
	_, err := readImage(images.core(root), &entry)
	return entry.GetThreadCore().GetPdeathSig() == 0, err // since its parent has to be CRIU, which ends
}

// bequeath runs a restore whose processes inherit their pages from CRIU.
func bequeath(ctx context.Context, stage *precopy.Stage, images Images, root int, heirs []*heir, restore func(context.Context, Images) error) error {
	gates := make([]*gate, len(heirs))
	for i, h := range heirs {
		for _, e := range h.entries {
			*e.Status &^= regularArea
		}
		var err error
		if gates[i], err = h.gate(images); err != nil {
			return err
		}
		if err := h.save(images); err != nil {
			return err
		}
	}
	jobs, ctx := errgroup.WithContext(ctx)
	var first int // the caller's id for root
	images.inherits, images.notice = true, func(name string) {
		var err error
		switch name {
		case "pre-restore":
			err = precopy.Bequeath(stage.Restorer, true)
		case "setup-namespaces": // for which the first process forks helpers
			var ids map[int]int
			if ids, err = idsBelow(stage.Restorer); err == nil {
				first, err = ids[root], precopy.Bequeath(ids[root], false)
			}
		case "post-setup-namespaces":
			if slices.ContainsFunc(heirs, func(h *heir) bool { return h.id != root }) {
				err = precopy.Bequeath(first, true)
			}
		}
		jobs.Go(func() error { return err })
	}
	forked := sync.OnceValues(func() (map[int]int, error) { // all are, before the first reaches its gate
		jobs.Go(stage.Disown)
		return idsBelow(stage.Restorer)
	})
	for i, h := range heirs {
		jobs.Go(func() error {
			return gates[i].await(func(open func() error) error {
				ids, err := forked()
				if err != nil {
					return err
				}
				return stage.Inherit(ids[h.id], h.memory, h.placements(), open)
			})
		})
	}
	err := restore(ctx, images)
	if failure := abandon(gates, jobs.Wait); err == nil && failure != nil {
		return fmt.Errorf("give the task the memory that was copied ahead: %w", failure)
	}
	return err
}

// idsBelow gives the caller's id for each that a restorer's processes have in their own PID namespace. CRIU's daemons may have
// the same numbers in theirs, but are its older children, and so are listed first.
func idsBelow(restorer int) (map[int]int, error) {
	ids := map[int]int{}
	return ids, eachProcess(restorer, func(pid int, s status) error {
		if pid != restorer {
			ids[s.ownID] = pid
		}
		return nil
	})
}

func (h *heir) placements() (all []precopy.Placement) {
	for i, e := range h.entries {
		all = append(all, precopy.Placement{Area: h.staged[i], Protection: e.GetProt(), Advice: e.GetMadv(), Locked: e.GetFlags()&unix.MAP_LOCKED != 0})
	}
	return all
}

// gate returns one that stops the process once CRIU has restored its descriptors, so that few of its calls need tracing.
// CRIU then reads its pending signals, from an image of their own if its core lacks them.
func (h *heir) gate(images Images) (*gate, error) {
	var entry core.CoreEntry
	magic, err := readImage(images.core(h.id), &entry)
	if err != nil || entry.Tc == nil {
		return nil, cmp.Or(err, fmt.Errorf("thread %d is no process", h.id))
	}
	image, err := signalImage(entry.Tc.GetSignalsS())
	if err != nil {
		return nil, err
	}
	entry.Tc.SignalsS = nil
	if err := writeImage(images.core(h.id), magic, &entry); err != nil {
		return nil, err
	}
	return newGate(images.path(fmt.Sprintf("signal-s-%d.img", h.id)), image)
}

func signalImage(queue *siginfo.SignalQueueEntry) (image []byte, err error) {
	image = magicOf(signalMagic)
	for _, signal := range queue.GetSignals() {
		if image, err = encodeImage(image, signal); err != nil {
			return nil, err
		}
	}
	return image, nil
}
