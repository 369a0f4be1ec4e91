# What a small commit costs

**Problem.** At the fleet's everyday 350 writes a second, five replicas used 2.3 cores on machines of their own, and 3.4 on a
shared 32-core one, where they also delayed hosts. The state machine hardly showed in the profile. The rest was system calls and
wake-ups: a follower made 4,000 context switches a second for 110 syncs. One commit was 24 Raft messages (a check for a
majority, the append, and news of the commit, each to four followers and back), five syncs, and an HTTP/2 message to each router.

## What was kept

| change | why it is safe |
|---|---|
| News of a commit waits for the next message, and only a bare majority is written to at once. The rest is merged until the next beat, or until a request has waited 4 ms. | To Raft it is a slow network. Losing both quick followers delays one command by 8 ms. |
| The leader's own commands skip the check for a majority. | The check exists so that a caller can be refused, and these have none. Callers' commands keep it. |
| The log is padded with zeros and synced with `fdatasync`: 0.33 ms and 115 µs of CPU, against 0.5 to 0.7 ms and 205 µs. | Zeros were already read as a write that was cut off. Padding is at most an eighth of the file, so random damage still mostly hits frames. |
| Routers follow the feed over HTTP/1.1. | Each call already had a connection of its own and watched for silence. |
| A follower's beats fall in with the leader's heartbeat, and links pulse every 250 ms in place of 100. | No timeout changed. |

They were measured together, on an idle 32-vCPU EPYC machine, alternating with the first release:

| | before | after |
|---|---|---|
| 6 s of 350 writes a second, 16 routers: CPU s of the store | 20.3, 20.7, 21.6 | 13.1, 14.0, 14.6 |
| Of the routers | 22.4, 22.9, 24.1 | 16.7, 18.0, 19.1 |
| 3,000 moves at 1,000 hosts: CPU s of the store | 6.2, 6.5, 6.5 | 3.6, 4.0, 4.1 |
| An idle replica with 16 routers, of a core | 10.9% | 8.2% |
| One caller's creation, p50 in ms | 2.8, 2.6, 2.6 | 2.6, 2.5, 3.1 |

So CPU fell by a third, and latency did not move. Failover took 297 ms in the median of 40 kills, and 393 ms at worst.

The holding of messages (`thrift.go`) was later measured by itself, to see whether it could go. `BenchmarkEveryday` gives five
replicas 350 commands a second, here on 12 cores, alternating:

| | with | without |
|---|---|---|
| CPU ms for each command | 3.0, 3.3, 3.2 | 4.8, 4.6, 4.4 |
| p50 in ms | 2.0, 2.1, 2.1 | 2.0, 1.9, 1.9 |
| 1,000 callers, µs for each command | 5.3, 4.7, 4.7 | 6.0, 4.7, 4.9 |

It saves 31% of the log's CPU for 0.2 ms, so it stayed.

## What was not

These were tried on four cores of a busy machine, one run each, against 8.2 CPU s:

| | CPU s | |
|---|---|---|
| Raw `read` and `write` on TCP, which do not wake Go's monitor thread | 7.6 | Within the noise. |
| And handing over the processor before each sync | 7.1 | It needs a private function of the runtime. |
| One processor for each replica | 7.0 | A move's p99 went from 10 to 68 ms. |
| Two | 8.7 | |

Spacing entries 10 ms apart would cut the commits by two thirds. It was not built, since a caller that waits for each answer would
get 100 writes a second.

## A mistake

Held messages were at first released at the end of a tick, after the leader had applied what was committed. And a follower that
learnt of a commit only with the next append applied it while the leader waited for its answer. With small commands neither
shows. Deletions in batches of 1,000 came out at 480,000 a second, where 690,000 had been measured before. Messages now leave before
the apply, and nothing is held under bulk writes. That gave 663,000 and 697,000, beside the first release's 544,000 to 666,000.

## One commit must not wait

Following the page on membership by hand found a hole. `replica replace` returned while the news of its commit was still
held, so the followers went on counting the old members. When the old replica and the leader both stopped within that beat,
the other two could elect nobody until one came back. Nothing was lost. The leader now sends all that it holds whenever it applies a
change of members, and `TestAReplacementThatHasReturnedSurvivesTheLeadersCrash` fails without that.

That only narrowed the hole to one message's flight. [The answer now waits](members-and-keys.md#when-a-change-is-over) for a majority to save the commit.

## The log alone, measured once

Five replicas in one process, with TLS on loopback and fsync on one ext4 virtual disk, on four cores of a
Xeon that was running other work. Commands have 8 bytes. The first three rows are the slower of two runs.

| load | commits a second | p50 | p99 | longest |
|---|---|---|---|---|
| 1 caller | 670 | 1.4 ms | 3.1 ms | 6 ms |
| 1,000 callers | 102,000 | 7.3 ms | 40 ms | 80 ms |
| 1,000 callers, with snapshots of 100 MiB | 99,000 | 7.3 ms | 54 ms | 135 ms |
| From the leader's silent death to the next commit, 40 times | | 294 ms | | 395 ms |

```sh
go test ./internal/store/replica -run '^$' -bench 'Commit/^1$' -benchtime 2000x
go test ./internal/store/replica -run '^$' -bench Commit/1000 -benchtime 500000x
go test ./internal/store/replica -run '^$' -bench Failover -benchtime 40x
go test ./internal/store/replica -run TestSimulation -seeds 10000 -timeout 0   # faults drawn from seeds
```

## The state machine alone, measured once

The figures here were measured once
each on a 32-core Xeon that was busy with other work.

`go test ./internal/store/state -run '^$' -bench .` times the state machine alone, with 40,000 hosts and,
except for creation, 2 million tasks.

| | |
|---|---|
| memory | 96 MiB |
| creating, or deleting, 100,000 tasks across all hosts | 80 ms, 100 ms |
| a move's begin and commit | 15 µs |
| a snapshot | 30 MiB; holds the replica's thread for 7 ms; 0.7 s to restore |
