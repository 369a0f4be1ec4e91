# A restored store could let two tenants reach each other

**Found by** a reading of the project's own records. Both were shown by unit tests only.

**Cause.** The store took its backup for the whole truth where no host could correct it. It now fails closed.

| Row | How it showed | Fix | Test |
|---|---|---|---|
| restore-revives-an-ended-peering | A peering ended after the backup, and every host rebooted. The restore brought it back. | If no host has rejoined, `reopen` ends the peerings and lists them. | `TestARestoreRevivesNoEndedPeering`, `TestAHostThatRemembersAPeeringKeepsIt` |
| restored-store-takes-a-colliding-tenant | A new tenant could have the hash of one that only an awaited host knew. | No new tenant is taken while a host is awaited. | `TestARestoredStoreTakesNoNewTenantWhileAHostIsAwaited` |

**Rejected on paper.** Refusing the awaited host once it shows the collision is too late, since its tasks send before it rejoins.

**Cost.** After the whole fleet has rebooted and the store is restored or vouched for, the peerings must be made again.
The word of one host was [not enough](stale-host-revives-an-ended-peering.md).

**The first fix had four faults**, which an independent test of it found.

| Script | Cause | Fix |
|---|---|---|
| `late-host-revives-the-peerings-that-reopen-ended`, `second-restore-revives-the-peerings-that-reopen-ended` | The empty set took a lower version on purpose, so that a late host could bring the peerings back. A stale one did too. | It takes a new version, like any change. `TestALateHostRevivesNoPeeringThatReopeningEnded` |
| `reboot-after-rejoining-ends-every-peering` | `reopen` looked for a rejoined incarnation, which a reboot replaces. | The store notes that a host has rejoined, in a section of the snapshot that exists only until `reopen`. `TestAHostThatRemembersAPeeringKeepsIt` |
| `backup-of-0-5-still-revives-an-ended-peering` | The rule needed version 0.6. | At 0.5 the leader proposes ordinary unpeerings right behind the reopening. A host has each peering between those two orders. |
