# Independent tests

Each tester was a model that had not written the code. It had the promises and the known bugs, and showed each find on unchanged programs, by a script with a control.
The scripts are in `tests/faults/testdata`.

## Of release 0.7 as a whole, and of its last changes

Every run had four cores, and shared them with other work, at a load of 75 to 350 on 32 cores. So no figure here is one of speed.

**The tool** `holds-containers-answer-rightly-through-drains` gained `transfers.c`, whose threads are nearly always in a blocking write or receive, with or without signals.

### Found

| What | Engine | Commit | How | Fixed in |
|---|---|---|---|---|
| **One bit of a program's memory is flipped,** where the stack of a thread that has ended had been. It took no fault, and six containers of six met it. | Standby | 82e473d9 | The old activity `stacks`; `standby-flips-a-bit-in-a-former-stack` | [87dbbb3a](bugs/standby-flips-a-bit-in-a-former-stack.md). It then held through 102 moves. |
| **A write is still cut short,** with no fault, if its thread takes over 250 ms to get a processor. Two runs of two met it, in 32 and 62 moves. The package's tests had raised that limit to a minute. | Standby | 987f8a39 | `transfers` | d86c8d09. It then held through 106 moves. |
| A periodic POSIX timer loses ticks: 12 of 83 in one move. | CRIU | b704e315 | `posix-timers`, once it had made too many timers for a standby | bc5b6a03. It held in the last record. |
| A `select` with a timeout does not count the freeze, and so ended 1 s late. Linux restarts it so after any stop. | CRIU | d86c8d09 | `timed-waits`, under freezes of 0.5 s and more | Not changed |
| A `SIGURG` that is sent in the freeze is lost, and no page said so. | Both | b376c8ed | Only reading | Listed in `move-loses-a-late-signal` |

**The flipped bit was a regression that an existing activity shows within a minute.** The fix for robust mutexes (20d84488) brought it. CI does not play that script, so play all its activities after any change to a standby.
The fault's offset led to the cause: it was the second word of glibc's robust list head, and only one function writes there.

**Wrong guesses.** Neither a small CPU quota nor a small share beside busy neighbours cut a Python's `print` short, though both aborted moves with `the thread has not stopped`. So that find has no script of its own.
By reading, a handler that interrupts the finisher seemed to return into code that the target lacks. But such a thread is not frozen, and `signalled-transfers` held.

### Checks of the release

| Check | Commit | Result |
|---|---|---|
| The README's demo from a clean clone | 82e473d9, 3fc10707 | Every promise held. |
| The package, installed by `dpkg -i` in private namespaces: `perch up` to `perch down`, the steps for a replica, a router and a host, a second installation and a purge | 82e473d9, 3fc10707 | All worked. There is no systemd here, so the units' commands were run by hand. |
| Stores, backups and agents' state of 0.3 (686155f), 0.4 (b09b92a), 0.5 (9303c322) and 0.6 (03d60170), with an open connection | 82e473d9 to 417476e0 | All open whole. `holds-data-of-0-3-opens-whole` is new. |
| 215 variants of a host's and a gateway's settings, `cluster.yaml`, a plan in YAML and JSON, and two scenarios, as people save or type them | 82e473d9 | None was misread, and each refusal named its cause. |
| The 62 `holds-...` scripts that CI does not play | 82e473d9 to 3fc10707 | 60 hold. `holds-ordinary-tasks-move` **fails** in one of its 92 cases, played in parts: a program of 151 processes is refused unharmed, since its forecast of 2.6 s is over the new default of 2 s. `holds-pods-checkpoint-outlasts-its-sources-reboot` failed in its set-up, with "the target does not restore", and so showed nothing. |
| The 602 other scripts that CI does not play | 417476e0 to 78447ea3 | Only 106 were played, among them all 97 that move containers. 94 held, and 12 showed their open bugs. |
| The judge and the scenarios since 03d60170, by reading | 6d0d05b5 | None is easier. The judge has one new name, and four scenarios are new. The simulation excuses a host whose CPU it limits, which only new tests do. |
| b376c8ed and 6af0972a, by reading | | Sound, but for `SIGURG` above. No test shows that the watch on a new mover spares one that has claimed its listener. |

**Six scripts had gone stale,** since nothing plays them. Four compared old and new output whole, and failed on `hosts_out` and `frozen_us`, which 0.6 lacks. Two test CRIU, and had come to run a standby. All six hold now.
So `perch scheduler get` prints `hosts_out` as 0 while the leader is of 0.6.

**Runs that showed nothing.** Some twenty ran out of time, or committed too few moves, on the crowded cores. Four clusters of Kubernetes at once also met the tester's own limit on memory. Those were played again with less beside them.
`holds-saved-writes-under-faults` then ran for 90 s in place of 30, `holds-busy-programs-move` played four of its seven programs again, and `precopy-misses-a-write-in-a-frozen-container` had 150 s.

### What held

At 73b4ad8e, about 40 activities, redis, memcached, a JVM, SQLite and Go went through 241 moves with cancels. Only the finds above went wrong.

These are the records of the final code, 3fc10707:

| Run | Engine | Seed | Record | Result |
|---|---|---|---|---|
| `tests/checker`, with kills, pauses, cuts, a power cut, and empty, old and damaged disks | | 7611 | 22,941 calls, 3,483 moves, 175,476 messages | Held, with the 2 s |
| The same with restores, a vouch, containers and gateways | | 7612 | 29,667 calls, 1,603 moves, 131,140 messages | Held |
| Drains of redis, a forked SQLite, Go and two busy programs under containerd | Standby, and CRIU twice | 7613 | 34,588 requests, 22 moves, 100 faults | Held |
| Drains of redis, SQLite, Go and a busy program under Podman | CRIU | 7614 | 28,362 requests, 3 moves | No answer was wrong, but too few moves committed for a verdict. |
| The same under containerd, for longer, with fewer faults a minute and less beside it | CRIU | 7614 | 82,579 requests, 80 moves, 142 faults | Held |
| A cluster of 0.6 is rolled forward, back, forward again and finished, under load (`ROLL=1`) | Both | | 64,630 requests, 42 moves, 24 restarts | Held |

