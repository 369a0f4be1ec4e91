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
