# A small move's idle steps, and its checks

**The problem.** In the [whole rack](where-the-time-goes.md), four checks at once filled a source's first 10 s, and no memory was sent for 1.2 s of a preparation's 2.2.
A small move cost 0.7 to 0.9 CPU-seconds at each end. The targets are 0.3 at the source and 0.2 at the target. **They are missed.** The idle steps were shortened, and the processor time fell by about a tenth.

**Method.** `perch bench` under `perf record -e cpu-clock -g`, with 30 containers in the mix of `full-host`, and the time of each step from stamps. All ran on four cores of a machine that lost a quarter or more of its time to its hypervisor.
An idle core took 30 to 60 ms to wake. **So no wall time from that machine says anything of speed,** and its CPU times are about twice a calm machine's. The counts are sound.

## What a move waited for

The target's work is one chain: containerd makes the container, a mover starts, the files arrive, runc makes the standby, and only then can pages be written.

| Step | It waited because | Now |
|---|---|---|
| containerd began | The end of the container's records stayed in the source's buffer until its mover wrote. That was after it had read the network's settings and run its checks: 125 ms in the first trace. | The records are flushed at once. |
| containerd created the container | It took five transactions and a save of the note, each of which waits for the disk. | Two transactions. |
| The target's mover started | It was started only once the container existed: 90 ms on a host at rest. | It starts beside containerd. |
| The standby started | `runc start` ran, only to open a named pipe. | The mover opens it. |
| The first round | Nothing read it while runc made the standby: 66 ms at least, and 470 at the whole rack's median. | The target reads up to 64 MiB ahead. |
| The source's copy ended | `runc delete --force` sleeps for 100 ms after its kill. | The mover thaws the killed copy and waits for its end. `runc delete` then takes 7 ms at least. |

**The prefetch leaves the round's end unread.** A source whose round has been read asks for its turn to freeze, and would hold that while the target's container is still being made.
So the source says how large the round is at least, and the target stops an eighth and 4 MiB short.

**Its first form cost the target 34 ms a move,** nearly all in the clearing of new huge pages, which a virtual machine must first get from its host. A mover now keeps the buffer, and marks it with `MADV_FREE` as it is read.

## When a drain checks

| Option | Verdict |
|---|---|
| All tasks at once, four at a time | As before. The whole rack made 3,793 checks for 3,000 moves, since one that was 20 s old was made again. |
| Each task only as its move starts | Not built. A large task at the end of the list would start last. |
| **Four ahead of the starts, two at a time, and one more for each start** | **Chosen.** Every size is known when half of the tasks have started. A check now serves its move for a minute. |
| A survey of sizes alone, with the preparation as the only check | Not built. By the profile it would save 8% at the source. A task that cannot move would then reach its target, and could be reported with that host's reason in place of its own. |
| A preparation that trusts the survey | Not built. It would save 3%, and let through whatever the task has gained since. |
| To keep neighbours' mounts from one check to the next | Not built, for the reason in [resident-mover](resident-mover.md#what-is-left). It would save 2 to 3%. |

So a task is still looked at twice: by the drain's check, and by its preparation. The second now runs while the target makes the container.

## Each saving

CPU-ms for each move are from the first profile, in which the source had 1,010 in all. Each is the time in the functions that a change has removed or halved.

| Change | Gain by itself |
|---|---|
| No second kill of a copy that has left | Two starts fewer at the source, about 30 ms |
| No `runc start` | One start fewer at the target, about 12 ms |
| One table of mounts for each round of files | About 9 ms. The freeze's round also reads one table fewer for each container. |
| A mover's first check loads the BPF of the files' rounds | About 3 ms, since it reads the kernel's types once |
| Rests grow eightfold after a round of under 32 KiB | Three rounds in the first 365 ms of a wait, in place of seven. Not timed. |
| Only the idle times of `/proc/stat` are parsed | About 5 ms, on the agent's loop |

**The gains in time were not measured one by one.** Builds without the flush, the early mover and the prefetch each moved one redis of 32 MiB over 1 Gbit/s, in turn.
One build's times ranged from 1.4 to 5.9 s, and another's from 1.5 to 12.7, with 0.8 to 6.3 cores stolen.

**Together,** on 16 redis of 16 MiB and three fresh seeds, in turn, with 2 to 6 of the machine's cores stolen. Both builds have the movers' own connection, and the three smallest changes.

| | Without | With |
|---|---|---|
| Programs started at the source | 144; 140; 144 | 115; 117; 117 |
| At the target | 164; 164; 164 | 151; 149; 149 |
| CPU-seconds a move, source | 1.15; 1.15; 1.17 | **1.24;** 0.85; 1.01 |
| Target | 0.98; 0.89; 0.86 | **1.06;** 0.68; **0.88** |
| Drain, s | 17.1; 16.5; 17.0 | **19.9;** 14.5; 15.4 |
| BPF loaded at the target | 96; 96; 96 | **161; 99; 113** |

The last row is a cost. An early mover is wasted if another comes free before the container has been made.

On six calm machines, `two-sources` took 26.2 s at bd58ada1 and 20.4 s at 2e0b1155, with 105 and 106 checks. The machines differed, and the later build has other work on speed too.
The median check fell from 306 ms to 115, the time until the target's mover began from 361 to 291, and the clean-up from 145 to 95. **The making of the container rose from 266 to 417 ms,** with more moves at once and the copy beside it.

## What stands in the way

A profile of that run's source is flat. These are the shares of its movers' time, which is two fifths of all the host's.

| | % |
|---|---|
| Reading, sealing and sending pages | 20 |
| The drain's check, of which a third is other containers' mounts | 14 |
| Go's scheduler, monitor and collector | 16 |
| Rounds of files, of which a quarter is those mounts again | 15 |
| The preparation's checks, and the network's settings | 11 |
| Movers' starts, and their changes of mounts | 6 |
| Many small parts | 18 |

- **Go's monitor thread** polls every 20 µs whenever a mover has just woken. Timer slack on that thread would slow it. That was not built, since the threads and programs that it starts inherit the slack.
- **perch-runc starts five times a move,** and over a third of each start is the initialisation of packages that it does not use. Only a second, small program would avoid that.
- **runc 1.1 copies itself for each container,** which cost the target 44 ms in the first profile.
