# A move to a larger host overruns a table of processors

**Found by** an independent review of the design. It is still open, and the script of this name is expected to fail.

**How it shows.** A program makes a slot for each processor that its machine can have, and indexes them by `sched_getcpu`. On a host with more processors it is given a number beyond its table.

**Cause.** Linux has no namespace for processors' numbers. They reach a program through `rseq`, the vDSO, `RDPID` and `RDTSCP`, and none of those is a call that a mover could see or change. So a move can only keep the task off the higher processors, or refuse it. The question is which tasks.

| Which | Result |
|---|---|
| Every task, refused | No host could be drained into larger ones. |
| Every task, kept to the source's numbers | All would crowd onto the same part of a larger host for the rest of their lives, and one whose cpuset lies higher could not run. |
| Those whose code names `sched_getcpu` or `__rseq_offset` | **Tried** on 1,412 installed programs and libraries, and two JVMs. It picks out Node, both JVMs, and jemalloc and so redis. Nothing tells whether one of those keeps such a table, since most use the call only under an option. It would miss a stripped static program, and one that reads the number by an instruction, as tcmalloc does. |
| Those that are seen to ask | Nothing can see it: `sched_getcpu` is a load from the thread's `rseq` area, which glibc registers for every program. |

So each rule either harms ordinary tasks or misses the ones that matter, and none was built. A task that needs it can be given an affinity, which moves with it.
