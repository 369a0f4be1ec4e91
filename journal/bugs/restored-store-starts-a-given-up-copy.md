# A restored store's word started a copy that had been given up

**Found by** a tester of the store, who attacked [the last fix of this wait](lagging-follower-starts-a-given-up-copy.md).

**How it showed.** A source's agent died in a cold move's stop. Its host was stated to be off, and the task was restarted elsewhere. The store was then restored from an earlier backup.
The agent came back, started the old copy beside the new one on the same storage, and stopped it a moment later.

**Cause.** The leader's verdict reflects every commit that it has, but a restore had removed `host off`. The backup listed the host, so the leader vouched for it before the census had compared the two copies.

**Fix.** The leader does not answer the question with its nonce while any host has yet to rejoin, or while the asker has an order to drop a copy that it has not obeyed. The agent asks again every 200 ms. No format changes.

**Not chosen.**

- To wait only for the asker's own account. The later copy's host may rejoin after it, and the order to drop the old copy may arrive after the verdict.
- To stop waiting at `perch store reopen --leave-silent`. That was the first version. The silent host may be the one with the later copy, and two copies on one storage are worse than none.

**Cost.** After a restore, such a task stays stopped until every host has rejoined or is stated to be off, even if its own host was never given up.

**Limit.** The store can wait only for hosts that the backup, a router or another host tells it of.

**Tests.** `restored-store-starts-a-given-up-copy`, `TestARestoredStoreVouchesForNoHostThatMayHaveAGivenUpCopy` and `TestAReopenedStoreVouchesOnceItsSilentHostIsOff`.
