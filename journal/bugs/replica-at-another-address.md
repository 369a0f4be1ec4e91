# A replica that restarted at another address stopped all repairs

**Found by** independent tests of the replicated store and of reports from the field, on the third release.

**How it showed.** `perch replica replace` for a replica that had been given a new address never answered, and no replica got its seat back afterwards. Two replicas that
swapped addresses elected nobody.

**Cause.** The replica was proven, so it kept a member id that the roster had at another address. Messages for it went there. The leader proposed to add that id a second time,
Raft turned the change into an empty entry, and the leader waited for it for ever.

**Fix.** A replica that finds its id at another address, in its own roster or in any report, draws a fresh one. The leader never adds an id that the roster has, stops waiting when an
empty entry takes a change's place, and counts an id as in use only at its own address. The address was not put in the mark, since marks of the third release would then prove nothing.

**Tests.** `TestAReplicaMayChangeItsAddress`, `TestReplicasMaySwapAddresses`.

**Cost.** Such a replica rejoins as after a reboot. A store of one cannot change its address in this way: it says so and waits. Add the new address and remove the old, or restore a backup.
