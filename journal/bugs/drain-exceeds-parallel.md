# A drain passed its limit when hung hosts woke

**Found by** an independent check of clients' recorded requests.

**Symptom.** Four hosts were paused during `drain --parallel 1`. When they woke, three to five new moves were open at once
(`drain-exceeds-parallel`).

**Cause.** Moves that wait for a hung host do not count. They were counted every 100 ms, while open moves are counted as they end, so
a stalled move that ended freed two places.

**Fix.** The stalled moves are a set, which each leaves as it ends.

**Test.** `TestHostsThatWakeDoNotWidenADrainsLimit` fails without the fix. Its first version passed on the old code, because the sound
host had run out of tasks before the others woke.

**Cost.** None.

**A second cause,** found by a later check of recorded requests (`lowered-parallel-is-overrun`). Starts that the leader proposed while an update was in the log landed behind it,
so up to six moves were open just after the limit had been lowered to 1. The leader now keeps to the least of the limits that are applied or on their way.
`TestNoMoveBeginsOverALimitThatHasJustBeenLowered` fails without that. Checking the limit as the log applies a start would be exact too, but only the leader knows which moves wait for a hung host.

**A leader that is cut off from the hosts** takes them all for hung, so a drain begins one more move at each sweep until they are found silent. The record checker reported that in four of nine rounds on one seed.
In the one record that was read, the leader had been cut off for 1.1 s, and three moves were open under a limit of 1. That is the documented rule for a host that has not answered for 1 s. The checker excuses only faults of the hosts themselves, and has not been changed.
