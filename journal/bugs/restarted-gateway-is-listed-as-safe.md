# A gateway that restarts during its drain is listed as safe

**Found by** an independent test of the mends to restores and drains. It is open (`restarted-gateway-is-listed-as-safe`).

**How it shows.** A prefix's only gateway is stopped with SIGTERM and started again while its drain waits. The drain succeeds, and the running gateway is listed as safe with no stand-in.

**Cause.** A host that is off is safe at once, and a registration does not clear `Host.Safe`.

**Dropped on paper.** Clearing it when a gateway registers, behind the log's mark for amended rules, takes a few lines. But a drain never watches a host again once it is safe, so a rack's drain would end as aborted, blaming an uncordon, because one gateway restarted, even with a stand-in.
And the drain that ended during the restart has already answered. Nothing was built.

**Fixed in 0.5.** A registration now clears the word, and the leader keeps asking after the stand-ins of each safe gateway, and commits its loss. Working it out at each read was the
alternative, but watchers would never hear of the change. `TestASafeGatewayIsNeededAgain` has the four ways.
