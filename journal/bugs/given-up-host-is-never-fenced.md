# A host that was given up long ago may never be fenced (open)

**Found by** a reading of [the design's record](../relayed-orders.md).

**How it shows.** A host was wrongly stated off, and is cut off for over 16 datagram keys. Or it misses the replacement of every replica and router, while over 4,096 other hosts lose tasks. Its old copies run on.

**Cause.** Both lists are bounded, since the roll call fences each remembered host under each remembered key: up to 140,000 datagrams in 10 s as it is.

**Dropped on paper.** Larger bounds move the limit. A host that stops its tasks after some silence would lose them in an outage of the store.

**Test.** `TestEveryHostThatLostTasksIsStillFenced` is expected to fail. It shows the second case only.
