# A standby's threads, and the speed of its freeze

**The problem.** The first engine froze a JVM of 200 threads for 47 to 67 ms, where the whole move's target is 20. A JVM of 1,000 threads took 167, and the target is 50. [standby.md](standby.md) has the engine, and [standby-kinds.md](standby-kinds.md) its other kinds.

Unless it says otherwise, each figure is the time from the source's stop until the standby has been let go, in the package's rig. That has no agents and no real link. Both ends ran on three virtual cores of a Xeon with Linux 7.3, and other work kept the rest of that machine busy. Stolen time was not recorded. So the figures show sizes, and differences under a fifth mean nothing.

## Where the time went

The benchmark's JVM, with about 230 threads and 1,000 areas, in ms. Each column is one move.

| Step | At first | With 1,030 threads |
|---|---|---|
| Stop the threads | 6 | 23 |
| List the areas | 3 | 4 |
| Pages | 28 | 35 |
| List the threads | 2 | 9 |
| Read their registers | 9 | 41 |
| Register their rseq areas, and set their registers | 8 | 31 |
| Read the standby back | 2 | 9 |
| Let go | 2 | 13 |

Nearly all those pages were unchanged: 11 MiB that the JVM had written in files' areas, most of them its archive of classes. The rest was about 120 µs a thread, against a roofline of 19 on four cores.

## What each change gained

Medians of nine moves, each with all the changes above it.

| Change | JVM | With 1,030 threads |
|---|---|---|
| None | 52 to 62 | 167 |
| A file's copied pages are checked, and not sent; the quick scan | 31 | |
| Contexts and rseq areas are set ahead; cheaper stops and records; the witness is added, and replaces the reading back | 15.5 | 45 |
| The copied pages are checked by BPF | 17, on a busier machine | |
| The lists' memory is reused | 14 | 39 |

The third row's parts were not timed apart. A later profile gave 25 ms of processor time for both ends of the JVM's freeze: 4.6 for the witness, 3.3 for scans, 2.9 for the lists, 2.8 for the copied pages, 2.6 to stop the threads, and 1.7 for the garbage collector.

`go test ./internal/move/standby -run '^$' -bench LargeTask -benchtime 5x` gave:

| Task | Median ms | Worst | CPU seconds a move, both ends |
|---|---|---|---|
| 1,000 idle threads | 38 | 43 | 0.3 |
| 1 GiB, with 60,000 random pages written a second | 13 | 17 | 2.9 |
| 4 GiB, likewise | 15 | 19 | 8.2 |

No heap of 8 GiB was timed. A client's longest wait through the agents, under containerd, with everything on the same three cores:

| Benchmark | Moves | Median ms | Worst | Target |
|---|---|---|---|---|
| `BenchmarkStall`, the JVM | 9 | 21 | 25 | 20 |
| `BenchmarkLargeRedis`, 1 GiB at 20,000 writes a second | 5 | 38 | 132, in the rounds | 25 |

**Neither target is met.** Under 1% of the machine's time was stolen. That redis writes about 240 MB of scattered pages a second, and the rounds carried about 330 on those cores, so they stopped shrinking at 3 to 7 MiB. Pages were 23 ms of its freeze of 30. Each takes a call to read and a call to write, and then passes through both agents.

A run in turn with the first engine, on an idle machine, failed: its kernel had members that the witness did not yet know. The first engine took 45, 46 and 85 ms there.

## Registers

| Option | Verdict |
|---|---|
| Read and set each thread's by ptrace, in the freeze | The first engine. With AMX each call moves 11 KiB. |
| The same on several tracers | Not built. A draining host has no idle cores, and a thread cannot be handed from one tracer to another. |
| Stop idle threads in the rounds to read them, and prove in the freeze that they have not run | Not built. The count of context switches is no proof: a thread can wake, run and enter the same call again. |
| Freeze the cgroup, and trace nothing | Not built. Version 1's freezer leaves a thread inside its call, where no copy could go on. |
| **Read what the kernel has saved, by BPF, in every round, and send what differs** | Chosen. |

