# A host that was cut off while the routers were replaced stalled after the heal

**Found by** an independent test of streams under faults.

**Symptom.** Its streams waited up to 4.9 s after the heal (`cut-host-misses-new-routers`).

**Cause.** The host knew only routers that had gone, and the list came only in bulletins, every 5 s.

**Fix.** A host that has missed the roll call already asks the replicas until one answers. That answer now lists the routers, and the host asks every second at most, not every 1.5 s.

**Test.** `TestAHostThatWasCutOffLearnsOfNewRoutersFromTheStore` fails without the fix. The script's longest stall is now 619 ms.

**Cost.** A `Hello` has 10 more bytes, and a replica's answer to a host 8 for each router. Hosts that are cut off ask half as often again.

**Considered.** A host could ask the store whenever no router answers. A whole fleet would then ask at once when the routers fail.

**Left.** A host starts asking 12 s after its last roll call. If every router that it knows is replaced during a shorter cut, it still waits for a bulletin.
