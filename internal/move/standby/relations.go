//go:build amd64

package standby

import (
	"cmp"
	"slices"

	"perch.example/perch/internal/linux/kernelstate"
)

// relationKind completes the witness for a tree. Each process's snapshot has its children, its group and its session. This compares
// what the processes have in common: open files, the ends of pipes and sockets, shared memory, namespaces, and the rest.
type relationKind struct{}

// A relation says that a process has an object which an earlier one has too. Each names it as a [kernelstate.Share] does.
type relation struct{ Process, Name, First, FirstName uint64 }

// relationsOf takes the snapshots of a tree's processes, by their own ids.
func relationsOf(snapshots map[int]*kernelstate.Snapshot) (all []relation) {
	ids, count := make([]int, 0, len(snapshots)), 0
	for id, snapshot := range snapshots {
		ids, count = append(ids, id), max(count, len(snapshot.Shares()))
	}
	slices.Sort(ids)
	firsts := make(map[uint64][2]uint64, count)
	for _, id := range ids {
		for _, share := range snapshots[id].Shares() {
			first, isKnown := firsts[share.Address]
			if !isKnown {
				firsts[share.Address] = [2]uint64{uint64(id), share.Name}
			} else if first[0] != uint64(id) {
				all = append(all, relation{uint64(id), share.Name, first[0], first[1]})
			}
		}
	}
	slices.SortFunc(all, func(a, b relation) int { return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Name, b.Name)) })
	return all
}

func (relationKind) sendAll(tree *SourceTree) error {
	snapshots := map[int]*kernelstate.Snapshot{}
	for i := 0; i < len(tree.all) && tree.frozen; i++ {
		snapshots[tree.all[i].relative.id()] = &tree.all[i].observation.snapshot
	}
	return tree.root.put(bytesOfAll(relationsOf(snapshots)))
}

func (relationKind) receiveAll(tree *StandbyTree) error {
	var message []byte
	if err := tree.root.get(&message); err != nil || !tree.frozen {
		return err
	}
	snapshots := map[int]*kernelstate.Snapshot{}
	for _, t := range tree.all {
		snapshots[t.ownPID] = t.snapshot
	}
	wanted, has := fromBytes[relation](message), relationsOf(snapshots)
	if slices.Equal(wanted, has) {
		return nil
	}
	if i := slices.IndexFunc(wanted, func(r relation) bool { return !slices.Contains(has, r) }); i >= 0 {
		return wanted[i].refuse("source")
	}
	if i := slices.IndexFunc(has, func(r relation) bool { return !slices.Contains(wanted, r) }); i >= 0 {
		return has[i].refuse("copy")
	}
	return refuse("its processes share other things in the copy")
}

func (r relation) refuse(side string) error {
	return refuse("only in the %s does process %d share %s with process %d", side, r.Process, kernelstate.Share{Name: r.Name}, r.First)
}
