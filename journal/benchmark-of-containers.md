# Making the benchmark of containers able to judge a drain

Sources can have their own cores, hogs run beside containers, nodes can run another release, and the report has a move's CPU and the floor.
**Containers still do not run under `--workers`,** so `whole-rack` parses and is refused.

## Choices

- **A cpuset for a source, not an affinity.** A process can widen its affinity. With the cpuset taken out, the test's process asked for every core and got all 4.
  The benchmark makes the load itself, so it pins its own threads to the other cores. Under cgroups of version 2 this needs the cpuset controller below the benchmark's cgroup, and is refused without. Only version 1 was run.
- **A move's CPU is the machine's, less rates measured before the drain.** Taking off the containers' cgroups as they stand at the end is simpler, but would hide what a move does inside a task's cgroup.
  So each container's rate is taken off at the source until its move ends, and at the target after. The agent's work on traffic follows the containers, shared by their writes. The idle rate is that of the empty targets.
  A source's counter is read before its power is cut, since its cgroup then goes.
  The weakness: a frozen or starved task uses less than its rate, so the cost comes out low, and a JVM that still compiles before the drain has the same effect.
- **Each hog has a cgroup beside the containers'.** One cgroup for all the loops would weigh as much as one container, however many they were. Their time is taken off exactly.
- **The delay is on the switch's ports,** which each packet leaves once. Only the refusal has been run, on a kernel without netem. The rule itself has never carried a packet.
- **A move's `engine` is typed and empty.** The product reports none yet.

## Figures

One run each, with 2 cores for the source and 2 for all else, on a machine that ran other work. They show that the meter works, and are no result.

| Run | Source, CPU-s a move | Target | Floor, p99 ms | Worst p99 stall, ms |
|---|---|---|---|---|
| 4 redis of 16 MiB | 1.10 | 0.69 | 4.6 | 1,188, while a test looped on the same cores |
| The same, with 2 hogs on each host | 1.16 | 0.64 | 4.5 | 516 |
| The same without hogs, on nodes of 0.6 | 1.23 | 0.81 | 2.0 | 425 |
| `full-host --scale 0.1` | 1.29 | 0.75 | 5.6 | 545 |

The sums, 1.8 to 2.0 s, agree with the earlier finding of about two CPU-seconds for a small move, and hogs hardly change them.

## What workers need

None of this is begun.

- `site` reaches machines through `/proc` and their disks. It needs one typed interface for a machine's part, with a local and a remote form.
- Streams and their checks must run on the client hosts' machines, with measured offsets between the clocks.
- Addresses come from one /24, `byID` and `named` search lists, and the meter reads every container's cgroup on every host each 100 ms.
- The coordinator must supply the images, and something must pack a worker's programs.
- `--interrupt` strikes one target or the leader. Losing a router too needs `kill` events.
