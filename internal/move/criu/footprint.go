package criu

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"perch.example/perch/internal/linux/hidden"
	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// This file keeps a move from making a task larger, which could get it killed at its limit long after the commit.

// footprintName is the file among a tree's images that holds the source's precopy.Footprint.
const footprintName = "footprint.json"

func sendFootprint(f precopy.Footprint, tree Tree, out *sender) error {
	return out.stream(imagePrefix(tree)+footprintName, func(to io.Writer) error { return json.NewEncoder(to).Encode(f) })
}

// finishMemory fails if restored processes take more memory than the source's, so it follows all else that writes there. It then
// tells their loaders of the libraries' copies, within the room that is left.
func finishMemory(images Images, restored []precopy.Process, lists loaders) error {
	var source precopy.Footprint
	err := images.readJSON(footprintName, &source)
	if gone(err) { // A source of 0.7 sends none for a standby, and no lists.
		return nil
	}
	if err != nil {
		return err
	}
	room, err := source.Compare(restored)
	if err != nil {
		return err
	}
	return lists.translate(restored, room)
}

// listTrees returns the workload's trees at the source, each marked with what its target may lack.
func (p *Pipeline) listTrees(ctx context.Context, t mover.Task) ([]Tree, error) {
	trees, err := p.workload.Trees(ctx, t)
	for i := range trees {
		trees[i].targetOf07 = version.Number(t.Version) < version.V8
	}
	return trees, err
}

// memoryOptions describes a tree to package precopy.
func memoryOptions(tree Tree) precopy.Options { return precopy.Options{Limit: tree.memoryLimit} }

// checkStaysShared fails if the pages that a tree's processes share could not stay shared, or could not stay lazily freed.
func checkStaysShared(tree Tree) error {
	processes, err := parentsFirst(tree)
	if err != nil {
		return err
	}
	o := memoryOptions(tree)
	if err := precopy.CheckLazilyFreed(processes, o.Limit); err != nil {
		return err
	}
	if len(processes) > 1 {
		if err := eachHidden(tree, func(_, first hidden.Thread, _ status) error {
			if first.OrphanSignal != 0 { // See canInherit.
				o.NoPools = errors.New("its first process uses PR_SET_PDEATHSIG")
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return precopy.CheckSharing(processes, o)
}
