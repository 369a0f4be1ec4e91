# A restore strands the hosts of 0.4

**Found by** a test of the upgrade to 0.5.

**How it shows.** A host of 0.4 does not rejoin a store that a later release has restored. Its tasks take no new stream, and cannot be drained.

**Cause.** A restored store begins a [timeline](../timelines.md), and so rises to version 0.5. A host of 0.4 knows no timelines.

**Why it was not fixed.** Such a host follows only the old census, which timelines replaced because it caused about twenty bugs. To keep that beside them was not tried.
To refuse a backup at version 0.4 would also refuse the last one of a fleet that has since been upgraded.

**Tests.** `restore-in-mid-upgrade-strands-hosts` failed with 0.4 as the old release, and held with 0.5. Release 0.4 can no longer run beside this one, so the script now begins with 0.7, and holds.
