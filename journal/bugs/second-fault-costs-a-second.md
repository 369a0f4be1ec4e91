# A second fault can cost a stalled stream another second (open)

**Found by** an independent reading of the [excuses to the 2 s bound](promise-excused-too-much.md), which has the first attempts.

**How it shows.** A stalled stream's one packet a second is not retried in time after congestion, or with the budget spent (`TestOnePacketFindsAnOpenWayWithinASecond`).
From a clock that is behind, it may be refused (`TestNoPeerWhoseClockIsBehindLosesItsFirstPacket`).

**Cause.** Each rule prevents a worse fault: a storm of retries, or a duplicate.

**Attempt.** Short of a jam, patience was cut from 1 s to 0.5 s. That cured the case of congestion, and `TestRetriesDoNotKeepALinkFull` passed on its own seed. But on ten seeds, the link of very quiet hosts
twice had waits of 4.6 and 7.1 s, 10 s after a burst, where it had none before. So it was dropped.
