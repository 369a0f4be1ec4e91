# After a move by CRIU, a write to a slow reader timed out

**Found by** an independent test of the fixes of sockets and timers.

**How it showed.** A program wrote lines to a full Unix stream under `SO_SNDTIMEO` of 4 s, and its reader took ten a second. No write timed out until CRIU had moved it.

**Cause.** A write takes its sender's room until all of it has been read. CRIU carried 278 lines as one write, so the reader freed no room for 28 s.

**Fix.** The source reads the size of each unread write from the kernel, and the target cuts CRIU's image of the queue at those places (`criu/unixstreams.go`). A connection that the mover makes again is refilled in the same parts.
The sizes only choose where to cut, so a wrong one cannot change the data. A standby already kept them.

**Cost.** Two reads of the kernel's memory and one more send for each unread write, and one pass over two of CRIU's images, for a task that has such a queue. A target of 0.7 still joins them.

**Tests.** `move-times-out-a-write-to-a-slow-reader`, `holds-unix-writers-through-moves` and `TestEachUnreadWriteGetsAnEntryOfItsOwn`.
