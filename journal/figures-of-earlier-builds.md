# Figures of earlier builds

This was the page of figures up to d57cb505. [Today's](../docs/performance.md) replace it.

The number that matters is the p99 stall of the worst group of streams while a rack is drained and switched off.
[Testing](../docs/reference/benchmark.md#what-is-measured) defines it. Worse runs are included. The new code broke no promise unless that is said.

```sh
go build -o perch ./cmd/perch
sudo ./perch bench scenarios/real-rack.yaml --seed N
```

All machines are virtual, with AMD EPYC cores and Linux 7.3, and their speed drifts by up to half. "One machine" has 32 cores and ran nothing else.
Unless a section says otherwise, separate machines have 8 cores each, and are joined by tunnels at MTU 1,500. Release 0.3, 686155f, ran in turn with the new code, on the same fresh seeds.

Figures from one machine are of commit 4d14797 unless another is named. The [journal](README.md) has the profiles behind each miss.

## Containers on one machine

```sh
sudo ./perch bench scenarios/full-host.yaml --source-cores 8 --seed N
sudo ./perch bench scenarios/container-rack.yaml --seed N
```

These are of d57cb505, with seeds 9700 to 9702. The machine's memory had been touched once beforehand. Every move committed, every value was right, and the standby carried every task.
The third `container-rack` lost 1.4 cores to the hypervisor, and no other run over 0.05. The figures of 0.6 are from another day and other seeds, on Linux 6.18.

| | Target | d57cb505 | 0.6 | Result |
|---|---|---|---|---|
| **`full-host`**, 50 small containers: p99 stall, ms | 50 | 49, 41, 47 | 1,561, 3,082, 2,343 | Met; earlier builds of the same day gave 45 to 51, and once 139 |
| Drain, s | 8 | 11.2, 10.7, 10.5 | 16.6, 17.5, 17.4 | Missed |
| CPU-seconds a move: source; target | 0.3; 0.2 | 0.7; 0.7 | 1.7 to 1.9; 0.9 to 1.0 | Missed |
| [**`container-rack`**](../docs/reference/benchmark.md#containers), 100 containers and 39 GiB: p99 stall, ms | 150 | 886, 654, **2,491** | 3,306, 7,801, 3,102 | Missed |
| Drain, s | 31 | 45, 44, 54 | 61, 82, 62 | Missed |
| p99 delay of writes during a copy, ms | 50 | 223, 171, 929 | 950, 1,459, 1,933 | Missed |
| Copies sent | 1.25 | 1.12, 1.12, 1.13 | 1.15, 1.25, 1.11 | Met |
| CPU-seconds a move of 0.4 GiB: source; target | 0.5; 0.5 | 1.8 to 2.3; 2.4 to 2.9 | 3.7 to 5.2; 3.2 to 3.5 | Missed |
| Extra memory at a source, MiB | 128 | 389, 383, 327 | 530, 1,056, 421 | Missed |
| At a target | 128 | 49, 98, 52 | 183, 168, 201 | Met |

**The third `container-rack` broke the promise of 2 s,** as 0.6 did in five of its six runs. Its worst group is a redis that writes about as fast as it can be copied. At ce5fe74e its p99 was 395 to 679 ms, on other seeds.
With 8 busy loops on each host, `full-host` had a p99 of 124 to 160 ms and took 27 to 29 s, which misses both targets. [The journal](host-schedule.md) has the trials.

## A whole rack

`whole-rack` ran [on 135 machines](../docs/reference/benchmark.md#containers-on-several-machines), with 4 cores for each host. **Some lost half their time to a hypervisor, so no time here judges a target.**

| Run | Result |
|---|---|
| `whole-rack` | All 3,000 containers moved in 51 s, and the rack was switched off under traffic. Every value was right. Freezes had a median of 49 ms and a p99 of 177. |
| Its stall | The median was 59 ms, and the worst group's p99 **5,729**. A starved client's machine broke the promise of 2 s, beginning before the drain. |
| `whole-rack` again, on worse machines | The drain took 92 s. The run was stopped before its check. |
| The floor, on those machines | A p99 delay of 581 ms with nothing moving. That too broke the promise. |
| `whole-rack-failures`, four runs | **None ended** in the 2 to 3 minutes that it was given, so none was checked. The last two left one and two sources of 60. |

[The journal](whole-rack.md) has each run, and what held it up.

## Containers on separate machines

These ran [on nine workers](../docs/reference/benchmark.md#containers-on-several-machines), in turn with 0.6 on the same fresh seeds. `full-host` has 8 cores for its source, and every other host of the fleet has 4.
The network is tunnels at MTU 60,000, with a round trip of 2.6 ms and 3 Gbit/s from one machine. All hosts had the same resource limits. Every value was right, and the standby carried every task.

**All these runs but 0.6's of `two-sources` had a machine that lost 10 to 46% of its time to a hypervisor,** so they show the size of the gain, and cannot judge a target of 50 ms.
With nothing moving, the worst write of a connection in 2 s had a p99 of 13 to 158 ms.

| Scenario and target | Nodes | p99 stall, ms | Drain, s | CPU-seconds a move: source; target |
|---|---|---|---|---|
| `full-host`: 50 ms; 8 s; 0.3 and 0.2 | ce5fe74e, older processors | 307, 189, 186 | 20, 18, 22 | 0.9 to 1.0; 0.8 to 0.9 |
| | 0.6 beside it | 6,833, 10,471, 12,617 | 35, 34, 42 | 2.5 to 2.8; 1.2 to 1.4 |
| | c410d365 | 150, 253, 77 | 25, 22, 16 | 0.7 to 0.8; 0.7 to 0.8 |
| | 0.6 beside it | 9,278, 7,830, 9,238 | 40, 29, 36 | 2.1 to 2.4; 1.1 to 1.3 |
| `two-sources`, a thirtieth of `whole-rack`: 50 ms; 45 s | ce5fe74e, older processors | 593 | 77 | 1.4; 1.5 |
| | 5f0bde79 | 296 | 29 | 0.8; 0.9 |
| | 0.6, not beside either | 17,303 | 53 | 1.9; 1.1 |

Every target for the stall is missed, and 0.6 breaks the promise of 2 s. [The journal](separate-machines.md) has every run, and what binds.

## What the fixes of 0.6 cost

The sections below measure 0.5 and earlier, unless they name a later commit. Here 0.5 and 0.6 ran in turn on one machine, three times each, and every promise held.
The drains are of commit fd02ba3, with seed 7302. The [single moves](#one-move) are of 18f9d97, and give a client's longest wait as the median of 5 moves.

| Figure | 0.5 | 0.6 |
|---|---|---|
| `rack-drain`, s | 1.3, 0.8, 1.1 | 1.2, 1.1, 1.1 |
| Its p99 stall, ms | 9.1, 8.7, 4.8 | 6.3, 7.3, 7.3 |
| `real-rack`, s | 23, 25, 23 | 32, 31, 33 |
| Its p99 stall, ms | 119, 123, 206 | 100, 80, 145 |
| A small redis under containerd, ms | 69, 74, 66 | 80, 77, 74 |
| Under Podman | 87, 76, 76 | 99, 86, 90 |
| Under `perch run` | 53, 51, 50 | 65, 57, 57 |
| With 1,000 connections, under containerd | 117, 123, 107 | 122, 118, 118 |
| A JVM of 200 threads, under containerd | 334, 297, 328 | 377, 381, 392 |

Against 0.6, 7aaef6bb and d57cb505 gave `rack-drain` a p99 of 6.4, 6.5 and 8.0 ms, against 12.4 and 6.7. One run each of `real-rack` gave 126 ms in 27 s, against 104 in 26.
`kestrel` was cut short for both. So was one `rack-drain` just after that, and the next run of 0.6 stalled for 7 s; the cause is not known.

`real-rack` is slower since its 180 agents [share one kernel's list of netlink sockets](bugs/link-watchers-stall-a-racks-drain.md). On a busy machine it can run out of time.

## Real containers

| Work | Target | p99 stall, ms | Drain, s | Result |
|---|---|---|---|---|
| **`real-rack`**: 3,000 TCP tasks, on 61 machines | 25 ms; 10 s | 38.8, 25.1, 19.8 | 8.3 to 8.4 | Stall met once |
| The same, with 50 busy loops on each | 200 ms; 30 s | 189, 145 | 8.3, 8.4 | Met |
| The same on one machine | 25 ms; 20 s | 88, 75, 75 | 14.6 to 15.6 | Stall missed |
| `heavy-rack`: states of 32 MiB | 100 ms; 5 s | 88, 106, 109 | 4.1 to 4.7 | Stall met once |
| 50 redis servers off one host, by CRIU | 100 ms; 2 s | 170, 165, 213 | 2.4 to 3.1 | Missed |

The rows on 61 machines are of commit 509113f. There the worst group is 20 connections that each send 400 messages a second, and no other group passed 19 ms.
On one machine, 180 hosts share the cores and one kernel, and the tasks with the most connections decide the stall.
The redis row is `PERCH_MEASURE=50 go test ./tests/namespaces -run RedisDrainSpeed -v`, on 24 cores of a busy machine. In a faster hour it gave 105 to 127 ms.

### One move

A client's longest wait in ms: the median of 5 moves, or 11 for the first row, with the worst in brackets. CRIU carried them, and the [journal](standby.md) has a standby's figures. Commit 74b8404, with both hosts on one machine and no delay between them.

| Server | Target | containerd | Podman | `perch run` | 001af0c, containerd | Result |
|---|---|---|---|---|---|---|
| A small redis | 75; 50 for `perch run` | 72 (91) | 82 (102) | 44 (57) | 259 | Medians met, but for Podman |
| With 1,000 connections | 75 | 117 (131) | 130 (137) | 106 (117) | 607 | Missed |
| With 10,000 | 300 | 380 (470) | 864 (956)§ | 705 (854)§ | 5,300§ | Missed |
| A JVM of 200 threads | 150 | 363 (389) | 294 (370)§ | 268 (312)§ | 817 | Missed |

§ On three cores of a busy machine, where containerd gave 896 and 296.

As root: `go test ./tests/containers -run XXX -bench Stall -benchtime 5x`. The [journal](freeze.md) says what binds each row.

## Large tasks

A redis of 1,000-byte values moves between two agents of one machine, by TLS over loopback, under 20,000 random writes a second. The stall is the longest that any write waits.

```sh
sudo go test ./tests/containers -run XXX -bench 'LargeRedis/^1024MiB' -benchtime 5x   # -writes 0 saturates it
```

| Work | Target, ms | Stall, ms | Freeze, ms | Sent, over its size |
|---|---|---|---|---|
| 1 GiB, a program | 50 | 62, 59, 56, 65, 44 | 40 to 59 | 1.17 to 1.35 |
| 1 GiB, under containerd | 75 | 119, 120, 80, 73, 69 | 63 to 115 | 1.17 to 1.26 |
| 1 GiB, a program that is saturated and throttled | 75 | 69, 66, 89 | 46 to 67 | 2.3 to 2.7 |
| 4 GiB, a program | 50 | 128, 141, 167 | 57 to 66 | 1.20 to 1.30 |
| 4 GiB, under containerd | 75 | 155, 170, 148 | 77 to 96 | 1.18 to 1.29 |
| 32 GiB, under containerd, at 10,000 writes | | 183 | 146 | 1.13 |

With its memory copied in the freeze, the redis of 1 GiB stalled for 4.8 to 7.3 s. Each row had ten or twelve cores, beside two others, but the last had three of a busy machine.
In the rows of 4 GiB the cores waited for their hypervisor for a fifth of their time, and the longest stalls came before the freeze.

## Go tasks

| Scenario | Target | p99 stall, ms | Drain, s | 686155f: ms; s | Result |
|---|---|---|---|---|---|
| `rack-drain`‡ | No worse | 27, 11, 16, 6, 32 | | 7, 4, 11, 13, 3 | Missed |
| `busy-rack`† | 10 ms, or 1.5 times the floor; 1 s | 21, 36, 32 | 0.7 | 18,000 to 25,000; never | 10 ms missed; under the floor |
| `hogged-rack` | 15 ms; 1 s | 18, 22, 17 | 0.74 | | Stall missed |
| `bulk-rack`, beyond the freeze | 100 ms; 4 s | 87, 74, 51 | 1.4 to 1.6 | 2,813, 754, 1,288; 5 to 10 | Met |
| `ten-racks` | 4 s | 18, 8, 13 | 4.9 to 5.5 | 395, 5, 4; 12.3 to 14 | Missed |
| `kestrel`: 40,000 hosts, 25 s, no `over` | 1.5 s | 59, 26, 37 | 1.48 to 1.75 | 26, 21, 23; 10.2 | Time met once; stall worse |
| `evacuate`: 100,000 tasks, one run | 30 ms; 20 s | 27 | 19.9 | | Met |
| `busy-rack` on six cores, far beyond capacity | 5 s; no loss | 11,000 to 14,000, so past the promise | 8.2 to 9.4 | | Time missed; nothing lost, in 204 MiB |

‡ Commit 9ac939e, in turns with 686155f, on 32 virtual cores from which the hypervisor took 3 to 30 s of CPU in each run. The first working version, tagged `baseline`, gave 203 ms when last measured.

† Commit 9beafba.
The floor is the p99 with `--no-events`, 58 to 61 ms. It includes the start of the traffic, so it is a lenient bar.

`busy-rack` gives each drained host 200,000 messages a second, and that is the most that we claim for a host. On eight machines it held at 80,000.
At 200,000, which their links do not carry, it broke the 2 s promise and left 6 of 100 moves unfinished.

These ran on 24 cores of a machine whose other cores were busy. The target was to be no worse than 686155f, which most of them miss.

| Scenario | p99 stall, ms | 686155f | Hosts' CPU against 686155f |
|---|---|---|---|
| `failover` | 16.6, 9.3, 9.0 | 5.8, 5.7, 6.0 | +5 to 14% |
| `rack-crash` | 13.1, 10.0, 9.0 | 12.6, 24.5, 3.0 | +12 to 16% |
| `quorum-loss` | 4.7, 17.7, 6.0 | 3.1, 7.7, 4.7 | +13 to 22% |
| `double-move` | 292, 245, 243 | 245, 301, 244 | Level |
| `router-faults` | 9, 22, 26 | 15, 16, 107 | +11 to 34% |
| `routers-cut` | 207, 211, 207 | 208, 215, 756 | +15 to 34% |

## The present scheduler of drains

The other figures for these scenarios are of an earlier, fixed pace. These are shortened scenarios on one machine, one run for each figure, of builds a little earlier than the last tuning of [the limits](../docs/reference/drains.md#pace).
[The journal](drain-scheduler.md) has each step.

| Work | Target | p99 stall, ms | Drain, s | What binds |
|---|---|---|---|---|
| Two of `real-rack`'s sources | 10 ms; 1.5 s | 8.9 | 1.25 | `rest` |
| `rack-drain` | 4 ms; 0.4 s | 9.2, 9.9; before, 7.5 to 10.1 | 0.79, 0.76; before, 1.2 | `network`, and 0.27 s of bulletins and quiet |
| A rack of `kestrel` | 0.75 s | 29 | 1.7 | The same, with 0.65 s |
| The same, losing the leader and a router | 50 ms | 38 | 3.7 | `network`, `routers` |

## The whole fleet on twelve machines

These have 40,000 hosts, but for `ten-racks`. They are of commit 07e2adb, or its parent where starred. A single move's commit should have a p99 of 150 ms.

| Work | Target | Drain, s | p99 stall, ms | Single moves, ms |
|---|---|---|---|---|
| `kestrel` without `over`, six runs | 1.5 s | 1.41 to 1.56 | 24 to 62 | 231 to 335 |
| `evacuate` | 10 s | 12.7*; 19.3 while profiled | 25 | 98*; 164 |
| The same at 686155f | | 18,318 tasks in 61 | 16 | |
| Losing the leader and a router | 15 s; 50 ms | 20.9 | 28 | 625 |
| Just after all routers restart | | 46.9 | 26 | 503 |
| With a quarter of the routers | | 29.4 | 39 | 359 |
| `ten-racks` | 4 s | 5.2*; 5.3 | 7*; 37 | |

When 10,000 hosts start at once, the last serves after 3.9 s, against 2.2 s at 686155f. After a burst of seven times the usual traffic, retries kept some links full, and 7% of messages broke the 2 s promise.

## Beside other overlays

```sh
cd benchmarks/overlays
sudo ./rig.py perch drain --perch ../../perch >>runs.jsonl   # or: steady; evpn; ovn --ovn-finish off-first
./table.py runs.jsonl
```

The rig moves the attachments of 50 TCP tasks off one of twelve machine namespaces. These runs had 24 cores, and the build of the 61 machines.

| System | p99 stall, ms | Connections that waited for a TCP timer |
|---|---|---|
| Perch | 4.4, 5.2, 4.5 | 0 of 150 |
| BGP EVPN (FRR 8.4.4) | 209, 211, 213 | 150 |
| OVN 23.03.1, source stopped first | 207, 4.0, 3.1 | 1 |

| Steady traffic | Round trip, µs | One TCP stream, Gbit/s | Eight | Small packets, thousands a second |
|---|---|---|---|---|
| Perch | 107 to 109 | 8.7 to 9.3 | 36 to 38 | 1,030 to 1,110 |
| Kernel VXLAN, unencrypted | 93 to 108 | 12 to 17 | 96 to 99 | 240 to 250 |
| wireguard-go | 440 to 470 | 5.7 to 5.8 | 4.3 to 4.6 | 79 to 81 |

Every target here is met, except half of OVN's best stall.

## Busy services

`sudo ./rig.py SYSTEM services` runs real servers over `perch`, `flood` (unencrypted kernel VXLAN) or `wireguard`. Client, server and both hosts share four cores, at MTU 1,500.
Rates are shares of VXLAN's, and medians of four runs.

| Work | VXLAN, thousands a second | wireguard-go | Release 0.4 | Perch | Target |
|---|---|---|---|---|---|
| pgbench, one client | 4.5 | 0.40 | 0.84 | 0.84 | No worse: met |
| pgbench, 16 clients | 22.3 | 0.47 | 0.68 | 0.65 | 0.6: met |
| nginx, 600 bytes | 40.9 | 0.35 | 0.51 | 0.61 | 0.7: missed |
| A connection for each request | 14.9 | 0.28 | 0.36 | 0.36 | 0.6: missed |
| nginx, 100 KB | 27.9 | 0.12 | 0.14 | 0.16 | 0.2: missed |
| A one-way UDP flood | 82 | 0.81 | 4.1 | 4.1 | No worse: met |

Agents poll while a client waits for each answer, which takes up to a core on each host. `perch host --no-busy-poll` turns that off.

With 1% of datagrams lost, `scenarios/lossy-tcp.yaml` had a p99 stall of 19 ms, and 31 ms in its worst group, in one run on 28 cores.

## Gateways and names

These ran on 24 cores of a busy machine, by `go test ./tests/namespaces -run OutsideConnections -v` and `tests/namespaces/gateway-speed.sh`.

| | Task to task | Through a gateway |
|---|---|---|
| Longest stall as CRIU moves the server, ms | 96, 92, 98 | 95, 92, 98 |
| Longest stall as the client changes host, ms | 3.5, 2.9, 3.0 | 3.1, 2.3, 3.1 |
| Longest stall as one of two gateways is killed, ms | Under 2.4 | 33 to 213, usually over 200 |
| Round trip, µs | 49 to 61 | 54 to 59 |
| One stream; eight, Gbit/s | 4.7 to 5.2; 25 to 28 | 4.0 to 6.1; 20 to 25 |

A router with 2 million names answers about 85,000 outside lookups a second, and starts in 0.7 s. [The journal](names.md) has the method.

## Beside etcd

These were measured for release 0.3, on one machine, by `go run . spread`, `writes` and `table` in `benchmarks/`.
[The journal](third-release-beside-etcd.md) has every run.

| | Perch | etcd 3.7.5 |
|---|---|---|
| A change reaches 1,000; 10,000; 40,000 hosts, p99 ms | 43; 99; 98 | 28; 39; 13,900 |
| Creations a second, singly; in batches | 59,000; 1,274,000 | 23,000; 122,000 |
| A replica's memory with 2 million tasks, MiB | 177 to 186 | 805 |
| A router's, MiB | 133 to 143 | |
