# Copying memory before the freeze

## The problem

A move dumped and restored all of a task's memory in its freeze. A redis of 1 GiB stalled for 4.8 to 7.3 s on an idle machine. No faster dump would do: a link of 10 Gbit/s needs 0.86 s a GiB.

| Roofline | |
|---|---|
| A last round of 4 MiB at 10 Gbit/s | 3.4 ms |
| One walk of small pages' tables | 3.4 ms a GiB, over the cores |
| One fork of huge pages | 1 ms a GiB |
| CRIU, for one tiny process | 19 ms |

## Options

These were first tried in a prototype with no agents, on a redis under 20,000 writes a second. Stalls are in ms.

| Option | 1 GiB | 4 GiB | Verdict |
|---|---|---|---|
| Dump and restore | 2,730 | 7,798 | Kept for tasks that cannot be tracked. |
| CRIU's pre-dump | | | It needs soft-dirty bits, which the test kernel lacks, and the restore still copies everything. |
| Rounds, then `UFFDIO_COPY` in the freeze | 170 | 529 | Still grows. |
| Rounds, then filling lazily | 36 | 41 | It hides the stall: a fifth of the load was served for seconds. |
| Rounds into a memfd, mapped privately | | | Wrong: after `MADV_DONTNEED` a page reads its staged data. |
| **Rounds into the waiting CRIU, whose children inherit the pages** | 28 | 31 | **Chosen.** |

## The design

`internal/move/part/precopy` tracks, sends and stages. `rounds.go` and `pace.go` beside it decide when to stop, `memory.go` hides memory from the dump, and `staged.go` gives it back.

- **Hiding.** The prototype showed CRIU an empty `pagemap`, and so had to write stacks and files' pages into the images itself. Here a copy of `smaps` calls the staged areas droppable, which CRIU skips,
  and all else is dumped as before. A BPF iterator gives the areas' true flags at the freeze, where the prototype's were stale.
- **Inheriting.** A staged area loses its "regular" bit in the image, so CRIU leaves its place free. Each process is traced from a late read of an image until its old memory is unmapped, which is 55 calls.
  Every run of areas has one piece of the arena, so it is one area again. The prototype's windows would have failed a later `mremap`.
- **Accounting.** A page is charged to the process that first touches it, and version 2 of cgroups never moves a charge. So a container's CRIU waits in the container's cgroup.
- **Nothing outlasts the mover.** `SIGSTOP`, a freezer or a quota of CPU would stay if it were killed, so the throttle is ptrace. The code that opens the userfaultfd leads back to where the thread was,
  so it needs no tracer to end.
- **Shared memory is hashed.** Write marks are each process's own, and end with it, so a short-lived worker's writes would be lost. Hashing stays in the freeze and grows with size, but runs beside the dump.
- **Pins.** A write to a pinned page is marked at the pin, and not when the data comes. Such a pin must last from a scan to the sending, so the check for `O_DIRECT` and its kin runs between those.
  A check at any other time of the round would miss a file that is opened and closed again. Such a task's [pins are now read](pinned-pages.md).
- **Pages that processes share since a fork** are sent once, to a [pool](bugs/move-swells-a-tasks-memory.md).
- **The fallback for inheriting** merges the stage into CRIU's images. That is slower than `UFFDIO_COPY`, but rare, and has no page that the restore touches first.

## What each change gains

`BenchmarkLargeRedis`: a program of 1 GiB under 10,000 writes a second, through the agents, with everything on three cores of a busy machine. Each row takes one thing away, for three moves.

| | Freeze, ms | Sent, over the first round |
|---|---|---|
| All of it, before and after the other rows | 81, 86, 82; 77, 62, 72 | 1.17 to 1.25 |
| Without inheriting, so by the fallback | 2,448, 2,274, 2,219 | |
| Without huge pages in the stage | 148, 222, 191 | |
| Without protecting pages again just before they are sent | 86, 84, 97 | 1.29 to 1.33 |
| With CRIU's own search for guard pages | 58, 80, 70 | |

The last is lost in the noise at this size. In CRIU's log that search took 14 ms at 4 GiB. Likewise, keeping the arena from the helpers that a container's restore forks removes two steps that took 24 ms at 16 GiB.
A further GiB of shared memory made a freeze of 43 to 54 ms one of 111 to 162, on those three cores. A JVM's 14 MB of written file pages took about 35 ms through CRIU, and take 10 to patch in.

[Another entry](figures-of-earlier-builds.md#large-tasks) has the figures on idle cores. The target of 50 ms is missed, and that of 75 for containers is met in two moves of five. The prototype's 28 ms had no agents, checks or container.
Up to 4 GiB, CRIU's fixed cost binds. Beyond that the one fork and the last scan do, at about 2 ms a GiB together. The copy runs at about 0.5 GiB a second, so a fifth is sent twice.

A faster last scan was considered and not built. `PAGEMAP_SCAN` has a quick path that lists only written pages, but we could not be sure that every kernel lists a freed page table there, and stale pages would then be kept.

## What went wrong

`tests/memory` moves a program that remaps, frees, forks and guards at random, and compares every area, flag and byte of both frozen copies. The scripts `precopy-*` came from a separate attempt to break it.

| Fault | Cause | Cure |
|---|---|---|
| `mremap` of one growing mapping failed in most moves | Areas were registered by the bounds that they had a moment before, which cut them. We had guessed that this was rare. | One call registers all between two areas that cannot be. That would hide an area that `mremap` had unregistered, so the tracker now hears each one. It also made a whole set of "trusted" ranges needless. |
| One move in six left a child the userfaultfd | Another thread forked while it was open. That was guessed rare too. | All threads stop for that moment. |
| An area arrived write-only, once in about 800 moves | It never recurred. The only cause that we found is CRIU's own: a child's writable area keeps its parent's protection. A direct test of that lost `PROT_EXEC`. | Such an area is described as two. |
| A sealed memfd arrived unsealed | The target's object is anonymous. | Those are left to CRIU. |
| "Bad address" while staging, once in a drain | The arena was mapped in the shell that had yet to become CRIU. | Staging waits until it listens. |
| CRIU 4.3 dropped staged areas' advice | It skips areas that it has not mapped. | The heir makes those calls itself. |
| Throttling doubled the longest wait | It began whenever a round did not halve, and its effect showed two rounds later. An open load queued 160 ms before a freeze of 115. | It is decided as a round begins, and only if that has not shrunk by a third. |
| A program got no signals while it was copied | The supervisor held its lock for the whole step, which now lasts seconds. | They pass during it. |

## What is left

- A mapping that is made beside a registered one merges only at the next round, so until then an `mremap` across both fails. Linux does not promise that merge.
- A memfd with an open descriptor, and System V memory, are still dumped: CRIU finds them without `smaps`.
- Each process that CRIU forks copies the tables of the whole arena, so many large processes cost their number times 1 ms a GiB.
