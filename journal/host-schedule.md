# A host's schedule

## The problem

`container-rack` had a p99 stall of 2.5 to 4 s, and `full-host` 1 to 2 s, though no task stalled for 0.7 s alone. Saving CPU had shortened no stall, since more moves took up the room. Three things were wrong.

- **Nice counts only within a cgroup.** A freeze makes the task's own threads run, and CRIU restores inside the container. All containers together had the weight of one thread of one preparation.
- **The limiters learn from lengths,** and a JVM's freeze is five times a redis's even alone. That hid contention, so up to six tasks were frozen together.
- **The store went by address,** so the largest task could start last.

Unless a table says otherwise, each figure is one run on an otherwise idle virtual machine of 32 AMD EPYC threads, with the scenario's own seed. One run shows only large differences.
Stalls are each group's p99 in ms, "copy" is the p99 delay of writes during a copy, and "stolen" is in cores. No checked value was wrong in any run.

## Weights

| Question | Chosen | Otherwise |
|---|---|---|
| How a mover changes rank | It has a cgroup of its own from its start, and rewrites that one's weight. | Joining a shared cgroup for freezes waits for an RCU grace period, which is longer than a standby's freeze. Goroutines cannot be kept to a thread's cgroup. |
| Where that cgroup is | At the top | Under a common parent, a freeze would have to raise the parent, and so every preparation. |
| A preparation's weight | A quarter of the heaviest top-level cgroup's | A constant would be under 1% of `kubepods` on 32 cores. `cpu.idle` has no floor. |
| Which of the task's cgroups rise | Its top one, and each parent below the top level | The top level holds the busy neighbours too. CRIU would carry the weight of a cgroup inside the container to the target for good. |
| What counts as a freeze | All from the task's turn, each scan of its page tables, the opening of its userfaultfd, and a throttle | The task can wait for the mover in each. Copying pages takes the same lock, but only briefly, and stays light. |
| Undoing after a kill | The usual weight is an extended attribute of the raised cgroup. The mover's cgroup lists those, and is locked while it lives. | A file would outlive its cgroup. Counting a parent's users needs a lock that others could hold, so whoever raises one lowers it. |

The raised weight is an odd number, so a weight that the owner sets in a freeze is left alone, and aborts the move as any change of limits does.
`containerd/cgroups` was not used: its managers have nothing for these few files, and would link D-Bus into every mover. The package uses `procfs` and `mountinfo`, as the code that it replaces did.

`full-host` by CRIU, with 8 cores for the source:

| | JVM | redis | memcached | Copy | Drain, s | Stolen |
|---|---|---|---|---|---|---|
| Each task alone: one preparation and one freeze | 553 | 134 | 132 | 6 | 57.4 | 0.0 |
| No weights† | 2,066 | 1,645 | 323 | 59 | 25.4 | 2.2 |
| Weights alone† | 1,857 | 1,886 | 337 | 19 | 27.3 | 2.0 |
| Weights, and one freeze at a time | 750 | 343 | 442 | 29 | 19.7 | 0.0 |
| 8 busy loops on the source, two freezes and four preparations: no weights | 2,196 | 581 | 511 | 166 | 20.9 | 0.0 |
| The same with weights | 607 | 315 | 235 | 47 | 29.3 | 0.0 |

**So weights by themselves protect running tasks, and a host that is full. They did not shorten the worst stall on an idle one.** That took admission.

† These two ran side by side on 16 threads each, which was a mistake: all else had 8 threads, and every stall was long. Six more such runs tried the variants, and could not tell them apart:
with two freezes the JVMs had 2,418; with no top-level cgroup raised 1,208; with none of the task's 1,509; with preparations at a thirty-second 1,427; with scans left light 1,452.
On two cores with four loops, a small drain gave the JVM and redis 684 and 314 with no weights, 462 and 202 with the top level raised, and 377 and 122 without. So the top level stays as it is. The gain from hurrying scans is argued, and not measured.

With loops on every host, and five targets sharing two cores, weights made small tasks worse (memcached 1,469 against 593). The benchmark's machines are themselves sibling cgroups, and no weight inside one reaches past that.

## Admission

Go tasks keep the limiters, which suit thousands of like freezes. For tasks that have a size, `handoff/admission.go` imposes the limit.

`full-host` by CRIU, as above, all with weights:

