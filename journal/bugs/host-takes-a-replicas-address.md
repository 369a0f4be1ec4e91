# A host could register at a replica's address

**Found by** an independent test of the operator's tools, in the release.

**How it showed.** An agent was started with the port of a replica that was down. It registered and was given tasks, and the replica could not start.

**Cause.** The state refuses a router's address, but does not know the replicas, whose roster is beneath it.

**Fix.** The leader refuses a seated replica's address before it proposes a host's or a router's registration, so old entries replay as they ran.
`--check` reports it from `cluster.yaml`. A start does not, since that file may still list a replica that has been removed.

**Test.** `TestNoHostOrRouterTakesAReplicasAddress` fails without the fix, and the script `host-takes-a-replicas-address` holds.

**Cost.** None. A host that is already registered there stays until it is stated to be off.
