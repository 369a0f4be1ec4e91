# A moved socket slept at a shut window

**Found by** an independent check of clients' records, in one of 26 rounds.

**How it showed.** `tests/checker/run perch 870210 -exact=false -tasks 60 -pace 150`, with 0.5% loss. The client's agent was down for a while. The server moved as it returned, then the client moved, and a move of the server was cancelled.
One bulk connection read nothing until 3 s after the agent's return. Others between the same two containers flowed, and the machine was not starved. No byte was lost.

That record was not kept. `moved-sender-sleeps-at-a-shut-window` has the same steps but the last two, and a chosen loss, and stalled for 4.5 and 5.3 s. That the first stall had this cause is only argued.

**Cause.** An agent probes a window that it has seen shut. A move's target has seen nothing, and learns of it only from the peer's next packet. If the peer is away, and its one word that the window has opened is lost,
the socket is left to its own probes, which double. `ss` showed the next one 6 s off.

**Fix.** 750 ms after a thaw, the agent looks for sockets that have data, none of it in flight, and no known window. It probes for those as it does after its own restart.
Taking the state from the luggage would have changed its format, and looking during the restore would have lengthened the freeze.

**Test.** `TestTargetProbesAWindowThatShutBeforeTheMove` failed before, for an open socket and a closed one. The script holds in three runs of three, with waits under 0.4 s.

**Cost.** One listing of the task's sockets after each thaw, outside the freeze. Not timed.

**Left, by argument.** A socket whose window was shut, and which is given its next data only after that look and while its peer is away, still waits for its own probes.
