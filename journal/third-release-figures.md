# The figures of the third release

These figures are of builds up to `686155f`, and "now" means that release. [Performance](../docs/performance.md) has today's.

The number that matters is the p99 stall of the worst stream group while a rack is drained and switched off.
[Scenarios](../docs/reference/benchmark.md#what-is-measured) defines it. This page covers fleets of up to 10,000 hosts; [scale](third-release-at-scale.md)
has 40,000 and more, and [peers](third-release-beside-etcd.md) compares Perch with etcd.

## Method

```sh
perch bench scenarios/rack-drain.yaml --seed 7501 --report 7501.json
go run ./harness/judge/pool 75*.json     # several seeds together
```

Every node is a process on loopback, with real sockets, encryption and fsync, and every host has
[subscribed](../docs/reference/protocols.md#bulletins) before the clock starts. No seed on this page was used in tuning.
The floor is the same traffic with `--no-events`. Builds alternate, each under its own harness.

There were two kinds of machine, both AMD EPYC virtual machines of 32 cores. The *busy* ones ran nothing else, but shared their
hypervisor with other tenants. The *quiet* one had no time stolen, though small builds and tests ran on up to four of its cores at times.
Hosts have [short time slices](../docs/reference/deployment.md#install), as under `perch host`; an embedded agent does not get them by default.

## The drain

`rack-drain.yaml`: 3,000 tasks leave a rack of 60 hosts, among 960 host processes, under 8,820 streams. Commit `13a9a3e`
alternated with the tag `baseline`, which has hints alone, on seeds 8501 to 8510 of a busy machine. Every run exited 0. A group's
figure is its p99 in ms, with the ten seeds pooled. The last four rows give the median run, with the worst in brackets.

| Group | `baseline` | Now |
|---|---|---|
| both-ends | 201 | 4.5 |
| idle | 209 | 0.9 |
| inbound | 197 | 4.2 |
| new | 201 | 2.1 |
| outbound | 4.4 | 5.6 |
| rapid | 7.6 | 8.8 |
| **Worst group, pooled** | **209** | **8.8** |
| **Worst group of one run** | **203 (209)** | **4.2 (10.5)** |
| Retransmissions | 5,456 (5,574) | 0 |
| Drained in, s | 2.4 | 1.5 |
| Hosts' CPU, s | 196 | 169 |

`rapid` has about 20 streams at 400 messages a second, so one run's p99 is the slowest of some 16,000 messages. A task
is frozen for 0.2 to 0.4 ms. The rest is the wait for a core, so the machine matters more than the build. These are all the other sets, with the
worst group's p99 as the median (worst; pooled):

| Machine | Commit, seeds | Now | Second release | Floor |
|---|---|---|---|---|
| Busy, with up to 38 s spent waiting for the hypervisor | `13a9a3e`, ten; `21a99ef` beside it gave 4.4 (96; 96) | 5.4 (11.6; 11.3) | | |
| With up to 78 CPU s stolen from a run | `13a9a3e`, ten; `21a99ef` beside it gave 2.7 (4.7; 3.6) | 3.0 (7.0; 5.0) | | |
| With up to 2 CPU s stolen from a run | `13a9a3e`, ten | 2.1 (13.9; 12.3) | | |
| Busy | `21a99ef`, ten | 5.2 (10.6; 7.2) | | |
| Quiet | `21a99ef`, ten | 1.0 (2.2; 1.4) | | |
| Quiet | `c9eb9f4`, ten | 1.1 (3.5; 2.5) | 1.0 (2.1; 1.2) | 1.0 (1.1), five seeds |
| Quiet | `3b5beaf`, ten | 1.0 (3.4) | 1.4 (3.7) | |
| Busy | `c9eb9f4`, ten | 3.5 (5.6; 5.4) | 5.5 (12.0; 8.0) | |
| Busy | `3b5beaf`, ten | 4.0 (6.6; 4.9) | 3.9 (8.1; 7.4) | |
| Busy, with up to 310 CPU s withheld from a drain and its floor | `c9eb9f4`, five | 5.1 (32) | | 4.4 (39) |

So the drain is close to its floor on both, and better than the second release only in a busy machine's tail. Part of that
is the harness, which now tears down dead hosts [one at a time](../docs/reference/benchmark.md). The plot is of the second release on a Xeon.

![Delay over time in a drain](drain.svg)

## Targets

`rack-crash` and `failover` are of `13a9a3e` on seeds 8201 to 8210, with up to 9 CPU s stolen from a run. The rows below them are of `c9eb9f4`
on the quiet machine, on seeds from 7201. Every run exited 0.

| Scenario | Target | Worst group's p99, ms | |
|---|---|---|---|
| `rack-drain` | 10 ms, and a twentieth of `baseline`; then three times the floor | Above | Met beside `baseline`, at a 24th of it when pooled. **Missed** in 5 of the 40 runs of `13a9a3e`, and in two of its four sets when pooled. |
| `rack-crash` | 25 ms; drained in 2 s | 2.4 in the median run, 3.1 at worst | Met. Drained in 1.3 s. |
| `failover` | 50 ms; commits within 500 ms of the leader's death | 5.7, and 6.7 at worst | Met. Commits paused for 293 to 354 ms. |
| `long-freeze` | 25 ms on top of the freeze | 29, 15, 17; the second release 38, 17, 17 | **Missed in one run of three**; an older build on a busy machine gave 34 to 412. The rack's most popular task resumes with some 12,000 messages waiting, and handles them on one core. Held packets are [bounded](../docs/reference/protocols.md#handoffs). |
| `large-state` | none | 15, 8.3, 14; the second release 22 | Drained in 3.2 to 3.4 s. On a busy machine `645554e` gave 17 and 25 ms, and the second release 2.5 and 3.4 s. |
| `hot-task` | 25 ms | 0.7, 4.4, 2.6 | Met |
| `ten-racks` | 50 ms; no store requests from the streams | 0.6, 0.7 | Met. The store's peak was 21 requests a second, and hosts never call it after they register. The drains take 12.3 s. |
| `rack-drain-10k` | none | 1.0 | No retransmission. The drain takes 5.2 s. |

| In these | |
|---|---|
| From a host's last commit until it is safe to switch off | At most 0.3 s, and 1.22 s if the host is already dead |
| Packets by way of a router | At most 0.26% |
| The busiest router's peak | 800 to 5,700 packets a second |
| A move's median commit in a drain | 63 ms at 960 hosts, most of it the wait for a lap of [bulletins](../docs/reference/protocols.md#bulletins) |

A machine that is short of CPU breaks the 2 s bound. While a hypervisor withheld about a third of the machine's time,
`large-state` and `rack-crash` **exited 1** at `645554e`, with p99 stalls of 12 and 3 s. The second release failed then too.

## Faults on eight cores

Commit `13a9a3e`, seeds 8101 to 8110, each on an EPYC virtual machine of 8 cores.

| Scenario | Exit 0 | Worst group's p99, ms: median (worst) | Longest stall, ms |
|---|---|---|---|
| `smoke` | 10 of 10 | 0.7 (2.5) | 3.4 |
| `quorum-loss` | 10 of 10 | 39 (93) | 185 |
| `router-faults` | 10 of 10 | 29 (156) | 190 |
| `routers-cut` | 10 of 10 | 223 (609) | 620 |
| `double-move`, which loses 0.2% of packets | 10 of 10 | 341 (522) | 848 |

`quorum-loss` depends much on the hypervisor. Alternating on 18 more seeds at a busier time, it gave 121 (283), and `21a99ef` 106 (319).
`double-move` nearly fills 8 cores. On 4 it stalls for over 2 s, and on 5 it sometimes does.

## Soak

`perch bench scenarios/soak.yaml --random-faults 10s --seed 6102`, lengthened to 40 minutes, at `13a9a3e` on 8 cores:
26,861 moves, 2 million echoes, and every promise held. Each figure is the sum over a role's processes that were running.

| Minute | 0 | 10 | 20 | 30 | 40 |
|---|---|---|---|---|---|
| Memory of 5 replicas, 3 routers and 60 hosts, MiB | 122, 53, 265 | 229, 48, 426 | 266, 109, 458 | 235, 101, 471 | 226, 79, 468 |
| Their goroutines | 133, 117, 360 | 139, 117, 360 | 139, 117, 360 | 141, 117, 360 | 146, 117, 360 |
| The replicas' disks, MiB | 0.7 | 12.3 | 16.0 | 14.0 | 12.5 |

Memory rises for about 15 minutes, as long as the store remembers requests and streams keep messages for a dead peer. After
that it follows the faults. Seed 6101 also held, for 30 minutes: its replicas peaked at 636 MiB and ended at 208, and its hosts rose until
minute 25, to 540 MiB, and ended at 493. The disks swing between about 11 and 24 MiB, as logs grow and are cut back.
