package criu

import (
	"fmt"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/pstree"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/move/part/precopy"
)

// CRIU shares the dumped pages of a child's area with its parent if it has paired the two areas. It misses some pairs:
//
//   - It steps through both lists in turn, and so passes over an area where only the child has one just below it, such as
//     a thread's stack. So the parent's image gets an entry there too, which CRIU does not map.
//   - It gives a mapped file a new id once it has dumped a descriptor of that file, and pairs only areas with one id. So
//     the child's area gets the parent's.

// An areaImage is the image of one process's areas.
type areaImage struct {
	mm.MmEntry
	pid     int // the caller's id for the process
	magic   []byte
	changed bool
}

// helpPairing mends the images of processes that have been dumped, and still cannot run.
func helpPairing(images Images, dumped []precopy.Process) error {
	processes, err := readProcessTree(images)
	if err != nil {
		return err
	}
	all := map[uint32]*areaImage{} // A zombie has none.
	for _, p := range dumped {
		image := &areaImage{pid: p.PID}
		if image.magic, err = readImage(images.areas(p.OwnID), &image.MmEntry); err != nil {
			return err
		}
		all[uint32(p.OwnID)] = image
	}
	processes = slices.DeleteFunc(processes, func(p *pstree.PstreeEntry) bool { return all[p.GetPid()] == nil || all[p.GetPpid()] == nil })
	for _, p := range processes {
		all[p.GetPid()].takeFileIDs(all[p.GetPpid()])
	}
	for _, p := range slices.Backward(processes) { // Children come first, since a new entry is one more for its own parent to match.
		parent := all[p.GetPpid()]
		count := len(parent.Vmas)
		parent.Vmas = withSteppingStones(parent.Vmas, all[p.GetPid()].Vmas)
		parent.changed = parent.changed || len(parent.Vmas) > count
	}
	for id, image := range all {
		if !image.changed {
			continue
		}
		if err := writeImage(images.areas(int(id)), image.magic, &image.MmEntry); err != nil {
			return err
		}
	}
	return nil
}

// takeFileIDs gives a child's private areas of files the ids that its parent has for the same files, at the same places.
func (child *areaImage) takeFileIDs(parent *areaImage) {
	const privateFile = 1 << 6 // VMA_FILE_PRIVATE
	theirs := map[precopy.Span]*vma.VmaEntry{}
	for _, e := range parent.Vmas {
		theirs[spanOf(e)] = e
	}
	for _, e := range child.Vmas {
		other := theirs[spanOf(e)]
		if e.GetStatus()&privateFile == 0 || other.GetStatus() != e.GetStatus() || other.GetPgoff() != e.GetPgoff() || other.GetShmid() == e.GetShmid() {
			continue
		}
		link := fmt.Sprintf("map_files/%x-%x", e.GetStart(), e.GetEnd())
		if sameFile(procPath(child.pid, link), procPath(parent.pid, link)) {
			e.Shmid, child.changed = other.Shmid, true
		}
	}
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
