# A deadline misses most of a long outage (open)

**Found by** reading the [fix for shorter ones](deadline-stands-still-without-a-leader.md).

**How it shows.** If the next leader's process started during the outage, at most 30 s from before then come off a drain's deadline. The drain is late.

**Cause.** That leader has only its wall clock and the last leader's, and clocks may disagree or jump. Believing them could move tasks cold too early, which loses their memory.

**Not built.** The uptime that a replica saves beside its mark would measure an outage without a reboot. After one, a long outage and a jump of the clocks look the same.

**Test.** `TestADeadlineCountsAllOfALongOutage` is expected to fail.
