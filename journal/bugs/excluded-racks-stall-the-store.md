# Excluded racks held the log's thread for seconds

**Found by** an independent test of limits and guards.

**Symptom.** 300 moves that each excluded 222 racks of 60 emptier hosts deposed the leader (`excluded-racks-stall-the-store`).

**Cause.** Hosts that are avoided stay empty, so they rise to the top of the placement heap. Each choice went past all 13,320,
and compared each with the whole list.

**Fix.** The list is a set. When more hosts are excluded than there are racks, the choice takes the best of each other rack's
own heap. Hosts with no rack gained a heap for that. The order of hosts is total, so the choice is the same as before, and old
entries replay alike. Always going by rack would be slow where each host is its own rack.

**Test.** `TestExcludedRacksAreNotSearched` compares choices with a plain scan, and fails if the fleet's heap is touched.

**Cost.** A host with no rack sits in two heaps for each kind, as one with a rack always did.
