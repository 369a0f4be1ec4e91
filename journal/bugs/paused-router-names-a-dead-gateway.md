# A paused router made a dead gateway pass for a stand-in

**Found by** an independent test of [the fix that makes a gateway's drain wait](only-gateway-is-called-safe.md).

**How it showed.** Two gateways shared a prefix. One was killed while a router was paused for 0.75 s, and then the other was drained. The drain exited 0 (`paused-router-names-a-dead-gateway`).

**Cause.** A router dates an announcement by when it reads it, so after a pause it lists a dead gateway for another second. The leader believed any one router.

**Fix.** While a drain waits on a gateway, the leader also probes the other gateways. One stands in only if it has itself answered in the last 0.5 s, and 1.1 s or more after the drained one was emptied.
Routers are trusted only for the prefixes. Only what the leader proposes has changed, so logs replay as before.

**Tests.** `TestADeadGatewayThatARouterStillListsIsNoStandIn` fails without the fix. The script holds, also with a pause of 3 s.

**Cost.** Twenty probes a second to each gateway, for each gateway that a drain waits on. One that the leader cannot reach is no stand-in, even if it passes packets.

**What failed.** Reading the time of the answer from the leader's link. An idle link is dropped between probes, so the drain's reason for waiting flickered.

**Left,** by argument only: a stand-in that restarts with other prefixes while a router is paused can be credited with its old ones for a second.
