# CRIU parted a family's written mapping from its descriptor

**Found by** the author of the fix that [keeps forked workers from swelling](move-swells-a-tasks-memory.md), as its price. It is fixed unless many of the written pages are shared.

**How it showed.** A task of several processes writes to a private mapping of an open file, and moves by CRIU. It then takes an `flock` through the descriptor, and closes that. The lock ends, though the mapping should keep it.

**Cause.** CRIU opens a mapping's file anew. Perch joins the two by mapping the file again, and writing the process's own pages back. That gives each forked process a copy of the pages that they shared, which had made workers swell. So no written mapping of a family was joined, unless a lock was held already.

**Fix.** The source now counts the written pages that really are shared. It has the mapping joined if copies of those would take at most 1 MiB in all. While the cluster version is 0.7, the old rule holds.

**Cost.** Up to 1 MiB for each such mapping. The freeze reads its page table, and copies its written pages once more.

**Tests.** `familys_late_flock` and `forked_late_flock` of `TestStateIsCarried`.

## What is left

A mapping with more shared pages stays apart, and `TestAWrittenMappingOfAFamilyKeepsALockThatIsTakenAfterTheMove` is expected to fail.
No call changes the open file of an area, and only a fork shares written pages. So the parent would have to be joined before CRIU forks its children, which takes a change to CRIU. To join it afterwards was the first attempt, which made workers swell.

An independent test found that the 1 MiB was granted to each mapping. A family with 200 small ones outgrew its limit in the restore, and the move aborted (`forked-mappings-outgrow-their-limit`). All of a process's mappings now share it.
