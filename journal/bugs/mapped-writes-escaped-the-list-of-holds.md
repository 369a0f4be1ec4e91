# Writes through a mapping were lost when /proc did not show the mapping rightly

**Found by** a reading of the code, after reports of lost writes through mappings that `mremap` had moved, or whose mode or protection had changed.
It is what [the last fix](mapped-writes-were-passed-over.md) left.

**Cause.** A write through a mapping sets no time if its page is dirty already. So a round trusts an old file's time only if the file was not mapped for writing when it was read.
It learnt that from `/proc/PID/maps` and `map_files`, which fail in two ways.

1. **The task runs meanwhile.** A link in `map_files` is named by its exact range. If `mremap` has moved the mapping since `maps` was read, or `mprotect` has divided or joined it, the link is gone, and the mapping was taken for one that had ended.
   The file then counted as idle. A later write set no time, and the unmapping set off no watch: an overlay's hears none, and elsewhere none comes while a descriptor is open.
2. **A link's mode is stale.** It tells how the file was opened, but is set at the first look-up. Later ones only check that some mapping has that range. A program that maps a file to read, and then again to write, usually gets the same addresses.
   Our own first round had made the link, so even the freeze took the new mapping for a read-only one. Five lines of Python show it on Linux 7.3: the mode stays `0400`.

CRIU reads the same mode. So a restored mapping could lose its right to `mprotect(PROT_WRITE)`, or gain one.

**Options.**

| Option | Verdict |
|---|---|
| Read `maps` again until two lists agree | A mapping that moves down while the list is read is on neither, and so is one that passes from a parent to its child. Not built. |
| Go by the rights in `maps` | `mprotect` changes them. Kept only as a short cut for `w`. |
| Mount a new procfs for each round | It cures the second fault for us, but not for CRIU, and not the first. Not built. |
| A read lease | It makes the running task's own `open` wait or fail, and an overlay's does not count mappings. Not built. |
| Write the file back before reading it, so that the next write faults and sets a time | Exact on a disk, but it costs I/O in each round, and does nothing for a tmpfs. Not built. |
| Read the inode's own counts with BPF: `i_writecount`, and `i_mmap_writable` of the upper file | **Chosen.** `mremap` links the new area before it unlinks the old, so the count never drops. It also counts processes that are not the task's. |

The evidence that a later round goes by is now taken from the kernel as the file is read, in `newCopy`. The list of holds is needed only in the last round, when the task is stopped, and there a mapping's mode comes from its area.
CRIU's images are corrected from the areas too. If the kernel cannot count, no time is trusted: the file needs a quiet watch, or is read again.
The same call tells the real file system, so hugetlbfs and an overlay on a tmpfs are no longer trusted by their times.

**Tests.** `TestAMappingThatARoundMissesLosesNoWrite`, `TestAMappingThatTakesAReadersPlaceLosesNoWrite`, and `replaced_mappings` in `TestStateIsCarried`. All fail with 0.6's code.
At first the former passed there. It waited 2 s for its file to age, and some other sync on the machine always cleaned the page meanwhile. It now shortens that age to 20 ms.

**Cost.** One BPF call for each file that a round reads before the freeze, of under 4 µs. Loading the programs takes 19 ms, and the kernel's types 21 ms more if nothing else has them, both before the freeze.
In the freeze, the areas are listed beside the dump, and the image of each process that has a shared mapping is rewritten once.
