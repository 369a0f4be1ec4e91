# The third release beside etcd

The usual way to tell a fleet where things are is to have every host watch etcd. `benchmarks/` runs Perch and
etcd 3.7.5 in turn on the same work, and checks every answer. It is a Go module of its own.

Perch writes faster, needs less memory, and gets a change to 40,000 hosts in a tenth of a second. Up to 10,000 hosts,
etcd at its best gets it there sooner.

| target | Perch | etcd | |
|---|---|---|---|
| 3,000 changes at 1,000 hosts: half of etcd's p99, a tenth of its CPU | 43 ms, 11.6 s | 28 ms, 11.6 s | missed |
| At 10,000 hosts: p99 under 500 ms, and 50 times lower than etcd's | 99 ms | 39 ms | met; missed |
| The same at 40,000 hosts | 98 ms | 13,900 ms | met; met, where etcd watches everything |
| Single creations, deletions: twice etcd's | 2.4, 2.8 times on a shared connection | | met |
| The same with a connection for each caller | 1.9, 2.2 times | | creations just missed |
| In batches of 1,000: five times etcd's | 9.8, 5.4 times | | met |
| A router's memory: a quarter of a member's | 102 MiB with 1,000 hosts; 133 to 143 MiB with 40,000 on 16 routers | 805 MiB | met |
| A replica's | 125 MiB with 1,000 hosts; 177 to 186 MiB with 40,000 | the same | met |
| A new router serves in 1 s, without slowing commits | 0.2 to 0.5 s | | met |
| 70% of a bare relay's packets for each core | host 37 to 44%; router 76% on one core, 73% on 2, 69% on 4, 67% on 8 | | missed by hosts, and by routers on 4 and 8 cores |
| A cache of 5,000 entries in 256 KiB | 256 KiB | | met |
| An idle agent in 20 MiB and 0.1% of a core | 20.2 MiB, 0.01% | | memory just missed |

## Method

A host's packets a second were measured just after lanes were built, and all else on the third. Everything ran on loopback on an otherwise idle virtual machine with 32 AMD EPYC vCPUs and one disk. Run the commands
below in `benchmarks/`. A figure with a range is the median of three runs; any other is from one run.

| | Perch | etcd |
|---|---|---|
| Servers | 5 `perch store`, and 4, 8 or 16 `perch router` at 1,000, 10,000 or 40,000 hosts | 5 members of etcd's own program |
| Durability, security | fsync, mutual TLS, sealed datagrams | fsync, mutual TLS |
| A host | A real agent with its own socket, 50 running tasks and 5,000 cached addresses | Its own connection, with one watch on everything or one on each of 5,000 keys; no cache or tasks |
| A change | One call of `Move`: the task is frozen, checkpointed and restored on another host | One put of 17 bytes, in a transaction of 100 |
| A creation | Answered once the task's host has started it and the routers have it | A compare-and-swap |
| Calls | The Go client | Bare gRPC stubs, straight to the leader |

Hosts share 64 single-threaded processes. CPU covers servers, hosts and callers, with the kernel's share. A run fails
if a host takes in a wrong place or version, an identifier is given twice, or the table is wrong at the end.

## From request to the last interested host

`go run . spread -systems perch,etcd,etcd-keys -hosts 1000 -routers 4`

