# CRIU aborted at a partly acknowledged segment

**Found by** an independent test that checked its record of clients against the promises. Release 0.7 has it.

**How it showed.** One of 65 moves over a reordering wire aborted in its freeze, unharmed: "recv failed (31, want 26)".

**Cause.** Linux joins small segments as it repeats them, and does not trim such a segment when the peer acknowledges a part. A peek at the send queue then gives more than the queue's length, which CRIU takes for an error. Package `tcprepair` allows for that, but carried only the connections of processes that have many.

**Fix.** If a connection has data in flight and has ever repeated a segment, the supervisors carry its process's plain connections, however few.

**What is left.** Only CRIU carries a connection that two processes share, or that is half closed, so such a move can still abort: `criu-aborts-at-a-shared-partly-acknowledged-segment`.

**Test.** The script of this name.
