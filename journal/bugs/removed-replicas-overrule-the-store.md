# Replicas that had been removed overruled the store

**Found by** an independent test of the operator's tools, on the work after the third release, which had brought the bug in.

**How it showed.** A store of three was shrunk to one, and the first to go was down at the time. After a power cut all three machines booted. The member founded an era, then set its
log aside, and the store asked for a vouch.

**Cause.** A majority overrules a later era that has only a minority of their members, since that is how an old disk from before the store grew looks ([rival disks](../rival-disks.md)).
Replicas that missed their removal see just the same.

**Fix.** Snapshots and reports carry the index at which the voters' addresses last changed. A majority overrules only if its seats are the newer ones. A snapshot of the third release has no
such index, and its own stands in: any index at which the seats were as they are gives the same order. Comparing the ends of the logs would not do, since an old disk that serves alone goes on
committing. A chain of ancestor eras would do, but needs a bound.

**Test.** `TestReplicasThatMissedTheirRemovalOverruleNobody`. `TestAnOldDiskThatWasOnceAloneYieldsToTheMajority` holds the other side.

**Cost.** One number in version 2 of a snapshot's header, and in reports.
