# A restore lifted cordons

**Found by** an independent test of the operator's tools: 30 of 30 new tasks went to a rack that had been called safe. That had been mended by reading cordons from
a router's recent changes. A second such test then found that a host with tasks lost its cordon if the first router to answer had been restarted.

**Cause.** Those changes are in memory, so a restart, a snapshot or 262,144 changes forgot them. The fallback covers only empty hosts.

**Fix.** The cordoned hosts are part of the feed's state, so every router saves them and every snapshot has them. Empty hosts are cordoned as a precaution only
if no router is current, or if the backup is from the last release, whose cordons made no changes.

**Tests.** `TestARestoreReopensNoCordonedHost`, whose restarted router must now give the same result as one that ran on; `TestAfterARestoreAnyEmptyHostIsCordonedIfNoRouterIsCurrent`;
the scripts `restore-reopens-a-drained-rack` and `restore-lifts-a-cordon`.

**Cost.** About 10 bytes for each cordoned host in the feed's snapshot.