In the roll, a host of 0.6 again left a container's read-only `/lib` writable for good, so CRIU carried it from then on. The promises were first listed anew from the manual's changes.

**Not tested:** two kernels, separate machines, systemd, and Kubernetes beyond its `holds-...` scripts. No record covers limits on stalls, spread groups or the budget of hosts. The drains have no bad disks; `tests/checker` has them for replicas and routers.

### Changed tests

Every change to an existing test since 82e473d9 was read. Those that are not here only follow a moved page or a new argument, or add cases.

| Change | Verdict |
|---|---|
| `TestAProgramMovesUnderItsOwnLimits` runs its case `ulimit -n 64` privileged, if the machine lacks `CAP_SYS_RESOURCE` | **Looser.** A confined program with a low hard limit is no longer tested there, and its move can really abort. |
| The tests' stand-in for the pipeline freezes after 20 long rounds, where it refused after 100 | As strict on data, and more attempts are checked. No test of that package now demands that rounds shrink. |
| The tests of `trace` give a thread a minute to stop | That hid the short write above. `TestAStopThatGivesUpCutsNoTransferShort` now covers it. |
| The rounds refuse a running task only after 32 looks, and leave more differences to the freeze | As strict, since the freeze still reads once and refuses. It no longer objects to `PF_POSTCOREDUMP`, and counts a firing alarm as set. |
| `move-loses-a-timer-that-is-due` asks for the fault once | As strict, since the program keeps its fault. |
| The tests of an unbuffered Python and of what only x86-64 restores are deleted | Their code is gone. The new tests demand a whole write, and a refusal of every live move. |
| `TestATimerKeepsTheOverrunsOfItsLastSignal` became a row that must pass; `drain-sends-every-twin-to-one-bad-node` checks its set-up | Stricter. |
| `packaging/check` plays `demo rack`, and compares the list of pages in place of two links | As strict. The package's `demo server` is not played there. |

## Of trees, more kinds of descriptor, pins and stall limits

This processor has AMX and protection keys. Every run had three cores, so no figure here is one of speed. Each move's engine was read from the task's history.

**The tools.** `holds-containers-answer-rightly-through-drains` gained 23 activities. Those of `family.c` fork, share memory in five ways, take turns under four kinds of lock, and leave zombies and orphans.
Those of `kinds.c` leave datagrams, messages and events unread, and keep timers, unnamed files and direct I/O in use. Some 30 odd cases were also played in the form of `holds-ordinary-tasks-move`.

### Found

| What | Engine | Commit | How | Fixed in |
|---|---|---|---|---|
| **A blocked `write` that is half done returns a short count,** though the program has no handler. Python with `PYTHONUNBUFFERED` ignores that: its `print` delivered 65,537 of 1,000,000 bytes, and it exited with 0. `MSG_WAITALL` ends early too. | Both | 7ed63a2b | Asking what else a stop does to a call; `move-cuts-a-blocked-write-short` | [Nearly all](bugs/stop-cuts-a-transfer-short.md) |
| **A timerfd that is due, and whose interrupt has yet to run, never fires.** It was lost after 7 moves, and after 17. | Standby | ee4dbecc | Reading what the comparison leaves to the engine; `move-stops-a-timerfd-that-is-due` | 9dc4397c |
| **A child that has failed with 128 is collected as a success,** and 255 becomes 127. The news of a continued child is lost. | CRIU | ee4dbecc | `zombies` and `stops` | 24949d17 |
| **Forked workers swell from 58 to 299 MiB** if they share written pages of a private mapping whose file is still open. It was a regression. | CRIU | 14a9c8a0 | Reading that fix | 1a32ea92 |
| The same, from 58 to 298 MiB | Standby | Before trees landed | The same case | Goes to CRIU, and holds at 7ee07fe9 |
| **A named pipe loses its unread bytes** if only its writer has it open. | Both | 698fd333 | An odd case | ec87dca5, 4bb95d29 |
| **A JVM's young child moves, and `destroy()` then fails in silence.** Only CRIU's path refused it. | Standby | 698fd333 | Reading; `standby-moves-a-jvms-young-child` | c1678083 |
| The reader of a named pipe sees a hang-up before any writer has come. | CRIU | ee4dbecc | An odd case | 24949d17 |
| A watch on a symbolic link goes deaf. | CRIU | ee4dbecc | An odd case | Refused since 24949d17 |
| The default limit on stalls would evict a pod that prefers to move. | | 04ac5ed7 | Only reading | b1a867d6 |
| `CLOCK_MONOTONIC_COARSE` can go back by a tick, and `CLOCK_MONOTONIC_RAW` by all that NTP has slewed the two hosts apart. | Both | ee4dbecc | Only reading, since it takes two kernels | fc3249ed, which documents the second |
| A host of 0.6 leaves a second read-only bind writable for good, which also keeps that container off standbys. | CRIU | 698fd333 | The rolling upgrade below | |

Two false refusals were found too: a timer's last overruns (811b904d), and a zombie outside the tree (a85a6989).

**Two things are unexplained.** Neither harmed its task's data.

- Once in about 900 moves by standbys, at c05c6e52, the target read [a garbled state](bugs/garbled-state.md), and the move aborted. A build with a checksum on each piece saw nothing in 188 more tries of that task, nor did the race detector in 34.
- Once in about 560 tries of `stops`, at 32d0b396, a move made no progress for 10 s, until it was cancelled. The target's containerd then kept its bundle for another 10 s.
  Meanwhile a socket's end of file came late, probably because a child that `stops` had forked still held the other end.

A watch's events were late at least twice. When `watches` waited for them, none was lost in 59 moves, though none was seen to be late either.

### What held

