# `SO_LOCK_FILTER` kept a shared UDP port from moving

**Found by** an independent test of [the fix that keeps flows with their sockets](move-sends-udp-flows-to-other-workers.md). No release had it.

**How it showed.** A container whose UDP sockets shared a port and had that option aborted each move in the freeze.

**Cause.** The restore set the lock with the other options, and Linux then refused the program that steers the port.

**Fix.** The lock is set after the program. A standby does not carry the lock, and leaves such a task to CRIU.

**Cost.** None.

**Test.** `locked-filter-keeps-a-shared-udp-port-from-moving`.
