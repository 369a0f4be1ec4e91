package criu

import (
	"errors"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// CRIU gives a child each private area of its parent's that has the same bounds as one of its own. If the child's is
// writable, it is left with the parent's protection. So such an area is described as two.

// fitAreas does that to the images of a tree. It returns the calls that each process must make once it has been restored.
func fitAreas(images Images) (map[int][]trace.Call, error) {
	processes, err := readProcessTree(images)
	if gone(err) { // as CRIU will say
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	protections, calls := map[uint32]map[precopy.Span]uint32{}, map[int][]trace.Call{}
	for _, p := range processes {
		var image mm.MmEntry
		path := images.areas(int(p.GetPid()))
		magic, err := readImage(path, &image)
		if gone(err) { // it is a zombie
			continue
		}
		if err != nil {
			return nil, err
		}
		later := slices.Concat(openDividers(&image), takeLockedGuards(&image), withoutHugePages(&image))
		count := len(image.Vmas)
		if protections[p.GetPid()], err = separateAreas(&image, protections[p.GetPpid()]); err != nil {
			return nil, err
		}
		if len(later) == 0 && len(image.Vmas) == count {
			continue
		}
		if len(later) > 0 {
			calls[int(p.GetPid())] = later
		}
		if err := writeImage(path, magic, &image); err != nil {
			return nil, err
		}
	}
	return calls, nil
}

// withoutHugePages has CRIU write a process's pages as small ones, on a machine where a lone page would take a huge one. It
// returns the call by which the restored process gets its own setting back.
func withoutHugePages(image *mm.MmEntry) []trace.Call {
	if image.GetThpDisabled() || !precopy.HugePagesUnasked() {
		return nil
	}
	image.ThpDisabled = new(true)
	return []trace.Call{trace.NewCall(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 0)}
}

// separateAreas takes the protections of a parent's private areas, and returns the child's.
func separateAreas(image *mm.MmEntry, parents map[precopy.Span]uint32) (map[precopy.Span]uint32, error) {
	own, page := map[precopy.Span]uint32{}, uint64(os.Getpagesize())
	var areas []*vma.VmaEntry
	for _, e := range image.Vmas {
		if e.GetFlags()&(unix.MAP_TYPE|unix.MAP_HUGETLB) != unix.MAP_PRIVATE || e.GetStatus()&regularArea == 0 {
			areas = append(areas, e)
			continue
		}
		given, paired := parents[spanOf(e)]
		wrong := (given | unix.PROT_WRITE) ^ e.GetProt()
		switch {
		case !paired || wrong == 0 || wrong&unix.PROT_WRITE != 0:
		case spanOf(e).Size() > page:
			first := proto.CloneOf(e)
			first.End, e.Start = new(e.GetStart()+page), new(e.GetStart()+page)
			if e.GetFlags()&unix.MAP_ANONYMOUS == 0 {
				e.Pgoff = new(e.GetPgoff() + page)
			}
			areas, own[spanOf(first)] = append(areas, first), e.GetProt()
		case wrong&unix.PROT_EXEC != 0: // while a writable page can always be read
			return nil, errors.New("a writable page is executable in only one of a process and its parent, which cannot be carried")
		}
		areas, own[spanOf(e)] = append(areas, e), e.GetProt()
	}
	image.Vmas = areas
	return own, nil
}