| Freezes | Preparations | JVM | redis | memcached | Copy | Drain, s | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | The limiter's: 4 or more | 750 | 343 | 442 | 29 | 19.7 | 0.0 |
| 2 | 8 | 1,410 | 882 | 1,014 | 81 | 19.6 | 2.2 |
| 2 | 2 to 8, while a quarter of the cores are idle | 777 | 219 | 179 | 25 | 14.0 | 0.5 |
| **2** | **2 to 8, while half are** | **607** | **154** | **133** | **10** | **14.1** | 0.0 |

The last is within 1.15 times what each group stalls alone, and no slower. More preparations than the cores can take make a drain longer, and not shorter.

- **Threads are not counted.** Each mover and each frozen container has the same weight however many threads it has, and a source freezes one standby at a time.
- **A hard writer takes the next turn,** since its rounds cost the link while it waits. **The largest start first,** at the store and at the source. Neither was measured by itself.
- **Wrong guess:** that a full link dropped the tasks' packets. The sources' queues dropped none, and neither did their agents' sockets.

### With the standby

`full-host`, with 8 cores for the source. The eight Node containers went by CRIU after two aborted tries each, for a bug that has since been fixed. They are left out of the stalls, and lengthen the drains.

| | JVM | redis | memcached | Copy | Drain, s | Stolen |
|---|---|---|---|---|---|---|
| One preparation at a time | 41 | 28 | 28 | 7 | 36.1 | 0.0 |
| **More while half the cores are idle** | **64** | **27** | **35** | **10** | **13.9** | 0.1 |
| More while a quarter are | 127 | 55 | 47 | 27 | 12.9 | 0.7 |
| Half, with 8 busy loops on the source | 359 | 84 | 63 | 50 | 28.7 | 0.0 |

With loops the drain takes twice as long, as it should, but the stalls are far over 1.25 times the idle host's. No freeze then took over 181 ms, and the p99 delay *before* the drain was 186 ms: a running task waits behind its busy neighbours, and Perch does not weigh tasks against each other.

## Why writes wait during a copy

This is not fixed, and [copy-speed.md](copy-speed.md) has later trials. `container-rack`, with all hosts on the same 32 threads:

| Engine; freezes; preparations | Worst group | JVM | redis | Copy | Drain, s | Copies | Stolen |
|---|---|---|---|---|---|---|---|
| CRIU; 2; the limiter's‡ | 6,898 | 6,827 | 6,498 | 2,618 | 131 | 1.38 | 3.4 |
| CRIU; 4; 2 to 8 while a quarter are idle‡ | 1,797 | 1,797 | 1,619 | 1,116 | 96 | 1.17 | 3.3 |
| CRIU; 1; 2 | 1,512 | 1,306 | 541 | 325 | 59 | 1.12 | 0.2 |
| CRIU; 2; 2, and no throttle | 1,370 | 1,370 | 638 | 601 | 54 | 1.13 | 0.0 |
| The standby refused for all; 2; as chosen‡ | 2,051 | 1,362 | 907 | 212 | 86 | 1.25 | 0.8 |
| The standby for 86 of 100; as chosen | 988 | 443 | 203 | 279 | 63 | 1.32 | 0.3 |

‡ Each was its machine's first run, and all such runs were slow, probably because the hypervisor had yet to supply the memory. The first two lost a tenth of their CPU, and say nothing of speed. For the last row, the memory was touched beforehand.

Most slow writes are one container's: the redis of 4.6 GiB that takes 20,000 a second. It was moved alone too, on an idle machine.

| That redis | Alone | In the drain |
|---|---|---|
| Its first copy | 540 MiB/s | 180 MiB/s |
| Writes that waited over 50 ms in its copy | 7,000 | 298,000 |
| Its freeze; its stall | 87; 710 | 227; 988 |

- **It dirties pages about as fast as one stream sends them,** so its rounds stop shrinking at 170 MiB, and the throttle rises to 90%.
- **A throttle does not slow a server's clients.** At 50 and 75% its rounds hardly shrank, since it caught up between holds. At 90% they shrank, because a backlog grew. That backlog is most of its stall.
- **Wrong guess:** that the throttle was the whole cause. With none, 402,000 of its writes were slow, and the stall was 1,335 ms.
- **The agents take the machine.** In the drain seven threads of agents were at 100%, and 18% of the machine was idle, on threads that share cores. Containers that were not moving waited too. The agents carry every copy's cipher at their own top priority, beside the packets, where no weight reaches it.

