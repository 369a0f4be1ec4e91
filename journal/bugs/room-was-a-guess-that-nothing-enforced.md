# Room was a guess that nothing enforced

**Found by** an independent test of drains at their limits.

**How it showed.** The kernel killed a container that was not moving, in each of these cases:

- A host with 100 MiB free was drained, or one with 40 MiB had a dry run (`drain-of-a-host-short-of-memory-kills-a-container`).
- A container of 8,000 threads left a host with 300 MiB free (`mover-outgrows-its-reserve-and-kills-a-neighbour`), or arrived on one with 200 (`arrival-with-many-threads-kills-a-resident`).
- A container started those threads during its copy (`task-that-outgrows-its-reserve-kills-a-neighbour`). That script was written with the fix, for what no forecast can cover.

**Cause.** Each check started a mover of about 30 MiB before any room was reserved. A move reserved 64 MiB for its mover whatever the task had, and a task's size left out what the kernel keeps for it. Nothing made the mover the one to die.

**Fix.** Checks are admitted by the free memory. A reservation counts threads, processes, mappings, descriptors, files and page tables. Movers and standbys have the highest OOM score until the copy is finished, and a large mover kills itself just before its host runs out. [The design](../room.md) has the figures and the options.

**What it costs.** A task with thousands of threads or files needs hundreds of MiB free at both ends, and waits or is refused without them. A host with under 64 MiB free cannot check a task, so it cannot move one cold either.
A standby's freeze writes one more file for each process.

**Tests.** `TestChecksAreAdmittedByTheRoom`, `TestRoomIsReservedForWhatATaskHasMany`, `TestAStandbyIsTheFirstToBeKilledUntilItsFreeze`, and the four scripts.
