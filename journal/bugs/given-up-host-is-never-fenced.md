# A host that was given up long ago may never be fenced (open)

**Found by** a reading of [the design's record](../relayed-orders.md).

**How it shows.** A host was wrongly stated off, and is cut off for over 16 datagram keys. Its old copies run on.

**Cause.** It believes a fence only under a key that it has, and nodes keep 16. Older ones have left `keys.yaml`, and the roll call sends one datagram for each key.

**Dropped on paper.** A larger bound moves the limit. A host that stops its tasks after some silence would lose them in an outage of the store.
Asking over TLS would help only a host whose certificate still counts, and was not built. `TestAHostThatMissedManyKeysCanStillBeFenced` is expected to fail.

**A second case is fixed.** The store forgot all but the last 4,096 hosts to lose tasks, so an earlier one that knew no live node was never found. It now forgets one only when another has had its address, which costs 16 bytes for each vacant one.
Each roll call fences the latest 4,096 and as many of the others in turn, so it sends no more than before. `TestEveryHostThatLostTasksIsStillFenced` shows it.
