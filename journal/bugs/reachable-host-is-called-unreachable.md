# A host that only a few other hosts reach is called unreachable (open)

**Found by** a reading of [the design's record](../relayed-orders.md).

**How it shows.** No replica or router reaches the host. It is listed as unreachable until a relay is drawn from the hosts that do, and `perch host off --if-silent` passes meanwhile.

**Cause.** Each retry tries one other host, and the verdict comes after 1.5 s.

**Dropped on paper.** Trying every host costs 40,000 datagrams for each dead one. Trying the whole rack would narrow it, and not close it.

**Test.** `TestNoHostIsCalledUnreachableWhileAnotherMayReachIt` is expected to fail.
