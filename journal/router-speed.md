# A router's packets, start and memory

All figures are from a 32-vCPU Xeon virtual machine, on loopback. Other work kept its load average between 20 and
several hundred, so single runs differ by up to a third. Trust the profiles' shares and the paired runs more than
the rates.

## Packets a second

The target is 70% of a bare `recvmmsg`/`sendmmsg` relay for each core, and scaling with cores. Shards are
`SO_REUSEPORT` sockets, each with its own cipher state and hint limiter. They share the table under a read lock,
and pass to the core only the packets that may have to wait. Publishing an immutable table for each batch of changes
would need no lock, but copies over 100 KB each time; it was not built.

| step | what it showed |
|---|---|
| First benchmark | Not even the bare relay scaled: 172,000 a second on one shard and 142,000 on eight. The benchmark's own 1,000 receiving sockets were in the same Go poller. With raw sockets it did 269,000 and 956,000. |
| Go's poller | The cost for each packet still doubled at eight shards. `perf` put 79% of the bare relay's `sendmmsg`, and 63% of the router's, under `sock_wfree`: Go asks to hear when a socket is writable, and the kernel says so after every datagram, under one lock for the process. With a private epoll instance for each socket, the bare relay went from 146,000 to 302,000 for each CPU second at eight shards, and from 286,000 to 430,000 at one. The router went from 155,000 to 186,000, and from 214,000 to 257,000. So the router got faster while its share of bare fell from 75% to 60% on one shard. |
| The same for hosts | No gain. Two processes exchanging one packet at a time used 5 to 10 µs of CPU a packet either way, and it costs a descriptor. Only routers use it. |
| Skipping the sender's entry | A wrong guess. Fencing reads a second entry for each packet, but leaving that out did not lower the table's share of the profile. The two cache misses already overlap. |
| Reading a batch's entries first | The table's share of a shard's time fell from 14% to 8%. Kept. |
| One read lock for each batch | Suspected of the drop at eight shards, but worth 2 points at most in paired runs, within the noise. Kept, as it fell out of the step above. |

Medians of three runs at the end, with the range of the ratio:

| shards | router, packets a second | router, each CPU second | bare, each CPU second | share of bare |
|---|---|---|---|---|
| 1 | 234,000 | 239,000 | 366,000 | 63% (62 to 76) |
| 2 | 515,000 | 263,000 | 372,000 | 71% (69 to 81) |
| 4 | 809,000 | 216,000 | 310,000 | 70% (61 to 77) |
| 8 | 858,000 | 158,000 | 258,000 | 59% (59 to 65) |

So the target is borderline up to four shards and missed at eight. The eight-shard runs need 16 free cores and did
not have them; the best one, just before the last step, reached 1.32 million a second. At one shard and at eight
alike, 77% of the router's time is in system calls, about 10% in AES-GCM and 6% in the table, so nothing of the
router's own shows up as contended. Why its system calls slow down more than the bare relay's is not known.

These are rates under overload, with 0.07 hints for each packet. A router that is keeping up answers each miss
with a hint, which can double the datagrams that it sends. Forwarding allocates nothing, which a test checks; the
benchmark's 0.002 to 0.007 allocations a packet cover the whole process, with its feed.

## A saturated host

A host's socket is in Go's poller, and `perf` put 17% of a flooded host's core in telling the poller of datagrams. The figures here
are from an idle 32-vCPU EPYC virtual machine unless marked.

| option | result |
|---|---|
| A private epoll instance for every host, as routers have | 54 to 80% of bare against 44 to 64% (busy), but idle hosts used 5% more CPU in a drain and had a worse tail. Not kept. |
| Leaving the poller only while there is a backlog | 82% on one machine and 75% on another, against an earlier 67%. In four pairs on a busy machine, 60 to 74% against 61 to 66%. Kept; it costs a descriptor. |

The benchmark changed twice meanwhile. It looped a recording, which nodes now take for replays, so it seals each packet afresh. And
its bursts would arrive coalesced, so it turns that off. The router on eight shards stayed at 63 to 65%, for no reason that is known.

## One way out of the poller

Routers, and hosts with namespaces, then had a private epoll instance, while other hosts left the poller during a backlog. The second way
was tried for all. Medians and ranges of alternating runs, on four cores of a busy EPYC virtual machine:

| measure | runs | private epoll | leaving the poller |
|---|---|---|---|
| Flooded router, one shard: thousands of packets for each CPU second | 8 | 198 (184 to 256) | 206 (183 to 253) |
| The same, two shards | 8 | 157 (137 to 191) | 165 (155 to 191) |
| A bare relay on two sockets that keeps up with 5,000 packets a second: the process's µs for each | 8 | 16.6 (13.6 to 21.8) | 16.5 (14.9 to 20.2) |
| The same, at 50,000 | 8 | 12.7 (9.5 to 14.8) | 13.0 (11.3 to 14.2) |
| One TCP stream between namespaces, over loopback: Gbit/s | 6 | 8.8 (8.1 to 9.3) | 8.7 (8.5 to 9.0) |

No difference shows, so the private instance is gone. Other hosts run the code that they did. More than two shards were not measured.
Eight that keep up share the poller's lock again, but any that it slows into a backlog leaves the poller.

## Starting

Router processes, from launch to their first answered ping, beside five replica processes with 2 million tasks and
one client committing without pause. Means of five starts:

| routers at once | disk | all serving | peak memory | commit p50, before / during | commit p99, before / during |
|---|---|---|---|---|---|
| 1 | empty | 310 ms | 95 MiB | 2.9 / 3.0 ms | 6.7 / 5.3 ms |
| 1 | intact | 163 ms | 88 MiB | 2.6 / 2.5 ms | 7.7 / 5.2 ms |
| 8 | empty | 308 ms | 104 MiB | 2.8 / 3.2 ms | 5.2 / 11.0 ms |
| 8 | intact | 198 ms | 90 MiB | 3.0 / 3.3 ms | 4.8 / 8.4 ms |

One router does not slow commits. Eight at once about double the p99 for that third of a second, on a machine whose
cores they share with the store.

## Memory

The table is 48 MB with no pointers, but a router that also saved it and served it to others peaked at 200 MiB.
Each save or transfer built a 26 MB buffer, which the collector then doubled along with the table. Writing
snapshots in parts brought the peak to 111 MiB. The target is a quarter of an etcd member's, which an earlier
measurement on another machine put at 736 MiB; the two were not run side by side here.

## Starting beside a live store, measured once

These are with 2 million mappings, on loopback, on a 32-vCPU Xeon virtual machine that was busy with other work:
`go test ./internal/router -run '^$' -bench Start`.

| from launch to serving | figure |
|---|---|
| One router with an intact disk | 163 ms, with no effect on commits |
| Eight at once, with empty / intact disks | 308 / 198 ms; the p99 of commits goes from 5 to 11 / 8 ms meanwhile |
