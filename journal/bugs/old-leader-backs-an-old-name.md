# A lone router gave a name's previous holder, on a deposed leader's word

**Found by** an independent test of the fixes to names.

**Symptom.** One router of three read the store by way of a host. It, that host and the leader were then split from the rest, which handed a name over. The router gave the old address for as long as the split lasted (`old-leader-backs-an-old-name`).

**Cause.** Only a direct status says whether a replica leads, but a reply by way of a host renewed its backing, so the old flag counted for ever.

**Fix.** The flag counts for 0.5 s after the replica was last heard directly.

**Tests.** `TestAReplicaThatOnceLedIsNoLeaderByWayOfAHost` fails without the fix. The script holds.

**Cost.** A router that reads the store by way of hosts needs most replicas, or a quorum of routers, to give names. The leader alone is not enough.
