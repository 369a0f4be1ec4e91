# The third release at full size

These figures are of builds up to `686155f`, and "current" means that release. [Performance](../docs/performance.md) has today's.

Runs of the whole fleet: 40,000 real host agents in 400 processes, each with its own socket and 5,000 cached
addresses, and 2 million tasks, 5 replicas and 16 routers, with the product's defaults. Nothing is extrapolated. Each column is one run of
[`perch bench`](../docs/reference/benchmark.md), and [scenarios](../docs/reference/benchmark.md#what-is-measured) defines the measures. The clock starts once the hosts have
[subscribed](../docs/reference/protocols.md#bulletins), apart from up to 0.7% of them; the herd of routers shows a fleet that has not. Every run exited 0 unless it says otherwise.

| Run | Target | Result |
|---|---|---|
| [One machine](#one-machine) | Exit 0, warm in 5 minutes, p99 stall of the worst group at most 100 ms | Met: 13 to 14 ms, warm in 41 s |
| [Across machines](#across-machines) | At most 20 ms | Met on quiet machines: 4.7 to 5.4 ms. An older build on [busy ones](#on-busy-machines) **missed in two runs of three:** 17, 21 and 24 ms, on a floor of 19 ms |
| The same, losing the leader and a router | At most 50 ms | Met: 13 ms |
| [Growth](#growth) from 1,000 to 40,000 hosts | The store's requests, bytes and CPU within 1.3 times | Met: 1.22 times at most |
| | Control bytes for each host within 1.3 times, and under 1 KB a second | Under 1 KB. **Not within 1.3 times:** they fall from 198 to 57. |
| [Herds](#herds) | Bounded queues, warm streams carry on, no host pulls the table | Met. [10,000 cold hosts](#cold-hosts) are back in 4 s, or 12 s on starved replicas, and no commit takes over 0.6 s |
| [Headroom](#on-busy-machines) | 100,000 hosts and 10 million tasks, once | Run with streams and a drain: 21 ms |

## One machine

`perch bench scenarios/kestrel.yaml --seed N`, at c9eb9f4, on an otherwise idle virtual machine with 32 AMD EPYC cores. It needs no root.
The machine is [crowded](../docs/reference/benchmark.md#a-crowded-machine), so host processes are served in rounds at least 4 ms apart. That is why a quiet round trip takes 8 ms.

| | seed 7201 | seed 7202 |
|---|---|---|
| Warm after | 41 s | 42 s |
| **p99 stall of the worst group** | 13.4 ms, `general` | 13.6 ms, `hot` |
| All stalls: median, p99, longest, in ms | 7.2, 13, 26 | 7.1, 13, 25 |
| Quiet streams, likewise | 7.6, 12, 25 | 7.6, 12, 25 |
| A move's commit: median, p99, in ms | 16, 29 | 16, 29 |
| CPU seconds: hosts, routers, store | 434, 121, 97 | 427, 119, 94 |
| Largest host process, router and replica, in MiB | 96, 138, 176 | 101, 139, 177 |

Nothing was retransmitted. With less CPU, delay rises before anything fails. These runs are of older builds:

| Machine | Exit code | p99 stall of the worst group |
|---|---|---|
| 32 EPYC cores of a busier hypervisor; three runs | 0 | 16 to 20 ms, on a floor of 13 |
| 16 of those cores, by `taskset` | 0 | 72 ms |
| 32 Xeon cores, beside builds and tests; three runs, the first with 1 s bulletin laps | 0 | 46, 56 and 82 ms |
| The same, just after another program had exhausted its memory, with the clock started before the hosts had subscribed | **1**: 431 messages took over 2 s | 525 ms |

## Across machines

The machines were AMD EPYC virtual machines at MTU 1500: one of 3 cores for each replica, one of 2 cores for each
router, 50 of 4 cores for the hosts, and one for the coordinator. No run was crowded, and clocks agreed within 7 ms.
Their network goes through tunnels that use the machines' own cores, and processors can differ in speed by up to twice.

```sh
perch bench scenarios/kestrel.yaml --seed N --key bench.key --workers "$workers" --dedicated 21
```

These are all the runs of the drain at a9efda8, on one set of machines. The last leaves out `over: 30s`, so it drains at the store's own [pace](../internal/store/driver/doc.go).

| | seed 1421 | seed 1422 | seed 1423 | 1413, without `over` |
|---|---|---|---|---|
| Warm after | 58 s | 53 s | 58 s | 57 s |
| The drain took | 30.2 s | 30.2 s | 30.2 s | 10.2 s |
| **p99 stall of the worst group** | 5.4 ms, `outbound` | 4.7 ms, `new` | 4.8 ms, `outbound` | 4.8 ms, `outbound` |
| All stalls: median, p99, longest, in ms | 1.2, 3.9, 29 | 1.3, 3.5, 28 | 1.3, 3.6, 24 | 1.3, 3.6, 27 |
| Quiet streams, likewise | 1.2, 3.3, 40 | 1.2, 3.0, 21 | 1.2, 3.3, 13 | 1.2, 3.2, 12 |
| Packets by way of a router | 0.20% | 0.20% | 0.19% | 0.20% |
| A move's commit: median, p99, in ms | 11, 24 | 11, 19 | 11, 22 | 11, 29 |
| Control bytes a second for each host | 100 | 97 | 102 | 96 |
| CPU seconds: hosts, routers, store | 670, 81, 73 | 674, 77, 71 | 675, 84, 64 | 667, 83, 66 |
| Largest host process, router and replica, in MiB | 101, 141, 179 | 96, 142, 176 | 101, 142, 177 | 103, 142, 177 |

Every move committed, every message was echoed, and nothing was retransmitted.

### On busy machines

The machines matter more than the build. These runs are of 5e18ff8, on sets of the same shape, of which three ran at once. A quiet round trip took 2 to 3 ms, and
over ten minutes the hypervisor took 3 to 585 CPU seconds from each of the hosts' machines. None was left out. The drain of the current build has not been run on such a set.

| | seed 1201 | seed 1202 | seed 1203 | 1201, `--no-events` | `scale/kestrel-failover.yaml`, 1205 | `scale/headroom.yaml`, 1211 |
|---|---|---|---|---|---|---|
| Warm after | 134 s | 144 s | 133 s | 119 s | 139 s | 320 s |
| **p99 stall of the worst group** | 23.5 ms, `outbound` | 17.1 ms, `outbound` | 21.1 ms, `outbound` | quiet: 18.8 ms, `inbound` | 13.2 ms, `outbound` | 20.7 ms, `hot` |
| All stalls: median, p99, longest, in ms | 3.1, 14, 65 | 3.0, 13, 55 | 3.1, 17, 57 | | 2.7, 11, 41 | 2.7, 18, 67 |
| Quiet streams, likewise | 3.4, 20, 177 | 3.2, 16, 59 | 2.6, 16, 69 | 2.6, 14, 73 | 2.5, 10, 47 | 2.3, 15, 502 |
| Retransmissions | 0 | 0 | 0 | 0 | 0 | 129 |
| Packets by way of a router | 0.21% | 0.20% | 0.20% | 0.17% | 0.20% | 0.14% |
| A move's commit: median, p99, in ms | 24, 59 | 24, 72 | 20, 64 | | 36, 122 | 42, 110 |
| Control bytes a second for each host | 94 | 105 | 114 | 48 | 233 | 191 |
| CPU seconds: hosts, routers, store | 1,348, 174, 111 | 1,339, 177, 109 | 1,308, 188, 106 | 1,242, 75, 31 | 1,363, 207, 106 | 2,359, 513, 139 |
| Largest host process, router and replica, in MiB | 101, 148, 199 | 115, 149, 186 | 111, 145, 186 | 109, 143, 201 | 103, 171, 195 | 127, 376, 563 |

Every move committed and every message was echoed. With the leader lost, commits paused for 346 ms. The last column has 100,000 hosts in 900
processes on 97 machines, 10 million tasks, 40 routers, 128,000 streams and a drain of 6,000 tasks.

Streams that never moved have the same tail as those that did, so the machines probably set it. Older builds, on one set at a time, gave
6.4 to 16.0 ms in four runs, and 12.8 and 22.9 ms with the leader and a router lost. The [journal](whole-fleet.md#separate-machines) has the breakdown.

## Growth

`scenarios/scale/growth-{1k,10k,40k}.yaml`, seed 1210, at 5e18ff8 on the busy machines: 20 s of 6 moves, 170 creations and 170 deletions a
second, with one stream for each host. The table and the routers are the same in all three.

| Hosts | 1,000 | 10,000 | 40,000 |
|---|---|---|---|
| Store: most requests in a second | 349 | 350 | 351 |
| Store: megabytes sent | 16.1 | 16.2 | 16.5 |
| Store: CPU seconds, of all five replicas | 39.4 | 38.1 | 46.5 |
| Control bytes a second for each host | 198 | 68 | 57 |
| Routers: megabytes sent | 20 | 31 | 62 |
| Routers: CPU seconds, of all 16 | 50 | 54 | 53 |
| A move's commit: median, p99, in ms | 35, 63 | 27, 59 | 45, 102 |
| Largest replica, set-up included, in MiB | 123 | 146 | 197 |

The control bytes fit 54 a second for each host, plus 140 KB a second for the whole fleet. The same creations, deletions and moves are
shared among more hosts, so each gets fewer.

## Herds

Each herd runs for 30 s, with 20,000 warm streams and 6 moves a second.

### Cold hosts

In `scenarios/scale/herd-hosts.yaml`, 10,000 hosts lose power and [register](herds.md#how-a-host-registers) again at one instant. The streams of their 500,000 tasks end. These are all
the runs on the quiet machines. For the last two columns, the replicas' workers ran under `taskset -c 0`, or beside six busy loops.

| Replicas have | 3 cores | 1 core | 3 cores, shared with busy loops |
|---|---|---|---|
| Seeds | 1401, 1402, 1403, 1407 | 1404, 1405 | 1406 |
| Build | 2974e2b; the last a9efda8 | 2974e2b | a9efda8 |
| **Longest commit** | 0.39, 0.41, 0.38, 0.40 s | 0.38, 0.45 s | 0.59 s |
| **Until the last host had registered** | 4.0, 4.1, 3.1, 4.1 s | 6.6, 11.9 s | 10.4 s |
| Warm streams, quiet: the worst run's p99, longest | 3.6 ms, 28 ms | 3.5 ms, 36 ms | 3.9 ms, 36 ms |
| Store: most requests in a second | 7,016 to 7,823 | 3,418, 2,550 | 3,244 |
| Store: calls and connections turned away | 182 to 674 | 4,004, 5,084 | 3,848 |
| Store: CPU seconds | 29 to 34 | 29, 38 | 38 |
| Deepest in a replica: goroutines | 3,070 to 4,575 | 2,218, 6,616 | 6,681 |
| Deepest in a router: sockets | 84 KiB | 400 KiB | 50 KiB |
| Largest replica, in MiB | 222 to 254 | 213, 300 | 305 |

Every move had an answer, and no replica or router dropped a datagram. Control traffic was about 3 KB for each host in all, and the table is 48 MB, so no host fetched it.
In set-up, all 40,000 hosts started in 11 to 16 s on replicas of 3 cores.

Hosts of 135d524 and earlier all call the leader. With that build in every role, the longest commit was 1.1 to 1.3 s on these machines, 8.9 s beside the busy loops, and
5e18ff8 had 11.5 s on the busy machines. The [journal](herds.md#commits-still-waited-for-seconds) compares them.

### Routers, and a rack

`scenarios/scale/herd-{routers,rack}.yaml`, seeds 1207 and 1209, at 5e18ff8 on the busy machines:

| | All 16 routers restart with empty disks | A rack returns after 20 s, in which 3,000 peers moved |
|---|---|---|
| Warm streams, quiet: p99, longest | 19 ms, 82 ms | 9 ms, 903 ms (some are in the rack) |
| Streams that the fault hits | New ones: 487 ms at most, once a router is back | 1.0 s at most, once the cut heals |
| Longest commit | 1.5 s | 0.07 s |
| Store: most requests in a second | 105 | 20 |
| Deepest in a replica: goroutines; socket | 85; 37 KiB | 67; 68 KiB |
| Deepest in a router: held packets; sockets | 216; 1.2 MiB | 0; 46 KiB |
| Control kilobytes for each host, in all | 26 | 4 |
| Largest host process, router and replica, in MiB | 93, 188, 197 | 91, 145, 193 |

Nothing was turned away or dropped. The rack's streams wait for their own retransmission timers, which have backed off to 1 s.
