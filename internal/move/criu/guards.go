package criu

import (
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/mm"
	"github.com/checkpoint-restore/go-criu/v8/crit/images/vma"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// guardArea is the status of an entry that stands for guard pages, within other areas.
const guardArea = 1 << 16

// takeLockedGuards takes those of locked areas out of an image, since CRIU locks first and Linux then refuses them. It returns
// the calls by which the restored process gets them.
func takeLockedGuards(image *mm.MmEntry) (calls []trace.Call) {
	locked := slices.DeleteFunc(slices.Clone(image.Vmas), func(e *vma.VmaEntry) bool { return e.GetFlags()&unix.MAP_LOCKED == 0 })
	var guarded []*vma.VmaEntry
	image.Vmas = slices.DeleteFunc(image.Vmas, func(guard *vma.VmaEntry) (taken bool) {
		for i := 0; guard.GetStatus()&guardArea != 0 && i < len(locked); i++ {
			if spanOf(locked[i]).Meets(spanOf(guard)) {
				taken, guarded = true, append(guarded, locked[i])
			}
		}
		if taken {
			const install = 102 // MADV_GUARD_INSTALL
			calls = append(calls, trace.NewCall(unix.SYS_MADVISE, guard.GetStart(), spanOf(guard).Size(), install))
		}
		return taken
	})
	for _, e := range slices.Compact(guarded) {
		const onFault = 1 // without which it fails at the first guard
		calls = slices.Insert(calls, 0, trace.NewCall(unix.SYS_MUNLOCK, e.GetStart(), spanOf(e).Size()))
		calls = append(calls, trace.NewCall(unix.SYS_MLOCK2, e.GetStart(), spanOf(e).Size(), onFault))
	}
	return calls
}
