# Telling a reverted replica by its uptime

**Problem.** A and the leader commit while C is down. A's machine is reverted with its memory, the leader dies, and C returns. A and C have the same bytes as if A's process had been paused,
so they [served without the commits](bugs/one-reverted-replica-loses-commits.md). That was called incurable.

| Option | Verdict |
|---|---|
| Routers as witnesses of each commit | An earlier attempt was read, and not run. It clears a log for a new era, and A and C found none: they hold an ordinary election. To guard that, every election would need every witness, so one dead router and a dead leader would stop the store. |
| The hypervisor's generation id | Not built. It depends on the hypervisor and the kernel, and no virtual machine was at hand to test it on. |
| Count every pause or restart as a reboot | One crash beside one dead replica would stop the store. |
| The wall clock | It may jump, and guest tools set it right after a revert. |
| **Each machine's uptime, as the others knew it** | **Chosen.** |

The argument had overlooked that the two runs differ in their clocks. A paused process's machine runs on. A reverted machine's `CLOCK_MONOTONIC_RAW` resumes from the snapshot, while C's has run on,
and had C rebooted it would have no vote. So each replica keeps a lower bound on each member's uptime: the last one heard, plus its own time since, less one part in 2,000 for drift.
Bounds travel in every Raft message, so followers learn of each other through the leader, and no vote is taken before the check. They are saved beside the mark, since C may lag because it crashed.
A replica whose clock is over a second short of its bound gives up its id. It is not marked as a bad disk, or two paused machines of three would need a vouch.

A delay only lowers a bound, so load raises no false alarm. Comparing two samples at the reverted replica was dropped on paper for that reason: one delayed sample looks like lost time.

**Cost.** A machine that is paused as a whole for over a second, with its clock stopped, counts as rebooted. Beside a dead replica the store then [waits](bugs/one-dead-and-one-rebooted.md).
Each Raft message grows by about 16 bytes for each replica, in a field that 0.5 passes over, and takes a reading of the clock at each end. That was not timed.
