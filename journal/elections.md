# Failing over in 500 ms without false elections

## The problem

A leader dies in silence: no FIN, no RST. Moves must commit again within 500 ms, on machines that are
loaded enough to stall a process for a while, and one seed must give one trace in simulation.

## Decisions

**The Core times elections.** The library draws its timeout from crypto/rand, between one and two times
a base. Only the leader's node is ever ticked. A follower calls `ForgetLeader` after 250 ms of silence
and `Campaign` after 275 to 355 ms, from the seeded source. So nearly all the budget is tolerance, where
the library's range would have spent half of it on jitter. An election needs a majority that has heard
nothing for 250 ms, and time in which a replica was not running counts for at most 50 ms.

| from the leader's death to the next commit | median | longest |
|---|---|---|
| simulated, 200 seeds | 290 ms | 415 ms |
| real sockets and disks, 40 kills | 303 ms | 411 ms |

**A round of heartbeats before each batch of proposals.** "Refused" must be said before proposing. Not
built: trusting that a majority was heard lately, which saves a round trip but answers "unknown" to a
move that is asked for just after the majority dies. One commit takes 1.1 ms with the round and five
fsyncs, and 1,000 callers get 163,000 a second.

**A connection of its own for each direction.** The HTTP/2 connections take 10 s to notice a dead peer.
The replicas upgrade to plain framed TLS instead. The receiver sends a byte every 100 ms, and a replica
that has restarted says so when it dials, which makes the others dial it at once.

**Votes are asked for only after the term is synced.** With asynchronous writes the library sends the
requests first. By our reading a candidate could then win, crash, and win the same term again. No test
showed it; the fix costs one fsync in an election.

## A voter that deposed the winner

One of ten runs of `failover.yaml` paused commits for 626 ms, and so did 2 of 260 runs of a small copy. Their logs showed a new leader
losing its term within a millisecond. A voter put off its own campaign only when its vote left, which is after a sync. If its timer was due in
the batch that brought the request, it asked for the next term first. The others granted that, since they had no leader yet, and then heard
the winner and kept its lease for 250 ms more.

The simulated replicas had hidden it by ticking after every message: 1 of 3,000 failovers passed 500 ms. With batches of 2 ms, over 1% passed 600 ms and
the longest took 1,011. A voter now puts its campaign off as it decides, and the longest of 6,400 is 470 ms.
It does so again when the vote leaves, or a slow sync would leave the winner no time to be heard.

## A wrong guess

Work in one Tick was first bounded by the bytes applied. The store's benchmark then showed that creating
100,000 tasks takes 73 ms, from a command of a few bytes, so four in a batch would have silenced the
leader for longer than its lease. A test confirmed that one Tick applied 19 such commands. A Tick now
stops after 20,000 revisions, which is one such command.
