# An idle host sent its first packets into another network

**Found by** an independent test of the clients and connectors.

**Symptom.** A host had once sent through the gateway of a /32. A gateway for a /48 inside it started. However much later, the host's next datagram for the /48 left by the /32's gateway, and the other network answered it
(`idle-host-picks-the-wider-gateway`).

**Cause.** Only a host's very first choice waited for the routers. A later one went by a list of any age, and asked afterwards.

**Fix.** A host that has not asked for 2 s chooses as a new one does. If no router answers within 0.1 s it goes by its old list, so gateways still outlast the routers.

**Tests.** `TestAnIdleHostLearnsOfANewGatewayBeforeItChooses` fails without the fix, and the script holds. `TestGatewaysAreAskedForOnlyInUseAndOutlastTheRouters` demanded the old list at once after an idle hour, and now demands it after 0.1 s.

**Cost.** The first packet after 2 s of quiet waits for two round trips to routers, or 0.1 s if some are dead.
