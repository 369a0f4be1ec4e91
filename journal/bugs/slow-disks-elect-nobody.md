# Slow disks elected nobody, and a slow leader kept the lead

**Found by** an independent test of the replicated store, on the third release.

**How it showed.** With syncs of 0.9 s, 29 elections in 45 s chose nobody. A leader whose disk hung kept the lead if it had the lowest id and one write in flight.
With syncs of 1.5 s on the leader alone, a drain of 3,000 tasks had not ended after a minute.

**Cause.** Fixed timers. A candidate started over after at most 1.6 s, though its request leaves after its own sync and a vote after the voter's. The hand-over looked only at the age of one
write, and added 1 to the leader's own position to win ties, which made a tie with followers that were one entry ahead.

**Fix.** Each report says how long its sender's disk takes for a write (`fitness.go`). Once the term has risen, a replica waits two to three times the write of the
quickest majority before it campaigns again, and a candidate's wait starts when its requests leave. A leader hands over after 2 s of writes, in a row, that took over twice as long
as those of a majority without it, plus 50 ms.

| Option | Verdict |
|---|---|
| Longer base timeouts | Not built. They cost every failover. |
| Doubling the retry up to a minute | Not built. It needs many failed elections first, and stays slow after the disks recover. |
| Hand over to any quicker follower | Tried. With the third replica dead, it cost an election and gained nothing, since commits need both. |

**Result.** With syncs of 0.9 s, a move commits 5.6 s after the leader's crash, in one election. The drain under a slow leader takes 3.2 s.

**Tests.** `TestAMajorityOfAnySteadySpeedElects` (1, 3 and 20 s), `TestEveryLeaderWhoseOneWriteHangsHandsOver`, `TestASlowLeaderHandsOverAndOneSlowWriteDoesNot`.

**Cost.** One field in reports. A second round of an election waits two to three writes longer.
