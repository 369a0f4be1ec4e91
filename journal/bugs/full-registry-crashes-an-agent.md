# An agent panicked when its lane's registry was full

**Found by** an independent test of the packet path. Release 0.7 has it, and 0.6 does not.

**How it showed.** Three tasks of one lane had about 13,000 requests outstanding to a host that was cut off, and their own agent
panicked with "index out of range [0] with length 0" (`cut-crashes-a-busy-agent`). So did an agent with one core whose
publishers pushed to a dead host (`dead-subscribers-crash-an-agent`).

**Cause.** A probe takes a packet out of its peer's registry, and registers it again under a new number. A full registry made room by
freeing its oldest packet. But "full" also means that other peers have filled the lane's 16 MiB, and the probed packet may have been the only one.

The limit could also be passed, since one short packet made way for a long one.

**Fix.** A registry frees only packets that it has, and as many as pay for the new one.

**Test.** `TestALonePacketIsProbedThoughItsLaneIsFull` panicked before.

**A second panic** came to light in a reading of the same path. When a gateway dies, its datagrams are sent anew by the next, and the code took
it that each joins a flight. One that is dropped as part of a flood does not. `TestAFloodThatIsBeingDroppedLeavesDeadGateways` panicked before.

**Cost.** None.
