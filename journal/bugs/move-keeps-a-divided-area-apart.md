# An area that had been divided never became one again

A program maps an area, divides it with `mprotect` or `madvise`, makes the parts alike again, and calls `mremap` across them. After a move that failed with `EFAULT`.

## The kernel's rules

From `mm/vma.c`. Two anonymous areas merge if they touch, their flags agree, their offsets follow on, and they have the same `anon_vma` or one has none.
An area gets its `anon_vma` at its first write, or by merging, and never changes it. So a copy can have every bound, flag and byte of its source, and still differ in what can merge.

| Engine | Cause | Fix |
|---|---|---|
| Standby | It mapped each part by itself. The last part merged with an older neighbour, and so took another `anon_vma` than the first. | The source sends each area's `anon_vma` and offset. The parts of one family are mapped as one, written once, and then divided. |
| Standby | The order of pages, or a neighbour that `mremap` had moved in the source, could still set parts apart. | After the pages of each round that changed areas, the standby's own are read back. A family with two `anon_vma`s is mapped again, with its pages. |
| Standby | A change of advice mapped the part afresh, and sent its pages again. | It is one `madvise`. |
| Standby | It mapped each private piece of a file by itself (`standby-keeps-a-files-private-pieces-apart`). | Writable pieces are mapped as one with those between them, unless one of those is code, or is closed and has over 64 MiB. |
| CRIU, copied ahead | A closed part of under 64 KiB was left to CRIU, and its neighbours came from the arena, with other offsets. | A run takes in all the closed areas that touch it. |
| CRIU alone | It maps a closed part that has no pages as closed, so the two sides are written apart. This needs no rounds, and nobody had seen it. | Such a part is mapped open, and closed before the task runs. |

**Not chosen:** one `anon_vma` for all of a standby, by carving every area from one reservation. `MAP_NORESERVE` cannot be changed later, and the freeze would have to unmap every gap.

**Tests.** `divided.h` keeps dividing areas in eight ways during a move. It is the rows `new-divided-areas` of the standby's `TestEachKindIsCarriedInAContainer`, and `divided_areas` and `new_divided_areas` of `TestStateIsCarried`. All three fail without the fixes.

**What is left under CRIU.** A closed part stays apart if it has over 64 GiB, or over 64 MiB in a process that is not copied ahead and without `MAP_NORESERVE`. By reading, so does a family of which only some parts have the bounds of a child's or a parent's areas, since CRIU maps those elsewhere first.

Both bounds can be moved, but not removed. To have one `anon_vma`, the parts must once have been one open area. Without `MAP_NORESERVE`, the kernel charges all of that as committed memory, and refuses it if the host has less.
And all that is copied ahead must fit one arena of 16 TiB, where each Node process reserves up to 1 TiB. A bound that counted what is left of the arena has not been tried.

## The two failures under faults

Two runs of `holds-containers-answer-rightly-through-drains` had an `EFAULT` in the activity `memory`, which was put down to the bug above. Those runs kept no maps, so their own cause cannot be known.
But that activity fails with no target at all. A program ran its steps, without their rests, while one of its threads registered all its memory each millisecond, as a round does:

| Four runs of 90 s | Calls of `mremap` | `EFAULT` | Of those, in an area that was divided before its first write |
|---|---|---|---|
| Not registering | 171,131 | 0 | |
| Registering | 160,753 | 18 | 18 |

With the activity's own rests and a round each 5 ms, it was 0 of 25,317 and 1 of 25,200.

Without rounds, a new mapping merges with a written neighbour at once, and so all its later parts have that `anon_vma`. With them it cannot, since only the neighbour is registered.
If it is divided when the next round registers it, its first part merges with the neighbour below and its last with the one above. So this is `precopy-keeps-a-new-mapping-from-merging`, and the fixes above do not cure it.

## Why that one stays

The harm is done inside the task's `mmap`, which sees a flag on the neighbour that the new area lacks. So a cure must do one of three things.

| Cure | Why not |
|---|---|
| Have the new area born registered | No call or flag of a process does that. Only a fork or `mremap` passes a registration on. |
| Hold the thread at the end of each `mmap`, until its area is registered | A userfaultfd reports only a mapping that replaces another, and this one fills a hole. A seccomp filter, a breakpoint and system-call dispatch all outlast a killed mover, and then fail or kill the task. `PTRACE_SYSCALL` stops every call twice. A BPF program on the call cannot wait for the mover. |
| Track writes with no flag on the area | Soft-dirty bits would, but the test kernels lack them, and they cannot be read and cleared in one step. Reclaim clears accessed bits too, which would lose writes. A forked snapshot charges each written page twice. |

To leave unwritten areas unregistered does not help. Their parts are then written while no neighbour's flags agree, and each takes an `anon_vma` of its own.
Nor can the target mend it, since nothing in the source says any longer that the parts were one mapping.

## A mapping past its file's end

An independent test of files found that the fix for a file's pieces sent some tasks to CRIU. The standby wrote the mapping's last page to give it an `anon_vma`, which fails with `EFAULT` past the file's end.
It now writes the first page, and accepts a failure, since no page has data then. The script is `standby-fails-at-a-divided-mapping-past-its-files-end`.
