package criu

import (
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/move/part/precopy"
)

// CRIU shares the dumped pages of a child's area with its parent if it has paired the two areas. To find pairs it steps
// through both lists in turn, and so passes over an area where only the child has one just below it, such as a thread's
// stack. So the parent's image gets an entry there too, which CRIU does not map.

// helpPairing does that to a dump's images.
func helpPairing(images Images) error {
	processes, err := readProcessTree(images)
	if err != nil {
		return err
	}
	type areaImage struct {
		mm.MmEntry
		magic   []byte
		changed bool
	}
	all := map[uint32]*areaImage{}
	for _, p := range processes {
		image := new(areaImage)
		image.magic, err = readImage(images.areas(int(p.GetPid())), &image.MmEntry)
		if err != nil && !gone(err) { // A zombie has none.
			return err
		}
		all[p.GetPid()] = image
	}
	for _, p := range slices.Backward(processes) { // Children come first, since a new entry is one more for its own parent to match.
		image := all[p.GetPid()]
		if parent := all[p.GetPpid()]; parent != nil {
			count := len(parent.Vmas)
			parent.Vmas = withSteppingStones(parent.Vmas, image.Vmas)
			parent.changed = parent.changed || len(parent.Vmas) > count
		}
		if !image.changed {
			continue
		}
		if err := writeImage(images.areas(int(p.GetPid())), image.magic, &image.MmEntry); err != nil {
			return err
		}
	}
	return nil
}

// readProcessTree returns a dump's processes, with parents before their children.
func readProcessTree(images Images) ([]*pstree.PstreeEntry, error) {
	root := new(pstree.PstreeEntry)
	_, others, err := readEntries(images.path("pstree.img"), root)
	if err != nil {
		return nil, err
	}
	all := []*pstree.PstreeEntry{root}
	for _, encoded := range others {
		p := new(pstree.PstreeEntry)
		if err := proto.Unmarshal(encoded, p); err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	return all, nil
}

// withSteppingStones returns a parent's areas, with an entry below each that CRIU would otherwise fail to pair with a child's.
func withSteppingStones(parent, child []*vma.VmaEntry) (all []*vma.VmaEntry) {
	below := map[precopy.Span]uint64{} // the start of the area before each of the child's
	for i := 1; i < len(child); i++ {
		below[spanOf(child[i])] = child[i-1].GetStart()
	}
	for i, e := range parent {
		start, common := below[spanOf(e)]
		if common && e.GetStatus()&regularArea != 0 && (i == 0 || parent[i-1].GetStart() < start) {
			all = append(all, unmappedEntry(precopy.Span{Start: e.GetStart() - uint64(os.Getpagesize()), End: e.GetStart()}, 0))
		}
		all = append(all, e)
	}
	return all
}

// unmappedEntry returns one for an image of areas that stands for no mapping.
func unmappedEntry(s precopy.Span, status uint32) *vma.VmaEntry {
	return &vma.VmaEntry{Start: &s.Start, End: &s.End, Status: &status, Pgoff: new(uint64), Shmid: new(uint64), Prot: new(uint32), Flags: new(uint32), Fd: new(int64(-1))}
}