| Run | Engine | Commit | Result |
|---|---|---|---|
| Power cuts of the source, the target or both, under a Podman container with SQLite, a journal and renamed files. Seeds 7501 on ext4 and 7502 on XFS cut in mid-move, and 7503 just after the commit. | Standby | ee4dbecc | 25 cuts, and all 11,253 confirmed writes were kept. |
| `holds-standbys-checkpoint-resumes`: either end dies once the standby is finished, the other's agent and movers are killed, and the checkpoint is resumed. | Standby | ee4dbecc | It held at both ends, under Podman and containerd. |
| Forked and shared memory, locks, shells and `exec` | CRIU | ee4dbecc | 104 and 132 moves, but for the zombies above |
| Direct I/O, and AIO with requests under way | Standby; CRIU | 8f817681 | 22 and 26 moves |
| `holds-commits-while-one-replica-is-away`, seeds 7511 to 7513 | | c14392d1 | 3,457 confirmed tasks through 111 rounds of faults, in which pins founded 54 eras |
| A cluster of 0.6 is rolled forward, back, forward again and finished, under load (`ROLL=1`) | Both | 698fd333 | 24 restarts, 56 moves, 75,781 requests |
| The activities of `family.c`, and a forked SQLite | Standby | Before trees landed | 242 and 24 moves |
| Families under 50 faults that were aimed at the freeze, seed 7521 | Standby | Before trees landed | 66 moves, 21,460 requests |
| Datagrams, messages and watches; loopback and timers; the new path of the copy | Standby | Up to c05c6e52 | 60, 114 and 90 moves |
| `holds-postgresql-keeps-its-books-through-moves`, with cancels and a killed mover, seed 7531 | Standby | 24fd1390 | 11 moves, 8,141 transfers |
| The log of a container with a terminal | CRIU | Up to c05c6e52 | 26 moves, no line lost |
| Mapped memfds that change their size, AIO and watches, with cancels in the freeze | Standby | 7ee07fe9 | 98 moves |
| Named and deleted semaphores, deleted files in `/dev/shm`, and a listener's spent watch | Both | 7aaef6bb | Five cases held, and one was refused unharmed. |
| Drains of families, a forked SQLite and redis under every kind of fault, seed 7541 | Standby | 7aaef6bb | 66 faults, 18 moves, 32,995 requests |
| `tests/checker`, seed 7551 | | 30e3e6b0 | 10,559 calls, 1,567 moves, 104,323 messages |
| `tests/checker`, seed 7563 | | abb0143a | 16,690 calls, 1,218 moves, 110,902 messages |
| Drains of two families, a forked SQLite and redis under every kind of fault, seed 7561 | Standby | abb0143a | 59 faults, 14 moves, 18,091 requests, no wrong answer |
| The same, seed 7562 | CRIU | abb0143a | 53 faults, 18 moves, 16,572 requests, no wrong answer |

The last three ran under `SCHED_IDLE`, beside other work. **The last two printed `FAILS`,** only because `ps` shows no niceness in that class, which the script takes for a raised one. So they do not show that no task keeps a mover's priority.

`holds-commits-while-one-replica-is-away` did not notice a planted bug, in which no pin was ever taken for broken. The likely reason is that routers remember the latest revision, which also keeps an old log from founding an era. So it tests the whole, and not the witnesses.

### Changed tests

Each change to an existing test was read a second time. These became looser:

- Once standbys took trees, twelve guards of CRIU's fixes went by a standby, and so guarded nothing. They now ask for CRIU.
- The bounds on the load of the BPF programs rose from 32 and 22 to 34 and 24 (8f817681).
- A plainly opened database and a pod's writable claim are no longer refused, on purpose.

### Not tested

Moves between two kernels, Kubernetes, spread groups, keyrings and NUMA policies were only read. Node, nginx, gunicorn and MariaDB were not run.

## Of the standby

This processor has AMX and protection keys. Every run had four cores, so no figure here is one of speed.

**The tool** is `holds-containers-answer-rightly-through-drains`. Containers under containerd or Podman count their requests, and the clients record every answer.
Each counter must give every number once, in the order of real time. The servers are redis, memcached, a JVM, SQLite, a Go server, and `busy.c`, whose threads each do one thing without pause and check it.
The script drains the hosts in turn, or moves each task to and fro. It can aim each fault at the milliseconds after a task has been stopped, which a fault at a random time almost never meets.

### Found

| What | Engine | Commit | How | Fixed in |
|---|---|---|---|---|
| **A container's second read-only bind of one directory becomes writable,** and it overwrites the host's file. 0.6 does it too. | CRIU | 41b37d53 | The standby refused a container that CRIU had moved, since its mounts differed from a fresh one's. | 8d474e1b |
| **Sparse memory with `MADV_HUGEPAGE` swells,** from 12 to 1,034 MiB, and a trimmed heap from 23 to 410. | Standby | f8c5895a | `holds-ordinary-tasks-move` | ff182622 |
| **A one-shot timer that comes due in the dump never fires.** 0.6 does it too. | CRIU | dc28a2c7 | `alarms` hung after 58 moves; `move-loses-a-timer-that-is-due` | a91ab62c |
| A blocking `connect` that is stopped just after its handshake fails with `EISCONN`. 0.6 does it too. The standby refused that state, and so handed it to CRIU. | CRIU | dc28a2c7 | `dialing`; `move-fails-a-connect-that-has-succeeded`, which needs busy cores | 36eae9e7 |
| The rounds cut a growing shared mapping in two, at the source, and its next `mremap` fails. 0.6 does it too. | Both | 3face477 | An aborted move of `growing-file`; `rounds-cut-a-growing-mapping-in-two` | dc28a2c7 |
| A signal that comes in the freeze is dropped, though `podman kill` succeeds: 6 of 116 under CRIU, and 9 of 250 under the standby. | Both | 966fb481 | Reading; `move-drops-a-containers-signal` | 1e68c8ef |
| A file's mapping that has grown between rounds can never be remapped. | Standby | 45b0fc74 | Reading; `growing-file` | 4f67a930 |
| Nor can an area that `mprotect` had divided when it moved. | Standby | 8b1e724c | Reading; `divided-area` | f8c5895a |
| That fix, and CRIU's staging, cover only an area that stands still. One that is made and divided during the rounds still stays apart. 0.6 does it too. | Both | ef173e4c | `divided-area`, made sharper; `move-keeps-a-divided-area-apart`. Two guesses at a layout that fails while standing still were wrong. | [Fixed](bugs/move-keeps-a-divided-area-apart.md) |
| A sleep starts again, and so ends late. Its authors had listed that. | Standby | 45b0fc74 | `timed-waits` | f8c5895a |
| A thread that is stopped in the vDSO adds the target's offset to the source's clock, so one reading is wrong by the difference of their uptimes. | Both | 8b1e724c | Disassembly. Of 3,000 stops of a thread that only reads the clock, 4 fell in those five instructions. **The wrong reading was never seen:** that takes two kernels. | f8c5895a, 75de9b60 |
| Nothing looked for pinned pages, or for an `exec` between rounds. | Standby | 43e0a8f8 | Only reading | 4f67a930 |
| If the target's time of day is ahead, `CLOCK_MONOTONIC` jumps by as much, up to 10 s. | Standby | 20b2d390 | Only reading | d183cfb1 |
| While both DaemonSets are paused, a crashing pod becomes ready, though nothing listens. | | 43e0a8f8 | Reading; `absent-daemons-make-a-crashing-pod-ready` | a3285a0f |

