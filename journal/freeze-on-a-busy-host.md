# A standby's freeze on a busy host

**The problem.** Alone, a redis is frozen for about 10 ms. In the whole rack its median freeze was 49 ms and a JVM's 112, where the network needs 9. [standby-threads.md](standby-threads.md) has the earlier work on a freeze that has the machine to itself.

**Neither target is shown to be met:** 10 ms for a redis, and 20 for a JVM. The only machine at hand lost 8 to 35% of these four cores to its hypervisor, and one build's freezes differed twentyfold. So this entry relies on processor time, and on the stamps of runs on real machines.

## Where the time went

These are the stamps of `whole-rack` at bd58ada1, as medians in ms from the call of the source's mover.

| Step | redis | JVM | Why it took longer than alone |
|---|---|---|---|
| The threads have stopped | 2.6 | 23.6 | Each waited for a core, under a top-level cgroup of ordinary weight. |
| The last round is sent | 19.0 | 76.7 | The mover waited for cores. |
| The files are sent, and the step has ended | 22.6 | 80.1 | Weights were lowered first, and the files' last bytes waited for that. |
| The target has it all | 31.1 | 87.0 | It waited behind other moves' copies, on a link whose round trip is 2.5 ms. |
| Restored | 36.2 | 96.3 | |
| Held, and the loader told | 40.1 | 103.5 | Three steps in turn, one of which waits for the machine's lock on mounts |
| Running | 49.0 | 112.4 | The release's round trip, again behind copies |

**A wrong guess:** that a JVM's own copy caused its stalls of 340 ms outside the freeze, by a brief stop or by write faults. Of 300 such stalls, 182 began within the same 2 s on every host, and the few other tasks that were moving then waited as long. Every JVM moved in those seconds, since the largest tasks went first.

## Less to do

This is processor time in one freeze of `BenchmarkStall`'s JVM, for both movers, by `perf` at 8 kHz. It is the mean of the shorter two thirds of 12 freezes before, and of 7 after. Stolen time inflates both columns, and the first more.

| Work | Before, ms | After | Change |
|---|---|---|---|
| Collecting garbage | 6.5 | 0.3 | The next collection is put off by 16 MiB at the task's turn. |
| The tracer's stop of the threads | 9.9 | 4.6 | Another core searches the sleepers' stacks, which moves about 1.6 ms and saves none. The last round's threads are tried before any are listed. |
| `SIGCHLD` for each stop | 2.1 | 0.2 | A mover leaves that signal at its default action. Part of this is in the row above too. |
| Watching for late signals | 3.8 | 0.7 | It rests until the last round is sent, since no release comes sooner. It follows the freeze's length, which differed. |
| Finding and telling the loader | 3.6 | 0.5 | `PROCMAP_QUERY` finds each library's area. |
| The kernel's printing of lists of areas | 1.9 | 0.4 | The steps share one list. |
| The kernel rewriting its freezer's code | 1.3 | 0 | Each mover keeps an empty cgroup frozen. A target with a kernel of its own paid that twice more. |
| The target's snapshot, on its own thread | 3.6 | 1.6 | A helper reads the areas. That moves work, and saves none. |
| Scans of page tables | 4.4 | 3.5 | A small span asks for a small buffer. |
| Checking the marks of files' copied pages | 6.0 | 5.3 | None |
| **All that the movers do** | **97** | **56** | |

Robust lists are hidden, and memory is measured, beside the round's first kinds. The target checks its mounts beside the standby's last calls, and tells the loader while it hands the standby over. Weights are lowered in the background, and a resumption waits for that. Each of these took 0.1 to 2 ms of an idle host's freeze, and none was timed by itself.

## A core at once

A weight decides a share, but does not end the slice of whatever runs. So from its turn the mover of a standby has slices of 0.3 ms. The parents of the task's cgroup, even at the top, are raised while its threads stop, in the stop that opens its userfaultfd, and while the target finishes the standby.

`BenchmarkStall` beside four busy loops, in one run of each build. The figures are freezes in ms.

| Task | Build | Shortest | Median | Longest | Stolen |
|---|---|---|---|---|---|
| redis, 10 moves | bd58ada1 | 32 | 108 | 162 | 12% |
| | Slices, and the first, third and seventh rows above | 22 | 63 | 262 | 11% |
| JVM, 8 moves | bd58ada1 | 80 | 212 | 385 | 8% |
| | b01a11e2 | 45 | 98 | 305 | 10% |

On six real machines, `two-sources` with b01a11e2 stopped a JVM in 8 to 11 ms, and sent its last round by 31 to 39. **Its median freeze was 36 ms, as before,** since the state still took 8 to 14 ms to reach its target.

Real-time priority was not tried. Under version 1 of cgroups it needs a budget in each cgroup, and a mover would then come before the agent.

## A clear link

Copies paused only for a state that was backlogged, which a standby's never is. Small copies now pause from a standby's turn, at its source and at its target, for 100 ms at most (`handoff/clearing.go`). A pause from the freeze itself would come too late, since each copy may have 2 MiB more to send.

It should cost each link about 20 idle ms a move. **Its gain has not been measured by itself,** since one machine's links have only 5 ms of queue.

All the changes together, with those of the same day to copies and preparations, drained 14 small containers over 1 Gbit/s. Everything shared four cores with other work, and 8 to 17% was stolen.

| Seed | Median freeze, ms: bd58ada1; 264f4d82 | Longest | Drain, s |
|---|---|---|---|
| 71001 | 85; 81 | 429; 626 | 22; 25 |
| 71002 | 103; 38 | 452; **1,580** | 26; 20 |
| 71003 | 120; 86 | 717; 419 | 27; 19 |

The freeze of 1,580 ms is not explained. Three more drains with stamps, one on that seed, had none over 470 ms. Their longest lost most of their time before the target had the whole state.

## Removed: reading a standby's files ahead

A copy faults in each page of its libraries again. In a6f74556 the standby mapped those that its source had, in its first round. With the target's cache emptied, redis gave its first answer 1.4 ms after the thaw instead of 2.3, in medians of ten. With a warm cache nothing changed.

It [brought three bugs](bugs/standby-reads-its-files-ahead.md), and was removed in 264f4d82. A host with a slow disk and a cold image would gain far more than this machine did, so a form that reads only an image's layers, in the background and within the cgroup's room, is worth another try.

## What stands in the way

- **Processor time at the source.** Midway through this work a redis cost its two movers 34 ms, with a third of the time stolen, and no step had much over a tenth of that. The Go runtime's wakings, its monitor and the growth of new stacks have a fifth.
- **The marks** are now a JVM's largest cost. Each is a walk of the page tables. The threads' registers cannot say when they are needed: a write that is in a restartable sequence, or that a handler jumps out of, never takes its second fault.
- **The state passes both agents, on a connection that has been idle** since the first copy moved to its bypass. BBR paces it at the rate that it last saw, when it shared the link. That may be much of the 8 ms, and was not measured. The bypass would be warm.
- **A small round is slow for its size** because it lasts a round trip and a scan whatever it holds. Nothing here changed that, but for the pause of other copies.
- **The release's round trip** cannot go, since only it lets a failed restore abort the move.