A sleeping thread's registers are sent ahead as a stop will probably leave them. The freeze reads all again and compares, so a wrong guess costs time and never an answer. A thread that is outside a call, or still on its processor, is read by ptrace. A test compares the two ways.

The vector registers travel as the components that are in use, and each host lays them out by its own CPUID. So the hosts need not have the same size of XSAVE area, though no move between two kinds of processor was run here.

**Rseq areas are registered ahead too.** Recent kernels rewrite an area only when the thread's processor changes, so the standby's own 32 bytes are put back whenever the source's page arrives. If the thread ends before the freeze, the source's bytes come back. An ending thread touches its area, so threads end before a round's areas change, and the source lists its areas before its threads. A test that only asked the threads for their processors passed without this, and was not enough; another marks the source's field.

The kernel's iterators end early if a thread goes while they are at it. The freeze therefore waits for threads that are ending.

## Waits

A wait with a relative timeout keeps its deadline, by the way of the CRIU path, whose rules are now in package `trace`. The standby's thread makes the call for the time that is left, and a signal interrupts it, so that its kernel makes a restart block.

A timed `epoll_wait` has no such block. The first engine began its whole timeout again, which made every timer of an event loop late. It now ends with `EINTR`, as under CRIU. To repeat it with a shorter timeout would change a register that the program may rely on. To wait in `poll` on the set would give the wrong result when an event came.

## Threads in the vDSO

An independent test found by disassembly that, in a time namespace, the vDSO adds the namespace's offset after it has checked its reading. A thread that moved in between would read one time that is off by the difference of the hosts' uptimes. Both engines now let such a thread run in short bursts until one ends outside.

Single steps were not used, since a tracer that died after one would leave a `SIGTRAP` to kill the task. A burst ends at the start of any system call, which is taken back. The first version did that under the task's seccomp filter, which failed the cancelled call; a test showed it, and the filter is now suspended. A tracer that dies in the microseconds between taking a call back and letting it go can still cause that.

A thread whose handler has interrupted the vDSO is found by [a search of its stack](bugs/clock-read-under-a-handler.md).

## Pages

**A file's copied pages.** The protection of such a page cannot be trusted, for the reason in `precopy/filecopies.go`.

| Option | Cost for the JVM | Verdict |
|---|---|---|
| Send them all | About 25 ms | The first engine. |
| Hash them all | About 4 ms, computed | Not built. |
| Hear of each `MADV_DONTNEED` through the userfaultfd | None | Not built. The task's calls would wait for a mover that is short of processor time. A second userfaultfd for files' areas would cut more areas in two. |
| Look only if a thread's resume flag shows a fault | None | Not built. It misses a thread that has since taken a signal. |
| Check one word of each, by `process_vm_readv` | Not timed apart | **A wrong guess.** It marks the memory as pinned for good, and a later move was then refused because some other process on the machine had called `process_vm_writev`. |
| The same through `/proc` | 3 to 5 ms on three threads | Kept for Linux before 6.13. |
| **The same by BPF** | 2.8 ms on one | Chosen. It gained less than the 0.3 µs a page that was expected: each takes 0.85. |

**Scans.** `PAGEMAP_SCAN` has a shortcut for a caller that asks only which pages are unprotected: 0.45 to 0.65 ms a GiB, where the full scan takes 2.7 to 3.4. The full one now covers only what the shortcut has not shown to be unchanged. A kernel whose shortcut passes over missing page tables would hide a drop, so that is tried once, and such a kernel gets the full scan.

A long round protects its pages again just before it reads them, as CRIU's rounds do. That should save about a tenth of a busy heap's bytes, and was not measured by itself.

## Left to try

- Scattered pages decide a busy redis's freeze. Read and write them on several threads, or throttle the task in its last rounds.
- Stopping threads is the largest part at 1,000: 11 µs each, and 7 more to let them go.
- Copying costs about 2 CPU seconds a GiB for both ends of a busy heap, over half of it in `/proc/PID/mem`. `UFFDIO_COPY` at the target would spare the clearing of each page, and one copy.
- The witness and the survey read the same threads and areas. One could feed the other.
