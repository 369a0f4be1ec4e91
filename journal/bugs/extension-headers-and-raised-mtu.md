# TCP crawled behind an extension header, and a raised MTU lost packets

**Found by** an independent test of the third release.

**How it showed.** With an IPv6 destination option, 103 KiB passed where 2 GiB should (`extension-headers`). Two tasks that set their MTU to 1,500 could not finish a large exchange (`raised-mtu`).

**Cause.** The TUN library could not cut TCP behind an extension header. A packet over the MTU was dropped with no error.

**Fix.** The agent cuts and joins segments itself ([lanes](../lanes.md#devices)), and answers a packet that is too large with the ICMPv6 error that a router would give.

**Tests.** `TestSegmentsBehindExtensionHeadersAreWholeAndSummed` and `TestDroppedPacketsAreExplained`.
