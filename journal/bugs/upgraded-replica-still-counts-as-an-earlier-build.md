# An upgraded replica still counted as an earlier build

**Found by** an independent test of [the fix that caused it](change-over-diverges-a-replica-of-the-last-build.md).

**How it showed.** After a finished upgrade, a replica that had only followed became leader while the old leader was down. The amended rules were off, so a revocation left the machine's second host active.

**Cause.** Only a replica's own Raft message cleared its mark, and followers send each other none.

**Fix.** A follower also clears the mark when it is told that replica's uptime, which only a later build gives out.

**Dropped on paper.** A leader does not go by such hearsay, since an uptime is still passed on after its replica has gone back.

**Tests.** `upgraded-replica-still-counts-as-an-earlier-build` and `TestAFollowerLearnsOfAnothersUpgradeFromTheLeader`.

**Cost.** A follower may forget that another went back, as it does at a restart. Once it leads, that replica's first answer tells it again.