A move there costs 2.9 CPU-seconds at its source and 3.9 at its target, for 0.4 GiB on average. So the cure is a cheaper and faster stream, outside the agent. At the link's rate this redis would need no throttle.

One small change was kept. The throttle judged rounds by the rate of the first copy, which shares the link, and so held the redis of 9 GiB by 90% to shorten rounds of 30 ms. It now takes the better of that rate and the latest.
That gained nothing that could be seen: the same redis was still throttled, from rounds of 47 MiB and 156 ms. The source's agent now logs the running time that a throttled task has lost.

## Against 0.6

ce5fe74e and the nodes of 03d60170 ran in turn under the same benchmark, on fresh seeds. This has all of the release's changes, and not only the schedule's. [Figures of earlier builds](figures-of-earlier-builds.md#containers-on-one-machine) has later totals.

| `container-rack`: p99 stall, ms | ce5fe74e | 0.6 |
|---|---|---|
| The busy redis | 481; 395; 679 | 2,072; 6,933; 2,942 |
| SQLite | 562; 115; 670 | 521; 1,961; 970 |
| Node | 156; 148; 419 | 1,381; 3,093; 1,387 |
| The redis of 9 GiB | 192; 374; 169 | 3,306; 7,801; 832 |
| JVM | 146; 281; 190 | 1,709; 3,352; 3,102 |
| Small redis servers | 141; 211; 290 | 2,316; 5,213; 2,275 |
| The median freeze | 51; 54; 54 | 520; 1,893; 594 |
| The longest freeze | 162; 273; 404 | 2,317; 5,179; 2,979 |
| Stolen | 0.06; 0.21; 0.06 | 0.40; 0.63; 0.11 |

In `full-host` the JVMs had 39, 50 and 40 ms, against 41 alone in an earlier run, and no other group passed 31. So no group stalls for over 1.5 times what it does alone there. In `container-rack` that does not hold: a small freeze takes about 20 ms alone, and 54 in the drain.

Two figures are not explained. In two runs SQLite's stall was longer than any freeze, so it comes from something else, perhaps the disk that all hosts share. And a source once held 1,580 MiB beyond its tasks.

## Kubernetes

The agent's cgroup has the weight that it has under systemd. `parallel` was 2, and is now only an upper bound of 64, so the agent's admission decides. Neither was timed.

## Trials that gained too little

`full-host` with 8 cores for the source, three runs each. At most 0.2 cores were stolen, but for one run with 0.44. The first six rows share their seeds.

| Policy | p99 stall, ms | Drain, s | Copy |
|---|---|---|---|
| **More preparations while half the cores are idle** | 50, 47, 48 | 11.0, 10.3, 10.7 | 10 to 12 |
| While a quarter are | 74, 62, 63 | 8.3, 8.2, 9.2 | 10 to 16 |
| Half, and all copies pause during any freeze | 50, 47, 55 | 11.2, 10.0, 10.9 | 8 to 11 |
| Half, and preparations have `cpu.idle` | 50, 46, 47 | 11.9, 11.2, 12.2 | 8 to 9 |
| A quarter, with `cpu.idle` | 47, 52, 56 | 9.5, 9.4, 10.1 | 8 to 9 |
| An eighth, with `cpu.idle` | 57, 48, 60 | 9.1, 8.5, 9.4 | 9 to 11 |
| A third, on a later build, where half gave 45, 139 and 51 | 58, 88, 66 | 10.2, 8.6, 9.3 | 13 to 16 |

None meets both targets. The stall is mostly a JVM's freeze, which is 41 ms alone. `cpu.idle` would also need a floor for busy hosts. Each trial was a few lines, and they were not kept.
Twelve runs of `two-sources` on separate machines could not tell these apart, for stolen time. Starting without the survey's second did not shorten this drain, since the survey needs the same cores.

"Raise a task's cgroup while it is stopped to open its userfaultfd" was meant for busy hosts. With 8 loops on each, the p99 was 105, 188 and 170 ms with it, and 124, 157 and 160 without. A later commit removes it.
There the median freeze is only 24 to 30 ms, against 21. The p99 delay before the drain is already 20 to 65 ms, and the drain takes 2.6 times as long.

## Not done

- One large copy at a time, against two.
- The weights under version 2. The test machines have the `cpu` controller only under version 1.
