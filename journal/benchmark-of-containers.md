# Making the benchmark of containers able to judge a drain

Sources can have their own cores, hogs run beside containers, nodes can run another release, and the report has a move's CPU and the floor.
Containers run under `--workers` too; [separate-machines](separate-machines.md) has the first figures from there.

## Choices

- **A cpuset for a source, not an affinity.** A process can widen its affinity. With the cpuset taken out, the test's process asked for every core and got all 4.
  The benchmark makes the load itself, so it pins its own threads to the other cores.
- **A move's CPU is the machine's, less rates measured before the drain.** Taking off the containers' cgroups as they stand at the end is simpler, but would hide what a move does inside a task's cgroup.
  So each container's rate is taken off at the source until its move ends, and at the target after. The agent's work on traffic follows the containers, shared by their writes. The idle rate is that of the empty targets.
  A source's counter is read before its power is cut, since its cgroup then goes.
  The weakness: a frozen or starved task uses less than its rate, so the cost comes out low, and a JVM that still compiles before the drain has the same effect.
- **Each hog has a cgroup beside the containers'.** One cgroup for all the loops would weigh as much as one container, however many they were. Their time is taken off exactly.
- **The delay is on the switch's ports,** which each packet leaves once. The test machines have no netem, so no test covers it. In an emulated guest with Debian's Linux 6.1, a delay of 50 ms on three workers gave writes a median of 111 ms.
- **Under cgroups of version 2 alone, no container could start.** That guest showed it. `ctr` sets a weight, and a cgroup with processes cannot give its children a controller.
  Now the benchmark and each machine's own processes step aside into leaves. The other way, to make machines under the root cgroup, would escape the caller's limits.
  A drain with a cpuset and a hog then ran in the guest, and left no cgroup. No test covers this either.

## Figures

One run each, with 2 cores for the source and 2 for all else, on a machine that ran other work. They show that the meter works, and are no result.

| Run | Source, CPU-s a move | Target | Floor, p99 ms | Worst p99 stall, ms |
|---|---|---|---|---|
| 4 redis of 16 MiB | 1.10 | 0.69 | 4.6 | 1,188, while a test looped on the same cores |
| The same, with 2 hogs on each host | 1.16 | 0.64 | 4.5 | 516 |
| The same without hogs, on nodes of 0.6 | 1.23 | 0.81 | 2.0 | 425 |
| `full-host --scale 0.1` | 1.29 | 0.75 | 5.6 | 545 |

The sums, 1.8 to 2.0 s, agree with the earlier finding of about two CPU-seconds for a small move, and hogs hardly change them.

## On workers

### The network

A worker has one address, and may hold several hosts. A network of virtual machines also drops packets to any other address.

| Option | Why not, or why |
|---|---|
| Nodes share the worker's network, a port each, as the streams' benchmark and the first rig did | No limit, delay or byte count for each link. A silent kill needs rules in the worker's own firewall. That is a second network to write. Not built. |
| A namespace for each node, with the worker's address, and ports steered to it | Agents announce the address that they listen on, and two on one worker must reach each other. It changes the worker's routing. Not built. |
| **A switch on each worker, joined by VXLAN** | The same machines, links, counters and kills as on one machine. The worker's own namespace gets one UDP socket. It costs 50 bytes a packet. |

The tunnel and the bridge do not change the result. `full-host` on 0.6 gave 4.5 s, a drain of 25.9 s and 1.9 CPU-seconds a move. The rig, on the bare network, had given 4.3 to 7.1 s, 25.5 to 25.9 s and 2.

Neighbours and the switches' ports are static. With ARP, 140 machines can need 20,000 entries in a table that holds 1,024 for the whole kernel, and a dead machine's packets are flooded to every other link's counter.
So a dead machine no longer causes "no route to host" after some seconds, on one machine either. It is silent, as the scenarios' page asks.

The coordinator calls the store from a machine of its own, behind its own switch, so it needs root. The other way was to pass seven of the client's calls, and the drain's events, through a worker.

### One form of each operation

An operation is a method of `site` with one argument and one result. `part.go` lists them. In this process it is a plain call, and on a worker it is encoded, with the types checked at both ends by the compiler.
A Go interface with a remote twin would have been 18 methods written three times.

### What is sent

A worker is sent the scenario, numbers and keys. Images, commands and binaries come from its own machine or pack, so the coordinator only compares their digests.
A scenario's names become arguments of `ctr`, so the worker checks them again.

A container's last values are not sent either. They follow from the seed and the number of writes on each connection, so its host replays them. That also removed the state that streams shared.

Writes' times are sent whole, so stalls are computed by the same code everywhere. With made-up times for 65 s of `whole-rack`, 13,200 connections had 11.3 million writes.
They were 164 MiB on the wire, and the coordinator judged them in 0.4 s and 486 MiB. Its ten minutes' limit would take about 4 GiB.

The widest real run had 81 nodes on eight workers as processes, 60 small containers, and lost the leader, a router and a target. Set-up took 15 s.

### The pack

The pack's tools have their loader and libraries in it, by `patchelf`, so it works at one path only. A wrapper that runs the loader would move freely, but runc starts `/proc/self/exe`. It is 570 MB, most of it images.

## Can the client see a stall of 5 to 50 ms?

- **It is open-loop.** A test on a virtual clock freezes a server for 5, 20 and 50 ms, with no buffer between them. Every write keeps its time, and the stall is within 1 ms of the freeze.
- **Writes sample a freeze.** A connection sees one only if a write falls in it, and then sees what is left of it. `whole-rack`'s send about 15 a second, so three in four miss a freeze of 20 ms.
  If all freezes are alike, the p99 is short by only 0.01 over the rate, which is 0.7 ms. The median says little. A few long freezes are understated, by 15 ms if they are one in twenty, so read `freeze_ms` too.
- **A stall is the worst write of a whole move and 2 s more,** so it is never below `quiet_ms`. That is 3 to 6 ms on a calm machine.
- **The client's own timers** are now in the report, as `client_late_ms`. Its p99 is 4 to 5 ms on four busy cores, and 74 to 85 ms when 24 hosts saturate them. Stalls of 5 ms need cores that the client has to itself.

A wrong guess was that the client waited behind the agents' priority. At their nice value of -20 the p99 was 4.7 and 5.5 ms against 4.7 and 5.2, and on saturated cores 91 and 129 against 85 and 74.
A slice of 100 µs as well gave 63 and 50. That mends nothing, so neither was kept.
