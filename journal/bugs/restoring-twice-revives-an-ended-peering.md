# Restoring twice revived an ended peering

**Found by** an independent test of [the fix for one restore](restored-store-joined-tenants.md). 0.5 has it too.

**How it shows.** A peering ends after a backup, and every host reboots. The backup is restored, and again before the store is reopened. The peering is back, with no note.

**Cause.** Any host that rejoins counts as bearing the peerings out, even one whose empty set the first closed store never filled.

**Fix.** A host that was never given a set is [no witness](stale-host-revives-an-ended-peering.md). That costs nothing more.

**Tests.** `restoring-twice-revives-an-ended-peering` and `TestHostsThatWereNeverGivenThePeeringsBearNoneOut`.
