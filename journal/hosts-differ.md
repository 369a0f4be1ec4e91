# Hosts differ

**The problem.** The usual reason for a drain is a new kernel, and that is just where the standby gave up. Any other vDSO was refused, and no process was equal between two series.
On a cluster with Linux 6.18 and 7.3, each such move made two vain attempts, and then took CRIU's freeze. No standby had run on a stock host.

No time on this page is a measure of speed: the guests of `tests/stock` are emulated, on cores that had other work.

## Another vDSO

A process keeps the addresses of its vDSO's functions, in the C library and in Go's runtime, and unwinders read its headers.

| Option | Verdict |
|---|---|
| Run the old code against the new kernel's data | Wrong. That layout changes between series; the prototype's redis crashed so. |
| Rewrite the process's pointers | It would have to find them all. That is a guess. |
| Replace each function by a system call | Right, but a reading of the clock would take several times as long, for good. |
| **Keep the old image as plain memory, with a jump at each function** | Chosen. CRIU does the like. |

- **Each change of kernel adds one former vDSO,** of 12 KiB, with two jumps for each call. To reuse the first would take a mark in the task's memory, and trust in it. As it is, a later move by either engine sees ordinary memory.
- **CRIU marks the header** of a vDSO that it has added, and its next dump drops any memory with that mark. So the mark is carried while the kernel stays the same, and is taken out of a former vDSO.
- **The kernel's image is compared, not the task's,** since movers write into that. The source's mover sends its own.
- **`getrandom` becomes a system call.** Its state in the process is opaque, and older kernels lack the function. Functions that read no data of the kernel's keep their old code where the target lacks them. Any other that it lacks is refused.
- **A thread can be stopped at a system call in the vDSO.** After a clock's call only a return follows. After `getrandom`'s the old data is read, so that freeze is refused.
- **The witness stays whole.** It is told the exact areas that must be missing and extra, and each must be there. So a source that maps something at the new vDSO's address is refused.

glibc 2.41, which Debian 13 has, keeps the state of `getrandom` in droppable memory. The standby did not carry that flag, and now does.

## Comparing two series

Members were already matched by name. These were found by listing both kernels' members, by comparing the headers of 6.12.117 and 7.3.11, and by moves.

| Difference | What was done |
|---|---|
| A thread's flags were numbered anew. Bit 16 is `TIF_NOTSC` in one and `TIF_SSBD` in the other. | **It could have hidden a difference.** Flags are compared by meaning. A bit of no known meaning matches only under the same numbering. |
| A socket's likewise: bit 3 is `SOCK_PASSCRED` or `SOCK_SUPPORT_ZC`. Three of them moved into the `sock`. | The same. **A wrong guess** read those three from every socket, but in TCP's they overlay `sk_txrehash`. |
| Timeouts count jiffies | **It could have hidden a difference,** between kernels of 250 and 1,000 Hz. They are compared in nanoseconds. Only 250 Hz was run. |
| `icsk_rto_max` is new | It must be the old constant. |
| `uclamp_req` depends on the kernel's configuration | Only a bound that was chosen counts. |
| `snd_cwnd_clamp` has a new default | Declared. No call sets it. |
| The counts of batched TLB flushes were renamed | Declared. They would have differed after any reclaim, on one kernel too. |
| A ring's memory has `VM_MAYEXEC` in 6.12, and not in 7.3. Its flags became one word, and it gained two members. | Declared, for rings only. |
| 7.3 gives a Unix stream `SOCK_CUSTOM_SOCKOPT`, and no longer marks a pair's `socket` as connected | Declared. The `sock`'s state is compared. |
| The engine had its own list of passing flags of memory, for 6.18 and later | It now takes the tables'. On 6.12 a process that had read an unwritten huge page would have been refused. |

The flags of areas, files, locks, signals and Internet sockets have kept their numbers, but for some that are refused anyway.

## What only a stock host showed

| Found | Fix |
|---|---|
| A container that Podman starts from a login has a `loginuid`, and its standby had none. **Every container that was started by hand went to CRIU.** | The standby sets its own, before it has other threads. |
| 6.12 shows `SO_TXREHASH` as changed on every Unix socket, and 7.3 refuses the option there. **CRIU's move of nginx aborted after its freeze.** | The target passes over it on such a socket. |
| Debian's 7.3 lets only a tracer's own thread write a read-only page through `/proc`. Once pages were copied on several threads, **every move to it fell back.** | A chunk that fails is copied again by the tracer. |
| AppArmor notes a label at an exec under `no_new_privs`, which an entrypoint's script makes and a standby does not. **Such confined containers went to CRIU.** | That note is left out while it is the thread's label still, and is otherwise refused. |
| Guests start up to a second apart in their times of day, and a standby refused the one that was 270 ms ahead | None in Perch. The rig keeps time, as NTP would. |

## Before the freeze

A missing AppArmor profile hung a restore for 30 s, and another layout of io_uring aborted one. Both are now hashes among the processor's features, which the dry run and the move already compare, and which 0.6 passes over. The dry run leaves out the profiles that a runtime loads when it needs them.
A target without randomized addresses is refused too. It would put new mappings right below a stack that has moved there. That was reasoned, and not seen.

