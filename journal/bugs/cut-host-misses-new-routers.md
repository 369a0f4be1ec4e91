# A host that was cut off while the routers were replaced stalled after the heal

**Found by** an independent test of streams under faults.

**Symptom.** Its streams waited up to 4.9 s after the heal (`cut-host-misses-new-routers`).

**Cause.** The host knew only routers that had gone, and the list came only in bulletins, every 5 s.

**Fix.** A host that has missed the roll call already asks the replicas until one answers. That answer now lists the routers, and the host asks every second at most, not every 1.5 s.

**Test.** `TestAHostThatWasCutOffLearnsOfNewRoutersFromTheStore` fails without the fix. The script's longest stall is now 619 ms.

**Cost.** A `Hello` has 10 more bytes, and a replica's answer to a host 8 for each router. Hosts that are cut off ask half as often again.

## A shorter cut

A host starts asking only 12 s after its last roll call, so after a shorter cut it still waited for a bulletin. That was found by reading, and `TestAHostLearnsOfNewRoutersAfterAShortCut` showed it in the simulation.

**Fix.** A host whose packet has been through every router unanswered asks one replica, in turn, twice a second at most.

**Cost.** This was first rejected for its herd. While every router is dead, each host with a packet that needs one asks, which for 40,000 such hosts and five replicas is 16,000 datagrams a second for each. No move
begins meanwhile. That load was not measured.