3,000 changes are due over 3 s, 100 at a time, and about 100 hosts have each task cached. A change is timed from when
it was due until the last of them has the committed mapping. A Perch sender reaches the new host earlier than that,
since it is told when the move [begins](../docs/reference/protocols.md#routers).

| hosts | system | p99, ms | CPU s | largest server, MiB | hosts ready in |
|---|---|---|---|---|---|
| 1,000 | Perch | 43 (42 to 52) | 11.6 (11.5 to 13.4) | 105 | 2.2 s |
| | etcd, watching everything | 31 (28 to 32) | 11.6 (11.5 to 11.8) | 115 | 0.3 s |
| | etcd, each key | 28 (23 to 30) | 12.9 (11.5 to 13.6) | 725 | 11 s |
| 10,000 | Perch | 99 (94 to 100) | 39 (36 to 39) | 105 | 10 s |
| | etcd, everything | 767 | 94 | 605 | 1.7 s |
| | etcd, each key | 39 | 26 | 6,939 | 140 s |
| 40,000 | Perch | 98 (94 to 123) | 57 (55 to 61) | 186 | 24 s |
| | etcd, everything | 13,893, and requests timed out | 416 | 2,230 | 5.6 s |

A Perch host is ready once it has filled its cache and [subscribed](../docs/reference/protocols.md#routers). Watching each key was not run
at 40,000 hosts: at the size seen for 10,000, five members would need about 135 GiB.

A move is two commits, each followed by bulletins. With almost none to send (`-peers 20`), 1,000 hosts take 22 ms and 5.8 CPU s,
so the first target is out of this design's reach.

When changes never pause, Perch treats them as a drain, and each takes two [laps](../docs/reference/protocols.md#routers) of 60 ms. Senders
follow the task throughout. At 1,000 hosts, with etcd's watching everything:

| changes due together (`-burst`) | Perch p99, CPU | etcd p99, CPU |
|---|---|---|
| 10 | 127 ms, 20 s | 18 ms, 49 s |
| 1 | 123 ms, 25 s | 110 ms, 78 s |

Few of 40,000 hosts want any one change, so there the laps do not fill: `-burst 1` takes 43 ms and 71 CPU s.

## Creations and deletions

`go run . writes -hosts 100 -span 1.5s -loads 1000/1/1,1000/1000/1,16/8/1000`

| thousands a second | Perch creates | etcd creates | Perch deletes | etcd deletes |
|---|---|---|---|---|
| Singly, 1,000 callers on one connection | 59 (37 to 63) | 23 (18 to 24) | 66 (40 to 74) | 22 (16 to 23) |
| Singly, 1,000 callers on 1,000 connections | 37 (5 to 37) | 18 (11 to 19) | 45 (21 to 46) | 18 (14 to 20) |
| 1,000 at a time, 16 callers | 1,274 (801 to 1,302) | 122 (99 to 129) | 663 (503 to 697) | 125 (93 to 131) |

The ratios at the top are medians of each round's own. Every lowest figure is from one round in which the hypervisor withheld
133 CPU seconds.

On a shared connection the Go client [batches](../docs/reference/api.md) concurrent calls. With 1,000 connections nearly all the CPU goes on HTTP/2,
and a creation's p99 was 126 and 148 ms, against etcd's 79 and 100. Calls that take over 250 ms have every client connect to every
replica, which slows them further: in the starved round the p99 was 1.6 s.

These are bursts. Perch remembers each request for ten minutes, which [limits](../docs/reference/api.md#limits) a steady rate to about
11,000 requests a second, of any size.

## Two million tasks

`go run . table -hosts 40000 -routers 16 -span 4s`, twice for Perch, and once with `-hosts 1000 -tasks-per-host 2000 -routers 4`

| | Perch | etcd |
|---|---|---|
| Loading | 4.4 and 6.8 s | 13.0 s |
| Resident size of the largest replica, which was also its peak | 177 and 184 MiB; 186 MiB after `spread`; 125 MiB with 1,000 hosts | 805 MiB |
| Of a router | 133 and 141 MiB; 143 MiB after `spread`; 102 MiB with 1,000 hosts | |
| Listing the mappings | 0.5 and 0.7 s | 3.5 s |
| Listing with hosts and kinds | 1.1 and 1.3 s | |
| `perch status`; listing 40,000 hosts (from `spread`) | 23 ms; 103 ms | |
| An idle replica; router | 7.5 to 8.2%; 7.0 to 8.6% of a core. With 4 routers, 5.3%; 5.6% | 1.7% |
| A router with an empty disk, from launch to its first right answer, median of five starts | 205 and 466 ms, at most 546 | |
| A commit's p99 before; during those starts | 10 and 15 ms; 13 and 10 ms | |
| An idle `perch host` with an empty cache | 20.2 MiB (20.1 to 20.5), mostly the program's file; 0.01% of a core. Measured with `-hosts 20` | |

These are sizes soon after loading. Steady work adds [130 bytes for each recent request](../docs/reference/deployment.md#sizing), which is 27 MB at 350 a second,
and up to 20 MiB of log. A replica was not measured in that state with 40,000 hosts, and may then be over the target.

A cache of 5,000 entries adds 8,192 slots of 32 bytes to an agent. Commits during snapshots are timed in
[replication](cost-of-a-commit.md), and one stream's throughput in [streams](streams.md).

## Packets a second

`go test ./internal/router ./internal/agent -run '^$' -bench Relay -benchtime 3x -count 3 -p 1`, from the repository's root

A node and a bare `recvmmsg`/`sendmmsg` relay are flooded in turn with 200-byte payloads for 1,000 scattered hosts. The
router opens, routes by 2 million mappings, and seals. The host opens each packet, delivers it to a task, and sends
that task's next packet by its cache, with no stream in between.

| node | packets a second | for each CPU second, against the bare relay |
|---|---|---|
| Router, 1 shard | 168,000 | 76% (74 to 77) |
| 2 shards | 331,000 | 73% (71 to 73) |
| 4 shards | 567,000 | 69% (65 to 73) |
| 8 shards | 983,000 | 67% (62 to 69) |
| Host, 1 lane | 65,000 to 78,000 | 37 to 44% |
| 2, 4 and 8 lanes (`-bench Lanes`, one run) | 163,000; 416,000; 815,000 | |

The host's peers never answer and most are new to each task, so it also keeps and retries packets. Tests check that forwarding between known peers allocates nothing. Under this flood a router sheds most redirects; one
that answers every miss sends up to twice the datagrams.

## Headroom

`go run . spread -systems perch -hosts 100000 -tasks-per-host 100 -routers 16`

There is no figure for changes at this size. In the one run, 100,000 agents started 10 million tasks and filled their caches,
with 446 MiB in the largest replica and 399 MiB in the largest router, but had not all subscribed a minute later, when the benchmark
gave up. With 6,250 hosts for each router, subscribing takes at least 39 s. `-set-up` sets how long the benchmark waits.

The [journal](third-release-at-scale.md#on-busy-machines) has a run of this fleet on separate machines, with streams, and [sizing](../docs/reference/deployment.md#sizing) says where the design ends.