On other processors than x86-64, the state that takes calls in a restored process is looked for in the running task. `TestStateIsCarried` was run in an x86 build with the `_other.go` files, by an overlay.
At first every row that was not refused aborted in its restore, since the mending of divided areas needed such calls. Then 23 rows passed, 56 were refused before the freeze, 6 aborted after it, and 12 moved but failed their own check, of signals, waits, edges or areas. Those 18 are not mended.

So every live move is now refused there, and that search for state is gone (its last form is `criu/architecture.go` at 82e473d9). A longer list could not make it safe. Whether a thread is in an endless wait, or an edge has been told, is known only in the freeze, and almost every server has both. Nothing has been run on arm64 itself, so the cold move that the refusal suggests is untested there too.

## Clocks

The coarse clock lags by up to a tick, and hosts tick at different moments, so it could go back. The standby now waits for it. That costs nothing on one machine, and at most a tick between two.

**`CLOCK_MONOTONIC_RAW` still jumps.** A time namespace has one offset for it and for the monotonic clock, and the two drift apart by what NTP slews: 52 s in a month, at 20 ppm.

| Option | Why not |
|---|---|
| Choose the offset so that neither goes back | The monotonic clock, which every program uses, would jump ahead by that much, and end every timeout. |
| Refuse a target with another drift | Nearly every pair of hosts has one, and nothing shows which tasks read that clock. |
| Add a correction in a former vDSO | It misses direct system calls, and each program that the task starts later. One jump would become a lasting disagreement within the task. |

So it needs a third offset in Linux.

The proof is in `kernel/time/posix-timers.c`, where `posix_get_monotonic_raw` and `posix_get_monotonic_timespec` both call `timens_add_monotonic`. Call a host's drift its raw clock less its monotonic one. Every process on it reads that same drift, whatever its offset. Across a move, the raw clock therefore advances by what the monotonic one does, plus the target's drift less the source's. Where that difference is −52 s, the raw clock holds only if the monotonic one gains 52 s, by a jump or by a freeze that long. No call sets the raw clock, and to change the drift would slew the whole target.

`rdtsc` has no offset at all outside a virtual machine. `PR_SET_TSC` can make it fault, but then a tracer would have to answer each reading for the rest of the task's life, and the vDSO's clocks use it too.

## A newcomer's first steps

| Question | Chosen | Not chosen |
|---|---|---|
| How a container waits for a starting agent | ADD waits, while the unit's runtime directory is there | `Type=notify`. An agent waits for its store without limit, and would hold up the boot and every runtime behind it. |
| A named container after a crash | ADD deletes the lost task of the same container, as the missing DEL would have | Restarting that task. The container is new, and the store must not take it for the old one. |
| The order at a shutdown | A drop-in for the runtimes' scopes | `Before=machine.slice`, which can make a cycle at the boot |
| Published ports | Refused, but for a container that is moving | |

On a slow target, a move's second attempt met the first one's container, which the runtime had not removed within 5 s, and failed as "another container has the task's address". It now removes that first.

## What has been run on the guests

Each ran to its end once, on Debian's 6.12.117, 7.3.11 and 7.2.12, and on the code of that hour. Four cores served four guests.

| Test | Result |
|---|---|
| `engines-take-turns` | Holds. A redis that is not root made seven moves among the three kernels, three by a standby and four by CRIU. |
| `servers-change-kernels` | By standbys: nginx went to 7.3, to 7.2 and back. Node as user 1000, with its rings, went to 7.3 and back. PostgreSQL under Podman went to 7.3. The rows `root`, `redis` and `java` have not passed: the last two failed for causes that were then mended, and none was run again. |
| `sparse-memory-stays-small` | Holds: 9 MiB before, after a standby and after CRIU. It had not been run since the fix for huge pages, and needed no other. |
| `weights-are-put-back` | Holds. The container's weight was 20, 4,999 in the freeze, and 20 after its mover was killed. |
| `target-lacks-a-profile` | Holds. |
| `kinds-are-carried-on-an-older-kernel` | On 6.12 one row failed, for a clock's reading that came 357 ms late on starved cores. No declaration was lacking. |
| `first-steps`, `containers-return-after-a-boot`, `drain-servers`, `podman-after-a-move` | **Not run to their end.** The units' order and the scopes' drop-in have since been tried [under systemd in namespaces](the-manual.md#how-it-was-followed). |
| `tests/stock/run` as a whole | **Not run.** Its steps were, one by one. |

- Four moves aborted since the target was silent for its 500 ms, each within a minute of a restart of its agent. Emulation is the likely cause, and that was not proven.
- A test of a pod that is not root was written, and never run for want of time. The commit "Take out the stock guests' test of a pod" has it.
- Linux 6.1 and 6.18 were not tried with this code. By reading, unread data in a Unix stream sends a move between 6.12 and 7.3 to CRIU, since only 7.3 has `inq_len`.
