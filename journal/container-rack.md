# A benchmark of the main job

## The problem

Every scenario moved tasks that the harness wrote itself, mostly with 4 KiB of state. They stalled for tens of milliseconds, while a real container stalled for seconds. Nothing measured a drain of real containers, or checked their data afterwards.

## The design

| Question | Chosen | Otherwise |
|---|---|---|
| Where it lives | A scenario of `perch bench`, with the same report | A Go benchmark has no seed, file or report to compare. |
| Machines | Those of `tests/containers`, now `harness/sandbox`, each with a network namespace | On one loopback device, no link limits what a host receives. |
| Links | `tbf` at both ends of a veth pair, at MTU 1,500 | The kernel has no netem, so there is no delay. |
| Images | Made of this machine's programs, and installed beforehand | Binding `/usr` into containers would leave out their layers. A public registry changes, and needs a network. |
| Finding a lost write | Each write first reads the value that it replaces | Under skew, a check at the end misses most: the next write covers the loss. |
| Filling and the last check | Over each container's own loopback device | Through the agents, 39 GiB would take longer than the drain. |
| Skew | Zipf among keys, and for half of a group's writes among its containers | With all by Zipf, the coldest would get too few writes to show its stall. |
| Mid-copy | When the largest container's target has received a third of its size | A set time misses the copy on a faster or slower machine. |

## The first figures

Three runs of each commit, in turn, on 32 virtual cores that ran nothing else. One copy is 39.4 GiB, of which the fuller source's link needs 18.8 s. Clients make 58,000 writes a second.

| | Target | "Add container-rack to the benchmark" | b2c7198 |
|---|---|---|---|
| The worst group's p99 stall | 150 ms | 22 s, 33 s | 2.6 s, 3.2 s, 3.6 s |
| The median freeze | | 683 ms, 692 ms | 623 ms, 851 ms, 889 ms |
| That of the redis of 9 GiB | | 19 s, 21 s | 174 ms, 205 ms, 332 ms |
| The drain over the link's time | 1.6 | 8.3, 10.5 | 2.8, 2.7, 3.0 |
| Copies sent | 1.25 | 1.43, 1.51 | 1.13, 1.14, 1.24 |
| Extra memory at a source | 128 MiB | 467, 393 | 442, 372, 441 |
| At a target | 128 MiB | 9,800, 10,394 | 174, 173, 113 |
| The lowest rate in a copy; after it | 90% | 85, 80; 100 | 92, 97, 94; 100 |

The older commit copied memory ahead, but filled a container with it in the freeze. Its third drain took 180 s, and that run was cut off before its check. No checked run lost a value or aborted a move. All broke the promise of 2 s.

## What binds

Size no longer does: the largest container had one of the shortest freezes. The processors do. Fifteen nodes, 100 servers and their clients share the 32 cores, and 24 were busy on average.
The p99 delay of a write that met no freeze rose from 10 to 22 ms before the drain to between 0.2 and 2.1 s in it. The JVMs, with 200 threads each, had the longest freezes.

Three cores show the same with 16 small redis servers. Moved one by one, each freezes for 108 ms. Drained at once, they freeze for 1,290 ms, and every step of the freeze is slower.
So a frozen task waits for a core behind other tasks' copies and preparations.

| Processor time for one move of 80 MiB, under a profiler | Seconds | Largest parts |
|---|---|---|
| Its four supervisors | 1.0 | Huge pages at the target, 17%; loading BPF programs, 9%; looking for others that use its files, 8% |
| The ten agents, with the traffic and their idle work | 0.85 | Packets, 20%; loading BPF programs, 9% |
| runc, its wrapper, CRIU and containerd, with the container's first start | 0.45 | |

Wrong guess: that the target's `fsync` in the freeze waits for the other machines' writes, since all share a disk. It took 4 ms at the median, and 28 at worst.

Moves waited up to 25 s for their turns, and looked for changes every 5 ms meanwhile. Rests now double while rounds stay small. By itself that took a drain of 24 containers on three cores from 20.0 and 17.2 s to 17.8 and 15.7 s.

The supervisors and CRIU now run at nice -15 during a freeze. In two noisy pairs of runs, with 16 containers on three cores, that took the longest stall from 1,474 and 3,153 ms to 1,027 and 1,377.

Untried: one freeze at a time, more weight for the cgroup in which CRIU restores, and admitting preparations by a host's idle cores. Separate machines would show how much of the stall is this one's crowding.

## Later runs

| Commit | p99 stall | Drain | Median freeze |
|---|---|---|---|
| 1a23ba2, before freezes had priority | Cut off at 180 s, with no figure; then 2.2 s | 50 s | 608 ms |
| f9220e5 | 2.2 s | 55 s | 399 ms |
| f9220e5 and the same seed, just after `real-rack` on that machine | 17.6 s | 93 s | 500 ms |

The last had no stolen time, and is not explained. The kernel may still have been removing 9,000 namespaces.
