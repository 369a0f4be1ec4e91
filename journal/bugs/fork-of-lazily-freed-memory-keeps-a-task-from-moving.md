# A fork of lazily freed memory kept a task from moving

**Found by** an independent test of the changes to moves, as what [its fix](shared-freed-memory-aborts-every-move.md) had left.

**How it showed.** A container with a limit of 300 MiB had freed 200 with `MADV_FREE`, and then forked. It moved only cold (`fork-of-lazily-freed-memory-keeps-a-task-from-moving`).

**Cause.** `MADV_PAGEOUT` passes over a page that several processes map, and no interface shows which of those pages have been written again.

**Fix.** If such pages would refuse the move, a round has the kernel reclaim the container's whole cgroup: by `memory.reclaim` under version 2, and `memory.force_empty` under version 1. That looks at every mapping of a page, and keeps those that are in use.
The cgroup must have the container's own limit. The freeze never does this, since it can wait for a disk.

**Cost.** Such a task loses its cached files at the source, which it would have lost at its move. It is still refused on a host with swap under version 1, or before Linux 6.11, where the kernel might swap its other pages out.
Only version 1 was run.

**Test.** The script, under both engines.
`TestACgroupOfVersion1IsReclaimedThoughItsHostHasSwap` is expected to fail.
