# Herds, and the fleet on separate machines

The scenarios are those of [the runs at full size](third-release-at-scale.md#herds), and each run was made once unless a table lists several. Restarting every router, and healing a rack, passed
as they were. Starting 10,000 hosts at once did not.

## Every host was sent a quarter of the table

A host that registers again loses its tasks, and each loss was news. Reading the publisher against the new scenario
suggested it, and a twentieth of the fleet showed it: 500 of 2,000 hosts restarted, and 25,000 tasks were lost.

| | Control bytes for each host | Routers sent |
|---|---|---|
| Every loss is news | 195 KB | 391 MB |
| 4,096 at once, then 20 a second | 45 KB | 91 MB |

The first grows with the tasks lost, so at full size it would be about 4 MB for each host; that was not run. Leaving losses
and restarts out altogether was not built: news of a restart saves a sender a packet to a dead host, and a budget keeps that
for anything up to a rack.

## The store lost its leader and did not get one back

The benchmark's own set-up starts at most 1,600 hosts at a time, which had hidden this. With 10,000, on replicas of 3 cores:

| Version | Outcome | Longest commit | Most requests in a second | Largest replica |
|---|---|---|---|---|
| As it was | No leader when the run ended, 38 s later; 128 of 180 moves unknown | | 26,719 | 1,891 MiB |
| 16 handshakes of hosts at once for each core | Every promise held | 6.1 s | 29,414 | 1,201 MiB |
| And hosts ask for the leader at random times | Every promise held, in one term | 1.7 s | 9,680 | 648 MiB |

The cause was reasoned from the code, and not profiled. Thousands of runnable handshakes stand in Go's run queue ahead of
the heartbeats. With no leader, each host connects to all five replicas, and each new term wakes every held poll and
sends every call to the winner. A local run of the second version, on a starved machine, did log leaders stepping down
for want of a quorum, term after term.

Hosts name themselves in the TLS hello, so that they can wait before any cryptography is done while replicas, routers and
schedulers go straight in. Pacing `accept` was not built: the kernel's queue would hold those behind the herd, and hand over
connections whose hosts had already given up. Starting 40,000 hosts took 48 to 68 s before the limit, and 44 to 45 s with it.
On one crowded machine, where each round trip waits for a batch, it went from about 32 s to 39 s or more.

## A hot task never caught up after its move

On one machine, a hot task's streams stayed about 200 ms late for seconds after a hop. The messages were sent on time and
delivered late, long after the commit, which pointed at a queue on the target. Held packets were given to the task 16
between reads ([long freezes](long-freezes.md)), and new ones wait behind them. A host that reads in large batches adds
more than 16, so the queue did not shrink. One task with 6,400 senders, on 200 hosts with `--batch 8ms`, showed it in 8 s:

| Packets for each turn | p99 stall | Retransmissions |
|---|---|---|
| 16 | 965 ms | 46,347 |
| 16, and twice as many as the read added | 62 ms | 0 |
| 16, and as many as the read added; chosen | 41 ms and 30 ms | 0 |

Without batching the old code gave 3 ms, so it takes a busy host. After a 4 s freeze the chosen rule gave a p99 of 142 and
196 ms against 122 and 136 ms, on a machine too busy to tell them apart; the doubled one gave 248 ms. In `kestrel.yaml`,
seed 61, the hot group went from 209 ms to 46 ms.

## Subscribing was a herd of its own

Subscriptions had passed on one machine. On routers of two cores, of which the tunnel takes a part, they did not. A router
invited 160 hosts a second whether or not it kept up, each listed 5,000 tasks, and each task cost a cold read of the table on the loop that also
forwards. Once the queue was longer than the hosts' first retry, every page was sent and read again. The report's new queue
depths showed it at once.

| | Invitations at a fixed rate (before 44e251e) | Four hosts at a time, and slower retries (89feae7) |
|---|---|---|
| Filling 40,000 caches | 49 s, with up to 183,000 datagrams dropped on a router's machine | 8 s, and then 32 s to subscribe |
| All routers restart: deepest socket | 6.4 MiB | 0.5 MiB |
| The same: quiet p99, and retransmissions | 213 ms; 5,860 | 9 ms; 928 |
| One router restarts in mid-drain: deepest socket | 5.4 MiB | 0.1 MiB |
| The same: p99 stall of new streams | 23 ms | 9 ms |

The two builds ran on different sets of machines. The fourth row gave the cause away: for the 18 s in which that one router was inviting, some misses took 128 ms.

## Commits still waited for seconds

Two later runs of the cold hosts disagreed:

| | Before 44e251e | 5e18ff8, on busier machines |
|---|---|---|
| Last host back after | 9.8 s | 32 s or more |
| Longest commit; moves with no answer | 1.2 s; 0 | 11.5 s; 42 |
| Turned away by the store | 4,881 | 46,643 |
| CPU seconds of the store | 76 | 235 |

One Xeon machine of 32 cores was too small for this herd: every run exited 1, with stalls and no loss.

| | First release | b98a56e | b98a56e with `GOGC=100` |
|---|---|---|---|
| Messages over 2 s | 18,696 | not recorded | 2,113 |
| Longest commit; moves with no answer | 4.2 s; 2 | 7.6 s; 14 | 9.7 s; 81 |
| Times that a leader stepped down | 0 | 2 | 3 |

So the collector's new pace was not the cause. A third of the replicas' time was TLS
handshakes, and 86,000 were turned away: a host whose registration is slow asks the other replicas who leads, which is probably what saturates those too.
Routers, short of the leader's statuses, stopped and started serving 389 times; by the code, each lapse reshuffles hosts and ends their subscriptions.

**Problem.** The herd's cost grew as the replicas slowed. Each host shook hands with a random replica and then the leader, and with all five once they
were slow. And any bound on handshakes at once still keeps every core busy, so the log's messages wait behind them.

**Choice.** Handshakes get a share of the processor (ba307bf), and any replica passes a registration on, so a host needs one handshake (9e6eb73).
The two were measured only together, against 135d524, in alternate runs on one set of machines with the same seeds. Every run exited 0, and every move had an answer.

| Replicas have | Build | Longest commit, s | Last host back, s | Turned away | Store's CPU, s | Largest replica, MiB |
|---|---|---|---|---|---|---|
| 3 cores | 135d524 | 1.1, 1.3, 1.3 | 9.7, 8.6, 12.8 | 5,315 to 6,666 | 50 to 55 | 411 to 419 |
| | 2974e2b | 0.39, 0.41, 0.38 | 4.0, 4.1, 3.1 | 182 to 634 | 29 to 33 | 222 to 249 |
| 1 core | 135d524 | 0.65, 1.1 | 15.8, 25.4 | 10,519, 38,422 | 55, 82 | 385, 515 |
| | 2974e2b | 0.38, 0.45 | 6.6, 11.9 | 4,004, 5,084 | 29, 38 | 213, 300 |
| 3 cores and six busy loops | 135d524 | **8.9** | 27.5 or more | 44,304 | 86 | 548 |
| | a9efda8 | 0.59 | 10.4 | 3,848 | 38 | 305 |

The same old build comes close to both of the earlier results, so the machines are enough to explain the difference. Fewer cores did not bring the failure back, and cores that
others take did: the median commit was then 4.2 s, against 22 ms now. Turns that are spaced by the time that they take slow down on such a machine.

| Alternative (not built) | Why not |
|---|---|
| A fixed rate of handshakes | One that is safe beside the busy loops wastes a quiet machine. |
| Hosts ask no second replica while the first answers, and still call the leader | Every host's handshake still falls on the one replica whose delay holds up commits. |
| Routers keep their share through a short lapse | It treats a symptom. With the store responsive, no router's sockets held over 400 KiB, against 4.9 MiB. |

**Found in review.** A host stayed with a replica for as long as it answered "unknown", so one whose relayed calls the leader always dropped would have kept it
for ever. It now leaves after three. And a host that an older leader had turned away shook hands with every other follower before going back.

## Still open

- The longest commit is about 0.4 s even on quiet machines. It is probably the 300 ms that a commit waits for bulletins, which was not traced.
- A herd of older hosts against new replicas passes through the leader's turns alone. It was not measured, since a benchmark runs one build.
- The herd has not been run again on one machine.

## How a host registers


Hosts start in herds, so a host looks for no leader. It calls one replica, drawn at random, and a follower passes the call on
over one connection of its own. Each host then costs the store one TLS handshake, and a herd waits at the replicas' doors:

| Step | Bound | Beyond it |
|---|---|---|
| The handshake | Hosts take turns, spaced by how long a turn takes, so that they get about a third of a replica's cores, and at most about three. Other roles never wait. | A host waits 2 to 4 s, is turned away, and tries another replica. |
| The registration | A replica has 16 for each core with the leader at once. | The rest wait in order. |

A host holds one connection at a time. It tries the next replica if this one knows of no leader, or has shown no life after 2 s, shaken
hands after 5 s or answered after 10 s. If the leader fails in mid-call, the outcome is unknown, and the host asks the same replica again;
it moves on after three such answers.

A replica that cannot pass the call on names the leader, and the host goes there.
