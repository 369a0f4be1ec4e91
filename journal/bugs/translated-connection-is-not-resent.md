# A connection through a task's own NAT waited for TCP's timer

**Found by** an independent test of the packet path. [Handing segments back](../segments-and-connections.md) brought it, and no release has it.

**How it showed.** A connection to a redirected port resumed 5.8 s after an outage (`redirected-connection-outwaits-an-outage`).

**Cause.** `tcpstate` looked for a socket with the ends that the device saw, found none, and took the connection to have ended.

**Fix.** If it finds no socket, it asks the connection tracker for the other ends, and looks again.

**Test.** The translated rows of `TestWhatThePathHandsBackIsResentOnlyForASocketThatAwaitsIt`.

**Cost.** One query for each missing socket, in a namespace that tracks connections.

**Wrong guess.** That the tracker's answer to one query is complete. It is marked as one of several, and the library waited for the rest until the query asked for an acknowledgement.

**What is left.** A connection that a task forwards to a namespace inside it has no socket in the task's own, so it should still wait. That was not run.
