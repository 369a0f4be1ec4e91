package criu

import (
	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// Areas that a program has divided with mprotect or madvise can become one again only if they were one at their first write.
// CRIU maps a closed area that has no pages as closed, so the areas on its two sides are written apart, and a later mremap
// across them fails.

// largestOpened bounds an area that counts as committed memory once it has been open.
const largestOpened = 64 << 20

// openDividers has CRIU map such areas as writable. It returns the calls by which the restored process closes them.
func openDividers(image *mm.MmEntry) (calls []trace.Call) {
	if !trace.Supported { // No process could make those calls.
		return nil
	}
	for i := 1; i+1 < len(image.Vmas); i++ {
		e := image.Vmas[i]
		isClosed := e.GetProt()&(unix.PROT_WRITE|unix.PROT_EXEC) == 0
		isAffordable := spanOf(e).Size() <= largestOpened || e.GetFlags()&unix.MAP_NORESERVE != 0
		if isClosed && isAffordable && continuesArea(image.Vmas[i-1], e) && continuesArea(e, image.Vmas[i+1]) {
			calls = append(calls, trace.NewCall(unix.SYS_MPROTECT, e.GetStart(), spanOf(e).Size(), uint64(e.GetProt())))
			e.Prot = new(uint32(unix.PROT_READ | unix.PROT_WRITE))
		}
	}
	return calls
}

// continuesArea reports whether CRIU maps two areas, and they could be parts of one private anonymous mapping.
func continuesArea(first, second *vma.VmaEntry) bool {
	const kind, privateAnonymous = unix.MAP_TYPE | unix.MAP_ANONYMOUS | unix.MAP_LOCKED, unix.MAP_PRIVATE | unix.MAP_ANONYMOUS
	return first.GetEnd() == second.GetStart() && first.GetFlags() == second.GetFlags() && first.GetFlags()&kind == privateAnonymous &&
		first.GetStatus()&second.GetStatus()&regularArea != 0
}