Four false refusals were found too:

- A thread that is inside overlayfs has its mounter's credentials. That refused 8 of 14 tries of one container. Fixed in 954e4cc3.
- A mover's first thread was left in a container's IPC namespace, about once in 100 moves. Fixed in 7f76dbcd.
- memcached's connections were given keep-alive settings that they had never set. Fixed in 966fb481.
- runc's own `SIGURG` can still be pending in a standby. That refused 22 tries of a Go server in the freeze, beside 68 that committed. Fixed in 9a132d99.

### What held

| Run | Engine | Commit | Requests | Moves | Faults |
|---|---|---|---|---|---|
| Drains, with faults at random times, seed 71001 | CRIU | 44049ac6 | 28,375 | 60 | 52 |
| The same, seed 71002 | Standby | 45b0fc74 | 28,841 | 30 | 59 |
| Movers killed in the freeze, seed 71004 | Standby | 981ac30c | 7,517 | 30 | 41 |
| Agents killed, paused and cut off in the freeze, and cancels, seed 71006 | Standby | 966fb481 | 12,493 | 40 | 23 |
| redis, a JVM and SQLite under all those, seed 71007 | Standby | 966fb481 | 22,785 | 23 | 37 |
| Full, half-closed and opening connections | Standby | 966fb481 | 11,893 | 60 | 0 |
| Go, with 300 connections, edges and `splice` | Standby | 0613e8fb | 30,179 | 108 | 0 |
| Podman, with movers and agents killed in the freeze, seed 71008 | Standby | 0613e8fb | 28,858 | 10 | 41 |
| Every kind of fault, after the path's new handling of overload, seed 71009 | Standby | 629afad4 | 38,637 | 107 | 65 |
| Fourteen activities, with cancels in the freeze | Standby | dc28a2c7 | 49,677 | 316 | 0 |
| Eleven activities and Go | Standby | ef173e4c | 49,479 | 368 | 0 |
| Every kind of fault, in the freeze, seed 71010 | Standby | 67896f16 | 39,541 | 236 | 90 |
| Drains of redis, a JVM and SQLite under Podman, seed 71011 | Standby | 67896f16 | 28,928 | 22 | 55 |
| Movers that hang in the freeze for up to 14 s, seed 71012 | Standby | 67896f16 | 11,924 | 66 | 14 |
| Every kind of fault, in the freeze, seed 71013 | Standby | 17aa3d88 | 25,613 | 88 | 59 |
| Drains under those, seed 71014 | CRIU | 17aa3d88 | 23,959 | 66 | 41 |
| The same, seed 71016, without `memory` | Standby | c6329ec9 | 24,244 | 90 | 39 |
The script prints no verdict on the 2 s, since its faults cut hosts off. A run of the standby includes its falls back to CRIU. From 0613e8fb on, the script also demands that no cgroup stays raised and no task keeps a mover's niceness or cgroup.
**Two runs failed,** with seeds 71003 and 71015, the second at b0b09f70. In both an `mremap` of `memory` gave `EFAULT`, and nothing else went wrong. That activity divides its areas, so this was taken to be
the divided area above. A later [trial](bugs/move-keeps-a-divided-area-apart.md#the-two-failures-under-faults) found that the rounds alone can do it, at the source. The last run leaves it out for that reason. One, with seed 71005, killed agents so often that no move committed, and so showed nothing.
Two runs of 206 and 558 moves failed only by the timer and the `connect` above, and one of 366 only by the divided area.

These held too:

- `tests/checker`, seed 71101, at 3face477: 26,210 calls, 3,936 moves and 227,981 messages. Seed 71102, at 17aa3d88: 20,547, 2,274 and 190,869. Seed 71103, at b0b09f70: 20,482, 3,435 and 182,001.
- A Podman pod whose two containers contend for robust mutexes in a volume and in `/dev/shm`, through 10 moves by standbys and 4 cancels.
- `podman exec`, `pause`, `top` and the log of a container that standbys have moved, and a container near its limit on memory.
- Some 45 of the small tasks of `holds-ordinary-tasks-move` under Podman, of which about two thirds went by the standby.

**What found most.** Reading found the standby's first faults, and its authors had usually fixed one within ten minutes. The lost timer, the failed `connect` and the cut mapping are old, and showed only in a program that checks itself without pause,
through hundreds of moves on crowded cores. No kill, pause or partition was the cause of anything found.

**Processor state.** The four scripts on it hold at 43e0a8f8. The two on AMX and on speculation move their programs, also with `TILES=1`, and the two on protection keys are refused unharmed.
`TestStateIsCarried` and `TestSettingsAreCarried` pass in every row. The rows for tagged addresses, `PR_SET_IO_FLUSHER`, `PR_SCHED_CORE` and I/O ports skip here.

**Wrong guesses.**

- A connection that is made ahead does time out its keep-alives in the standby, which then queues a reset. But the agent drops a live connection's bare segments before the release. `holds-connection-outlives-its-standbys-keep-alive` keeps that so.
- Rseq areas that are registered ahead spoiled neither a reused stack nor a thread's processor number.
- Dropping whole page tables between rounds hides nothing from the quick scan.

**Left as it is, under both engines.** After a move, new threads get ids that ended ones have had, sooner than they would have.

**Not tested here:** a container that is not root's, since this machine lacks `CAP_SYS_RESOURCE` and so refuses it; two kernels or two machines; huge pages set to `always`; power cuts and Kubernetes under the standby.
`restart --from-checkpoint` was not reached: the target was killed 14 times in a standby's freeze, and each move either aborted unharmed or had already committed.

### Changed tests

| Change | Verdict |
|---|---|
| The drain test places its tasks by name (31cab1f1) | As strict. Its subject is the leader's death, and its assertions are unchanged. |
| Fixtures no longer retry (75816b79) | Stricter. Aborts and the number of starts are now demanded exactly. |
| Three tests are freed from the machine's process ids (00b78f44) | As strict. Only their set-up changed. |
| The test of a program's own limits runs alone (1d1a8b72) | The test is unchanged. But what failed it can abort a real program's move. |
| `files-rig.sh` since 03d60170 | It only gained `network_disk`. |
| The benchmark's checks follow its new types | The same cases, and one more for a lost last write. |
| `TestAChangeAfterTheRoundsIsRefusedInTheFreeze` uses `PR_SET_MDWE` | As strict. |
| The standby's row `waits` has an endless `epoll_wait` | It no longer demands that a timed one goes on, which is the listed bug `move-ends-a-timed-wait`. The other four waits must now keep their deadlines, which is stricter. |
| `TestWhatEachMoveOfADrainCosts` | The upper limits are as strict or stricter. The lower ones for BPF only show that the counter counts. |
| That test now plays both engines | CRIU's limits are unchanged, and the standby has its own. |
| The standby's rows for alarms and socket pairs | They demand a move in place of a refusal, which is stricter. |
| The comparison of kernel state lost its row `affinity` | **Less strict, by design:** a thread that has just its host's processors gets the next host's. One row of the engine's checks a thread that has chosen its own. |
| `TestTheWitnessDecides` became `TestTheWitnessFindsWhatNoKindLists` | Stricter, since its witness is real. |
| `TestUnreadDataIsCarried` and `TestAnotherVDSOIsRefused` | As strict. |
| `TestTheBenchmarkDrainsOnWorkers` runs from a pack, and the rig of rounds gives its hosts four cores | Known only from their authors' notes, and not read. |
| The test of huge pages ignored a check's error | That was weaker, and has been undone. |
| `TestAStarvedHostTellsItsTasksHowLongPacketsWait` | Stricter on recovery. Its first check, that one pause does not count, now comes after the host has caught up, since a host now reports its lag for as long as that lasts. So it shows only that a pause leaves no memory. |

## Of the fixes to 0.6

The processor had neither AMX nor protection keys, so nothing here tests those. The four cores were shared by several rigs at once, so no figure here is one of speed.

Every earlier group of fixes refused something ordinary, so two tools now compare a commit with 0.6 (03d60170):

- `tests/census` moves real programs under their clients' load.
- `holds-ordinary-tasks-move` has some 95 small tasks, each of which does one thing. It accepts no refusal, and compares files, settings and memory before and after each move.

| Part | Commit | Found | What held |
|---|---|---|---|
| Processor and socket state | aa4a73ef | A regression: a program that spawns shells aborted, over vector registers that were said to differ. Fixed. | After the fix, 16 moves of that program. Options of listeners and connections. Four kinds of Unix server with workers, half-closed and waiting connections. |
| Memory | aa4a73ef, e1e062f9 | Workers that share written pages of a private file: the dry run said live, and every move aborted. Fixed. | Some 25 kinds of forked and sparse memory. A family that forks, writes, drops and remaps at random, through 16 moves. |
| Attributes; unnamed and mapped files | e1e062f9 | Nothing | 29 tasks from XFS to btrfs and back; the same on ext4 |
| Shared storage | e1e062f9, 3e919eea | Only that the question to a file server changes the time of the task's directory | Unsynced and mapped writes on a share, and with either host as the file server. The share was bindfs. |
| The mover's own process | 3e919eea, 5a0b6ed3 | **A dry run still kills a program near its limit on memory**, if it has used many files. Fixed in 69a6b2b1, which holds with 8 MiB to spare too. | 75 movers killed or paused at random, at either end, in live and cold moves of a program and a container |
| Moves to and from 0.6, and of programs that it started | 3e919eea, 5a0b6ed3 | **The first move of a program that 0.6 started loses mapped writes**, though every node is upgraded. It also changes Unix connections' names, and `PR_THP_DISABLE_EXCEPT_ADVISED`. | 24 of 27 tasks with a host of 0.6: two were refused unharmed, and one got other names for its connections. 25 of 27 that 0.6 started. |
| Ordinary programs | 3e919eea, 5a0b6ed3, 69a6b2b1 | Nothing | 18 rows of the census. MinIO now moves, and uWSGI stays at 36 MiB where 0.6 took it from 34 to 94. Some 75 of the small tasks; the runs ended before the rest. |
| A record of requests, by `tests/checker`, seed 70113 | 5a0b6ed3 | Nothing; but see below | 20,256 calls, 3,267 moves and 188,838 messages |
| The same after the last fix, seed 70231, for 40 s | 69a6b2b1 | Nothing | 10335 calls, 2159 moves, 133878 messages |
| `holds-saved-writes-under-faults`, seed 70114 | 5a0b6ed3 | Nothing; but see below | 23,011 confirmed writes, 41 commits and 50 aborts, under 51 faults |

**Both losses came from reading what had stayed in the supervisor.**

- `check-kills-a-program-that-has-used-many-files`: the mover has left the supervisor, but asks it for the record of the program's files, which it copies and encodes whole. With 150,000 files and 16 MiB to spare, the kernel killed the program in both runs, and the dry run said live. The fix's own test had no files.
- `program-of-0-6-loses-mapped-writes`: such a program's supervisor is still its mover, so no fix at the source reaches it. One run lost 111 writes, and in both `mprotect` failed afterwards.

**Two runs failed by the tester's fault.** The two records were first played at once, beside two other rigs, on four cores. The checker then found 63 stalls of over 2 s and nothing else, and the other script committed too few moves to judge.
Each was played again alone, with the same seed, and the second for 50 s in place of 60. Those are the rows above. The stalls are the open bug `overload-feeds-itself`.

**Wrong guesses.** Nothing flushes a share's dirty pages on purpose, but no write was lost on bindfs; NFS was not tried. A source of 0.6 does not split a linked file from `O_TMPFILE` on its way to an upgraded target.

**Left as they are, in 0.6 too.** A moved connection reads `IPV6_V6ONLY` as set, and Fast Open's options as clear. A Unix client that has written before it is accepted aborts the move.
A worker that has moved a large inherited array with `mremap` is now refused, where 0.6 doubled its memory.

**Not tested here:** Kubernetes, whose fixes were only read in part; containerd; huge pages set to `always`; power cuts; the watches' and containerd's late fixes. The changed tests below were only read, but for the first.

### Changed tests

**`TestNoConnectionBreaks` (a375430b) is stricter than before.** It ran in both forms, on 8 histories each, with each of these bugs planted:

| Planted bug | Histories that fail, before | After |
|---|---|---|
| None | 0 | 0 |
| Nothing is kept after a thaw | 5 | 8 |
| Only 16 KiB of a connection is kept | 2 | 7 |
| The target drops closed connections | 8 | 8 |
| The target drops unaccepted connections | 8 | 8 |
| An abort does not rebuild closed connections | 8 | 8 |
| A byte of a closed connection is flipped | 8 | 8 |

- **The removal of releases before 0.6 (7d0059fb)** deleted only scripts and tests that need such a node or program to run. Stored data of each release still has its tests. `releases-at-random` now demands that the status names the shut-out host, in place of its being unready, which fits a host that can read its saved state.
- **Urgent data over loopback** keeps its case and gains two, though it no longer passes through the check after the dump, which is gone.
- **The fixtures without retries**, the two rows for forks that left `TestWhatCannotBeTrackedIsDumped`, `TestAnOpenFileIsPassedOverOnlyWhileItIsIdle`, the tests of watches and `second-cold-move-leaves-a-containers-files-in-run` demand as much as before, or more.
- **`containerd-cold-abort-loses-another-clients-container`** allows 15 s more for the restart. What it demands of the files is unchanged.

## Of 0.5 and of its fixes

The machine was loaded throughout, so none of these judged the 2 s.

| Part | Commit | Found | What held |
|---|---|---|---|
| The core and its clients, by a record of requests | 074c047f | 5, none of lost data | About 130,000 requests and 780,000 messages under 730 faults; 164,000 synced writes under CRIU |
| Programs and containers | 074c047f | 24, of which 4 lose data | No wrong byte in about 300 moves of a program that does random things to its files and memory |
| The operator's tools | 074c047f | 20, of which 3 lose data | 55 restores, vouches and revocations in mid-move; settings as people save them |
| The fixes to pods | b70f2c56 | 4, of which 2 are regressions, and a loss that was later reproduced | Images' volumes, `subPathExpr`, a large environment |
| The fixes to the store and keys | b70f2c56 | 10, of which 9 are regressions | Replicas of 0.5 and 0.6 agreed through one long run |
| The fixes to files and room | b70f2c56 | 7, of which 6 are regressions | Busy files through six moves, three of them with 0.5 |
| The fixes to a process's state | ae8e8f1d | 10, of which 8 are regressions | 112 moves of busy shells, Node, a JVM, Go and Python |
| The fixes to sockets and names | ae8e8f1d | 4, of which 3 are regressions | Only five cases were run |
| The fixes to runtimes | 6c97b2f1 | 10, of which 3 are regressions and 1 loses data | About 140 cold moves, with cancels and killed agents |
| A record of requests through an upgrade, and keys | aa3f1ed0 to a0dbc403 | 11, of which 1 is a regression | 54,000 requests and 4,400 moves under 339 faults; redis, SQLite, Podman, containerd and Kubernetes through the upgrade |
| Programs and files, under full disks and power cuts | aa3f1ed0 to a0dbc403 | 17, of which 6 lose data and 3 are regressions | About 100 moves with random faults corrupted no file |
| Kubernetes, gateways and IPv4 | aa3f1ed0 | 15, of which 2 lose data and 1 is a regression | Shared ports through moves; UDP of 440 sizes |
| The second fixes to the store and keys | 7bd5083b | 11, of which 4 are regressions | Stores and backups of 0.5 and aa3f1ed0 open whole; 92 rounds of full, paused and rebooted replicas |
| Live moves of SQLite, and the second fixes to a process's state | 0abbb913 | 9, of which 1 loses data and 3 are regressions | About 250 moves under JDBC, Perl, PHP, Python, Go and Node lost no row |
| The second fixes to streams and sockets | 8fec192a | 8, of which 7 are regressions | Paused streams through 412 committed and 115 aborted moves |
| The second fixes to files and room | 8fec192a | 10, of which 5 are regressions | Ten power cuts; three JVMs on one host |
| The second fixes to runtimes, and moves between releases | 8fec192a | 9, of which 7 are regressions | Pods with each kind of volume; terminals; aborts with a killed agent or containerd |
| The second fixes to pods | d6fcbea4 | 8, of which 5 are regressions | HTTP and sidecars' probes through a long freeze |
| The mends of the store | 61533950 | 8, of which 5 are regressions | |
| The mends of moves | a0d41f3c | 8, of which 5 are regressions | 13 uses of SQLite through three moves each; most faults in Podman's cold moves |
| A record of requests, and upgrades from 0.4 and 0.5 under load | a7fe5260 | 7, of which 1 loses data | 30,000 requests and 1,600 moves under faults; 32,000 writes of SQLite, redis and Node through an upgrade |
| Real servers, containers and pods | a7fe5260 | 5, of which 1 loses data | etcd, nginx, MySQL and MongoDB live, and PostgreSQL cold; old SQLite; 61 killed dumps; a custom mover |
| The operator's procedures | a7fe5260 | 10, of which 3 are holes | About 100 steps of upgrades, going back, restores and keys |
| The third fixes to files, and the watch of links | fd02ba38 | 7, of which 3 are regressions and 1 loses data | Over 40 moves and aborts of busy volumes; 15 power cuts |
| The third fixes to the store | 4eb8eeb6 | 12, of which 5 are regressions and 1 loses data | Earlier stores open; mixed fleets through restores and 18 replacements of keys |
| The first move of a program of 0.5, and `perch exec` | 81b96c4b | 16, of which 3 are regressions and 6 lose data | 70 first moves of a busy SQLite |
| The third fixes to a process's state and TCP | 81b96c4b | 7, of which 4 are in the new code | 2.1 GiB of lossy uploads through 114 moves |
| The third fixes to runtimes and tmpfs | 81b96c4b | 7, of which 4 are regressions, one with a loss | Cold moves through a killed agent, shim, containerd or conmon |
| The third fixes to pods | 4eb8eeb6 | Only read; nothing was run | |

**Every group of fixes broke something that its own tests passed.** Most regressions were refusals of something ordinary. The scripts of the old bugs could not show those, since they accept a refusal.

**Not yet tested independently:** the third fixes to pods; all the mends that followed the last six rows; a gateway's handshakes; the death of a custom mover.
The record has not been checked against the promises of Kubernetes, most of those of operations and runtimes, or through plain gRPC and JSON clients.

**Leads from reading the fixes to pods,** none of them run:

- Both DaemonSets roll at once in an upgrade, and 0.5's `perch-services` passes no probe, so a tight liveness probe may kill a pod.
- A pod that was unready as its twin was made, and recovers in the copy, may drop out of its Service.
- One exec command for both liveness and readiness may start an unready pod's twin ready.
- Startup probes are not excused while the agent is away, and an unready pod may then turn ready.
- An exec probe that leaves a child may hold up the others for 30 s.
- `heirs` does not check who removed an owner.

**Changed tests.** The testers read each test that the first fixes had changed. Three were weaker while they could not move [an open SQLite database](bugs/sqlite-does-not-know-its-copy.md), and now do so again.
`TestRouteToOutsideIsAddedLateAndYieldsToAnother` has a narrower trigger, and the set-up of `preempted-twin-kills-its-pod` checks a little less. Three narrowed tests of borrowed files got their cases back.
A second reader then checked the tests that the mends had changed. Three had lost a check, which each has again: a finished job's deletion, an unprobed twin's readiness, and neighbours with no volume.
`killed-dump-kills-the-task` would have taken a move's timeout for its kill, and no longer does.
Of the tests that the second fixes changed, the testers found four weaker: two of abusive clients, `checkpoint-delivers-a-message-again` and `dry-run-misses-deleted-files`.
Of those that the third fixes changed, three scripts of files had lost their point, and have the tester's corrections. `TestListingAndLimits` lists a large rack again.
Three are still looser: no test bounds the time to fence a host past 8 revocations, the simulated operator always keeps the peerings, and no simulated host is fenced after a registration has displaced it.

## The records again, after the last fix

Another tester read b17d6941, 02406da7 and b704e315, found them sound, and repeated the records on b17d6941.

| Run | Seed | Size | Verdict |
|---|---|---|---|
| `tests/checker`, with bad disks | 7711 | 19,415 calls, 2,400 moves | Held |
| `tests/checker -exact=false` | 7712 | 33,627 calls, 1,547 moves | **Failed** |
| Drains by standbys | 7713 | 113,314 requests, 100 moves, 114 faults | Held |
| Drains by CRIU, under containerd | 7714 | 78,688 requests, 96 moves, 111 faults | Held |
| A roll from 0.6 | | 48,006 requests, 42 moves, 24 restarts | Held |
| The twelve scripts on deadlines and spreads | | | Held |

**The failure is unexplained.** The checker said 99 times that "a router gave a name's wrong holder", first 0.7 s into a vouch. Its record was not kept. Two replays of that seed held, as did four seeds with many vouches.
The tester suspects the checker: `namer` in `tests/checker/names.go` leaves out writes whose outcome is unknown because their request was forgotten, and those may have committed. Such writes came at every later vouch. That is not proved, so a wrong answer by a router is not ruled out.

## Release 0.8

Three tests took the release, and four took the first fixes. Their leads are in [leads-of-0-8](leads-of-0-8.md). All shared one machine, whose load was often over 100, so their times mean little.

| Part | Commit | Found | Held |
|---|---|---|---|
| The core, with a record of clients' requests | cef49522 and later | 12, all in drains; 6 restart a task that could move live | 65 drains with bad disks; 113 cold moves under 173 faults; 166,000 requests under both engines; three rounds of `tests/checker` |
| Clients and connectors | a7c67309 | 20, of which 6 lose data | 111 moves of a Podman 5 pod under faults, with 40,529 confirmed writes |
| The operator's tools, and the roll | 9bc66179 to 6564bc17 | 8, of which 3 lose data and 2 are regressions | Seven rolls from 0.7, back and on; stored data of 0.3 to 0.7; 102 variants of settings |
| The fixes to the packet path | 34c3161c | 7, of which 5 are regressions | 230,000 checked requests through moves, cuts and starvation; the caller's collapse is gone |
| The fixes to moves | 4a3eed2b or just after | 5, of which 4 are regressions, one with a loss | 40 moves under constant faults and signals; 14 cases to and from 0.7 |
| The fixes to drains | ec8ce736 or just before | 8, of which 6 are regressions, one with a loss | Replicas of both releases agreed in 13 drains |
| The fixes to runtimes and pods | d291f03d and later | 10, of which 7 are regressions, two with a loss | Repeated moves of ordinary Podman containers and pods, with restarts |

**Again every group of fixes broke something that its own tests passed.** The record of containers does not judge the 2 s. The test of runtimes ran for 15 minutes, and not under CRIU.

**Changed tests.** Each was read by someone who had not changed it. Two of Kubernetes' were weaker, and each hid a regression. The standby's rig no longer covers the form of deleted files that a target of 0.7 gets.
`dry-run-in-mid-upgrade-ignores-max-stall` and `host-of-the-last-release-drops-a-programs-max-stall` lost their trigger when they were aimed at 0.7.

An eighth test took the last fixes, at c95afde9 and a0163372. It found 6 bugs, of which 3 are regressions and 2 lose data. One was mended, and the rest are listed.
It called the tests of overfull pipes weaker on their size, which nothing holds exact any more. `TestCommandsDuringTheCopy` covers only a standby.
**No test has seen** that last mend, nor run the checksums against corruption, the mends at gateways, the UDP slots, or the subPaths.

`holds-ordinary-tasks-move` ran whole for programs after the mends of moves: 91 of 92 moved, and the other is the listed family of 151 processes. Under Podman its first 50 cases held before its time ran out.

### After the work on speed

| Part | Commit | Found | Held |
|---|---|---|---|
| The changes to moves | 7b85f920 | 3, of which 2 are regressions, and two weakened tests | About 600 moves under cuts, resets, pauses and kills, also with 0.7; 860 calls of `podman cp` over 46 hops |
| The packet path and drains, with a record of clients' requests | 7b85f920 | 8, of which 3 are regressions; 2 lose data | 1.09 million answers through drains and 167 faults, also with 0.7. The 2 s held in the four runs with no loss of packets. |
| The next fixes: waits, timers, stops and deadlines | 2178d4ac | 10, of which 6 are regressions; 3 lose data | Go, a JVM, Node, Python and redis through drains; cold moves through restarts |
| The next fixes: sockets, settings and runtimes | 2178d4ac | 7, all regressions; 1 loses data | Groups of UDP sockets, owners, Podman's logs and seals; nine moves under load |

A first test of the changes to moves was cut short, and found three regressions of one change, which was [undone](bugs/standby-reads-its-files-ahead.md).
The last two tests led to three more fixes being undone: [timed waits](bugs/move-ends-a-timed-wait.md), [a handler over a connect](bugs/connect-under-a-handler-fails-after-a-move.md), and [a Unix writer's signal](bugs/move-loses-a-unix-writers-sigio.md). Every other find is mended or listed.

**Changed tests.** Three were weaker, and each now has a companion that fails with the planted bug. `tests/memory` no longer moves at version 7.
Nobody else has checked those companions, nor the audit's new way of telling a program's machine.

**No test has seen** the mends and undoings after 2178d4ac, the third share of a link, or the rule for a listed host's clone. None ran the bypass's authentication, the pin, Kubernetes' new fixes, or anything under cgroup v2.

### The second pass over the open bugs

All shared one machine with a run of every script, at loads of 150 to 570, so their times mean little.

| Part | Commit | Found | Held |
|---|---|---|---|
| The core, with a record of clients' requests | 961f29c7 | 6, of which 4 lose data and 2 are regressions | 588,629 answers through 343 moves and 231 faults, under both engines, with the 2 s kept; the pin, with 3 and 5 replicas; the bypass, with corrupted frames |
| Clients and connectors | 961f29c7 | 11, of which 1 loses data and 6 are regressions | Ten servers that the census lacks; about 180 moves among random operations; 31,000 random JSON requests |
| The operator's tools, the roll and stock hosts | 961f29c7 | 5, of which 4 are regressions; its one loss is the same as the last row's | 120 moves between releases, and 30 procedures in mid-upgrade; six stock tests of fixes for cgroup v2, NFS and users |
| The fixes to waits and sends | cf23f5de to 152d03b9 | 5, of which 2 are regressions | About 130 moves and aborts with 60 waiting threads; the timers of six real programs; programs of 0.7, both ways |
| The fixes to sockets and gateways | 812f35d3 | 8, of which 5 are regressions; 2 kill a process | 346 MB of Unix streams; 10,500 outside requests through gateways' pauses |
| The fixes to files and memory | dbd26160 | 8, of which 6 are regressions; 1 restarts a task | `tail -F`; a family of 31 through 40 tries; six cases with 0.7 |
| The fixes to the store and deadlines | 46035d33, f58e9115 | 5, of which 4 are regressions; 2 lose data and 2 start a second copy | The replacement of keys, also in mid-upgrade; the digests of both releases |
| The fixes to runtimes and pods | a4995f6a and later | 4, of which 2 are regressions | About 35 moves beside `podman cp` through its service; health checks in cold moves; going back to 0.7 with covers in place |

**Once more, every group of fixes broke something.** Two cures of waits were undone, [for the pin](bugs/pin-stops-a-sound-majority.md) and [for a cold move without a leader](bugs/cold-move-without-a-majority-runs-its-task-nowhere.md). The other finds are mended or listed.

**Three of five rounds of `tests/checker` failed** (seeds 70001, 70004 and 70050), at loads of 170 to 570. In one, two nodes died of a `SIGHUP` that came before their handler, which has been fixed. One is put down to starvation and to the checker's `hung`, without proof.
In the third a dial took 2.3 s across its client's move, and its first 0.8 s are unexplained.

**The stock suite did not run whole.** Its guests starved: `first-steps` and `weights-are-put-back` ran out of the CLI's patience, and nine tests were not reached.

**Changed tests** were read by those testers, with those that the last section left unchecked. The checker's excuse for a forgotten naming was too wide, and now needs a recovery. One row that went with the code for 0.6, a fork in mid-move whose pages are dumped, has no exact heir.

**A ninth test took the last mends,** at d4b0c291, and found 4 bugs in them. One ended a server after an aborted move. Three are mended and one is listed, as is an older one that showed in 2 of 5 runs (`killed-mover-tells-parents-of-its-stops`), whose cause is only guessed. It called three changed tests weaker, which have been restored.

**No test has seen** those last three mends, the limits of cgroup v2 that b925e06d carries, or the loading of AppArmor's profiles. No record of clients' requests was checked after these fixes, but for gateways.
