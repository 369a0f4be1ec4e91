# Bulk data between replicas

**Problem.** At 10 Mbit/s a new replica received 48 MB in 44 s and kept 2 MB of a 25 MB snapshot. At 100 Mbit/s a restore deposed its own
leader 23 times in a minute.

| Cause | Cure |
|---|---|
| A 512 KiB chunk takes 420 ms, and was asked for again after 250 ms, so the link filled with copies. | Chunks of 64 KiB, in a window of 1 MiB. Only silence repeats a request, and each repeat waits longer. |
| A silence of 3 s threw the partial file away. | It is kept until another source is named. |
| Heartbeats queued behind 4 MiB entries. | Appends and chunks have their own connection. |
| Raft repeats a probe, with its entries, at each heartbeat's answer. Once heartbeats overtake it, that floods the link. | A large probe goes without its entries. |
| A snapshot dropped entries that were on their way, and the follower fetched the snapshot as well. | The leader keeps what a running follower lacks, if that is less than the snapshot. |

Cutting large messages into pieces on one connection was not built. A heartbeat would still wait for whatever the kernel had accepted, and
for any lost segment before it. Routing by size was not built either: a small append that overtakes a large one is rejected.

The last cause showed only as a failure in one run of six, when the newcomer arrived just before a snapshot was finished.

| | before | after |
|---|---|---|
| A replica joins at 10 Mbit/s, with a 2 s cut and 50 moves a second | never | 25 to 26 s and 25 to 26 MB, four runs |
| A restore of 1 million tasks, 100 Mbit/s for all nodes together | never | 7 s, one census |

The commit that ends a census still holds each replica's thread, for 1.5 s at 2 million tasks, and still needs several times the steady memory.
