# A move dropped what a thread had asked of its processor

**How we knew.** A stress test on a processor with AMX and protection keys found four faults, each with a script. The machine on which they were fixed has neither, and its kernel has no controls for speculation.

**What has run, and where.**

| Where | What |
|---|---|
| Real hardware, Linux 7.3 | The comparison of registers, a move inside a signal handler without tiles, the limit on huge pages, and the refusals of `RDTSC` and `CPUID` |
| QEMU 7.2's software emulation, `-cpu EPYC,+pku`, Debian's Linux 6.12 | Protection keys, the store bypass, and the refusals of `RDTSC`, I/O ports and `PR_SET_IO_FLUSHER`. Linux controls the bypass of that processor family by a register that the emulator accepts. |
| **Nowhere** | Touching AMX's tiles, the controls for indirect branches and the L1 flush, and the refusals of `PR_SCHED_CORE` and tagged addresses. Tables test their decoding. |

The tests are `TestSettingsAreCarried` and `TestSettingsThatCannotBeCarriedAreFoundBeforeTheFreeze`. Each row skips where it cannot be set up, so run them on a processor that has `amx_tile`.
The four scripts themselves have not run since: under emulation their cluster did not start in time.

## A handler's return wiped the vector registers

Linux enlarges a thread's signal frames when it first uses a tile. A restored thread has the small size again, and `check_xstate_in_sigframe` takes only the SSE part of a frame that is larger than the thread's own.

| Option | Verdict |
|---|---|
| Refuse every thread that has used tiles | Safe, but llama.cpp and its kin would never move. |
| Refuse only inside a handler | Nothing records that. A search of the stack finds stale frames, and misses one that `swapcontext` has left. |
| Set the tiles' state by `ptrace` | Linux refuses components that the thread does not have yet. |
| **Have the copy's thread use a tile, and release it** | **Chosen.** |

It is safe without the hardware because it is a trait of [the inventory](../inventory.md): the frame's components are read from the kernel on both hosts, and the move aborts unless they agree. If the three instructions were wrong, they would kill only the copy.
One test compares their bytes with an assembler's, and another runs the same code with other instructions in their place.

## Protection keys

Linux takes a key for execute-only memory when a process first has some, and never gives it up. CRIU maps such memory before the copy has any key, so there it is always key 1.
That is right if it was key 1 at the source too. Such a process with further keys used to abort, since no call may name that key, and now moves. Any other order is refused before the freeze.
To carry it, keys would have to be taken inside CRIU's restore.

CRIU reads memory in the first thread, with that thread's rights, so a closed key fails the dump. The check now refuses a process whose first thread has closed a key that some memory is under.
Opening the key for the dump was not built: the rights would have to be put back in the image, and in the thread even if the mover dies, for what few programs do.
The cost is that a large closed area, which was copied ahead and so did move, no longer does.

## Barriers to speculation

All three controls are traits. A target that is not affected, or that protects every thread, needs none. One whose mitigation is off is refused by the dry run, as for a missing instruction, but only for a task that has raised that barrier.

Before 5.16, Linux forced two of them on every thread under seccomp. That is the machine's policy and not the program's, and carrying it would keep all containers from moving to a host of 0.6.
A trial on a spare thread finds that policy. On such a source, a barrier that a program under seccomp has also forced for itself cannot be told from it, and follows the target's policy.

## Reading the registers back

Nothing compared the copies' registers. The source now sends a sum of each thread's x87, SSE and extended state, which it has saved already, and the target compares it last.
That costs about 65 µs for each thread (`BenchmarkVectorSums`), spread over the cores. It would not have found the first fault, whose registers were on the stack.

**That check at first aborted good moves,** in two ways that CI and an independent test found within minutes. It took a copy that had yet to act on its `SIGSTOP` for one that had been continued.
And a copy with a waiting signal enters its handler on its way to the stop, where Linux gives it fresh registers. Such a thread has another stack pointer, and is not compared.

## The rest of the kernel's list, for x86-64

| Setting | Fate |
|---|---|
| `PDEATHSIG`, `DUMPABLE`, `KEEPCAPS`, `NAME`, `SECCOMP`, `CAPBSET`, `SECUREBITS`, `SET_MM`, `CHILD_SUBREAPER`, `NO_NEW_PRIVS`, `CAP_AMBIENT`, `THP_DISABLE`, the FS and GS bases, shadow stacks | CRIU has code for them. |
| `TIMERSLACK`, `MCE_KILL`, the permission to use AMX | Traits already. |
| `SPECULATION_CTRL`; `THP_DISABLE` with `EXCEPT_ADVISED`, which CRIU made a full ban | New traits. |
| `MDWE`, `SYSCALL_USER_DISPATCH`, `MEMORY_MERGE`, an LDT | Refused already. |
| `SET_TSC` and `ARCH_SET_CPUID` | Were asked only of each first thread, and in the freeze. Now every thread's flags are read before it. |
| `IO_FLUSHER`, a cookie of `SCHED_CORE` other than the runtime's, `ARCH_ENABLE_TAGGED_ADDR`, `ioperm` and `iopl` | Were dropped, and are now refused before the freeze. |
| `SET_PTRACER` | Dropped. Only Yama's scope 1 heeds it, and keeps it in a private list. The manual says so. |
| `SET_VMA`'s names, `FUTEX_HASH`, `RSEQ_SLICE_EXTENSION` | Dropped. They are labels and hints. The manual says so. |
| `TASK_PERF_EVENTS`, `ARCH_REQ_XCOMP_GUEST_PERM` | Of use only with descriptors that are refused. |

Linux 6.18 numbered the threads' flags anew, and BTF does not have macros, so the kernel's release chooses the numbers. The row `trapped_clock` fails on a kernel for which that is wrong.

**A wrong alarm.** Under emulation the row `own_cores` failed once, on a kernel that lacks that call. The rig had read the machine's `/proc` before its supervisor had mounted its own, and had found another test's program ready. It now waits for that mount.
