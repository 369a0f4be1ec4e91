# A gateway that restarts during its drain is listed as safe

**Found by** an independent test of the mends to restores and drains. It is open (`restarted-gateway-is-listed-as-safe`).

**How it shows.** A prefix's only gateway is stopped with SIGTERM and started again while its drain waits. The drain succeeds, and the running gateway is listed as safe with no stand-in.

**Cause.** A host that is off is safe at once, and a registration does not clear `Host.Safe`.

**Left to try.** Clear it when a gateway registers, behind the log's mark for amended rules. That was not built: a drain that is still open would have to watch the host again, and one that has ended has already answered.
