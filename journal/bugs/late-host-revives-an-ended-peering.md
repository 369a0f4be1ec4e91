# A late host revived an ended peering

**Found by** an independent test of [the fix for a stale host](stale-host-revives-an-ended-peering.md).

**How it showed.** A peering was made after the backup, and ended while a host was cut off. The others rebooted, and the store was reopened without that host. When it returned, every host got its peering, even after `--end-peerings`.

**Cause.** With no peering to end, the reopening left the empty set at the backup's version, which the late host's outranked.

**Fix.** If hosts are left silent and the set is empty, the leader proposes an ordinary unpeering behind the reopening. That changes only the version, and release 0.5 applies it alike.

**Cost.** One log entry. A standing peering that only silent hosts knew of must be made again.

**Tests.** `TestALateHostAddsNoPeeringToAStoreReopenedWithNone` and `late-host-revives-an-ended-peering`. [Kept peerings](late-host-adds-to-the-peerings-that-reopen-kept.md) still have the fault.
