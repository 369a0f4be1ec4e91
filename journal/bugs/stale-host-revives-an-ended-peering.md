# A stale host revived an ended peering

**Found by** reading [the fix for hosts that had all rebooted](restored-store-joined-tenants.md).

**How it showed.** A peering ended after the backup, while one host was cut off. The others rebooted, that host alone rejoined the restored store, and `reopen` gave the peering to all again.

**Cause.** One host's word was taken for the fleet's.

**Fix.** The closed store records whether every awaited host showed its peerings, some did, or none. If only some did, it cannot know, and `reopen` is refused until the operator keeps or ends them.
The leader acts on the answer with the entries that it had, so the log is unchanged. A replica that has lost the record asks too.

If every host rejoins with the old set, the peering stands. No host had ended it then, and `perch tenant unpeer` had failed and named them all. The restore forgets that request like any other, and no task gains a peer.

| Dropped on paper | Why |
|---|---|
| End the peerings in every doubt | In a large fleet some host has always rebooted, so each restore would reset every connection between tenants. |
| Always ask | It would stop a restore in which nothing is in doubt. |
| Ask the routers for the revision of the last change | They may be cut off or restarted too, and it needs a new format. |

**Cost.** One more flag in a restore or a vouch, if tenants are peered and some host did not rejoin. Traffic goes on while it is refused. The flag is no part of a request's identity, so a new answer needs a new id.

**Tests.** `TestAHostThatMissedAnUnpeeringRevivesNoPeering` and `stale-host-revives-an-ended-peering`. `TestPeeringsStandOnEveryHostsWord` guards against asking too much.
