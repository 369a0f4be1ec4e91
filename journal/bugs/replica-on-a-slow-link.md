# A replica on a slow link never caught up

**Found by** an independent test of the third release.

**How it showed.** At 10 Mbit/s a new replica never caught up. At 100 Mbit/s a restore deposed its own leader 23 times in a minute.

**Cause and fix.** Both had been mended already; see [bulk data between replicas](../slow-links.md). Played again on real processes, a replica joins at 10 Mbit/s in 26 s with 26 MB, and the restore
takes one census and 9 s.

**Tests.** `TestAFetchRunsAtTheLinksSpeedAndResumesAfterACut`, `TestALargeEntryCrossesASlowLinkOnce`, `TestASmallMessagePassesABulkOne`, `TestASlowCommandIsPreparedWhileHeartbeatsGoOn`.

**Left.** The commit that ends a census builds a second state beside the first, so it needs several times the steady memory. That was not measured again.
