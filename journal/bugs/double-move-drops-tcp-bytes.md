# A quick second move dropped bytes from the middle of TCP connections

**Found by** an independent test of containers and move programs.

**How it showed.** With no fault, a server was moved and moved straight back. Some connections lost bytes, with no reset.

**Cause.** Another goroutine was still writing the packets that had waited for `resume`, while `checkpoint` read the sockets.

**Fix.** Only the task's lane writes to its device, and a freeze flushes and pauses that first. A task's steps no longer overlap, so no freeze comes during `resume`. The tester's script passes, over 56 moves.

**Tests.** `TestField02SocketsCrossMachinesAndComeBack`, and `TestKernelGetsNoPacketOnceTheCheckpointHasBegun`, which was written after the fix.

**Cost.** A second move waits for the first one's `resume`.

**On starved cores the script can still fail,** with connections that fall short, and none that is wrong or reset. We played a copy that waits 40 s in place of 8, at a load of about 300.
Seven of ten runs ended whole, within 23 s. There the client's sockets had measured round trips of 2 to 6 s, and were waiting for timers of 5 to 22 s.
In the other three, 1, 24 and 35 connections were still behind after 40 s. Those that we looked at had a gap in each direction, had got nothing in order for 20 to 35 s, and had timed out two or three times, though acknowledgements still came.
The likely cause showed in six more runs, two of which fell short after 15 s. In five, the client's kernel dropped 2,700 to 17,000 segments as too old (`PAWSEstab`). The one without any ended soonest.
A capture showed the server's data coming after one of its own later acknowledgements, with a timestamp that was 0.2 to 1.6 s older. So a copy that was delayed or repaired is refused, and the socket waits for its timer.
Left to try: hide the timestamps of a late copy between tasks, [as a gateway does](tcp-beyond-a-gateway-sleeps.md).
