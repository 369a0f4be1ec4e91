# A node's TCP did not leave from its own address

**Found by** an independent test of the third release, for hosts. Reading the fix showed that replicas and routers still did it.

**How it showed.** A host listened on its machine's second address, and the replicas' firewalls admitted only that. It could not register (`source-address`).

**Cause.** Connections were dialed with no source, so the machine's routes chose one.

**Fix.** Every node dials from the address that it listens on. The first fix covered only hosts, which the script tries. Raft's links, the relay of registrations, and routers' feeds and registration now do so too.

**Tests.** `TestReplicasAndRoutersDialFromTheirOwnAddresses`, which failed for all four nodes before the second fix. The script holds.
