# A host that was given up long ago was never fenced

**Found by** a reading of [the design's record](../relayed-orders.md).

**How it shows.** A host was wrongly stated off, and is cut off for over 16 replacements of `keys.yaml`, or 8 revocations. Its old copies run on.

**Cause.** It believes a fence only under a key that it has, and nodes kept only those, since the roll call sends one datagram for each key.

**Fix.** `keys.yaml` keeps every retired key, and a replica's seed gives every generation. Each fence of the roll call is also sent under those of 16 keys, drawn at random, that are older than the kept ones.
Each doubling of a key's age is equally likely. By arithmetic, a host that missed 20 revocations is found after about 45 s on average, and one that missed 1,000 after 70 minutes.

**Cost.** Up to 16 more datagrams for each such fence, and none in a cluster with no older key. `keys.yaml` grows by one key for each replacement, and earlier releases cannot read it after 253. Keys that they dropped stay lost.

**Dropped on paper.** A larger bound moves the limit. A host that stops its tasks after some silence would lose them in an outage of the store.
Asking over TLS would help only a host whose certificate still counts, and was not built.

**Tests.** `TestAHostThatMissedManyKeysCanStillBeFenced` and `given-up-host-is-never-fenced`.

**A second case is fixed.** The store forgot all but the last 4,096 hosts to lose tasks, so an earlier one that knew no live node was never found. It now forgets one only when another has had its address, which costs 16 bytes for each vacant one.
Each roll call fences the latest 4,096 and as many of the others in turn, so it sends no more than before. `TestEveryHostThatLostTasksIsStillFenced` shows it.
