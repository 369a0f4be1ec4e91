# A deadline misses most of a long outage (open if the routers restart too)

**Found by** reading the [fix for shorter ones](deadline-stands-still-without-a-leader.md).

**How it shows.** If the next leader's machine rebooted during the outage, at most 30 s from before then come off a drain's deadline. The drain is late.

**Cause.** That leader has only its wall clock and the last leader's, and clocks may disagree or jump. Believing them could move tasks cold too early, which loses their memory.

**Fixed where only the process restarted.** A replica saves its machine's uptime every 10 s, and the wall clocks are believed as far as that bears them out. With all three replicas down for 50 s,
a drain with a deadline of 70 s took 86 s before and 65 s after (`deadline-misses-a-long-restart`, one run each). See also `TestADeadlineCountsAnOutageThatTheUptimeBearsOut` and `TestARestartedReplicaKnowsItsDowntime`.

**After a reboot** the replica has the same disk and clocks, whether the outage was long or its clock came back ahead. So each router's status now says for how long it has heard no leader,
and the wall clocks are believed as far as one bears them out (`deadline-misses-a-long-reboot` and `TestADeadlineCountsAnOutageThatARouterBearsOut`). That costs four bytes in a status, and only during an outage.
If every router has restarted too, `TestADeadlineCountsAllOfALongOutage` is expected to fail. The draining host's agent could bear the outage out in the same way, which was not built.

**Fixed where a restart ends an outage.** The time for which the replicas had run without a leader was lost too, since the saved uptime dated the crash. An independent test cut them off from each other for 50 s,
and a drain with a deadline of 70 s took 85 s. A replica now also saves its uptime as of its last leader, in the same file, which earlier builds still read.
See `TestDowntimeBeginsWithTheLastLeader` and `deadline-misses-an-outage-that-a-restart-ends`.
