# A restored store could let two tenants reach each other

**Found by** a reading of the project's own records. Both were shown by unit tests only.

**Cause.** The store took its backup for the whole truth where no host could correct it. It now fails closed.

| Row | How it showed | Fix | Test |
|---|---|---|---|
| restore-revives-an-ended-peering | A peering ended after the backup, and every host rebooted. The restore brought it back. | If no host has rejoined, `reopen` ends the peerings and lists them. A host that turns up with them later brings them back. | `TestARestoreRevivesNoEndedPeering`, `TestAHostThatRemembersAPeeringKeepsIt` |
| restored-store-takes-a-colliding-tenant | A new tenant could have the hash of one that only an awaited host knew. | No new tenant is taken while a host is awaited. | `TestARestoredStoreTakesNoNewTenantWhileAHostIsAwaited` |

**Rejected on paper.** Refusing the awaited host once it shows the collision is too late, since its tasks send before it rejoins.

**Cost.** After the whole fleet has rebooted and the store is restored or vouched for, the peerings must be made again. That begins with cluster version 0.6.
A host that had not confirmed an unpeering still vouches for the old set, if it is the only one to rejoin. That is open as stale-host-revives-an-ended-peering, and
`TestAHostThatMissedAnUnpeeringRevivesNoPeering` is expected to fail. Demanding every host's word would end all peerings whenever one had rebooted.
