# A quick second move dropped bytes from the middle of TCP connections

**Found by** an independent test of containers and move programs.

**How it showed.** With no fault, a server was moved and moved straight back. Some connections lost bytes, with no reset.

**Cause.** Another goroutine was still writing the packets that had waited for `resume`, while `checkpoint` read the sockets.

**Fix.** Only the task's lane writes to its device, and a freeze flushes and pauses that first. A task's steps no longer overlap, so no freeze comes during `resume`. The tester's script passes, over 56 moves.

**Tests.** `TestField02SocketsCrossMachinesAndComeBack`, and `TestKernelGetsNoPacketOnceTheCheckpointHasBegun`, which was written after the fix.

**Cost.** A second move waits for the first one's `resume`.
