# A task that took its link down and up was unreachable for good

**Found by** an independent test of the third release.

**How it showed.** Its address was gone, and `perch trace` exited 0 (`link-bounce`).

**Cause.** Linux removes a device's IPv6 addresses when it goes down.

**Fix.** The agent sets `keep_addr_on_down` on the device.

**Tests.** `TestTaskKeepsItsAddressThroughALinkBounce`.
