# A move or an agent's restart reset new connections to a busy server

**Found by** an independent test of the packet path. Releases 0.6 and 0.7 have it.

**How it showed.** A client had 400 connections to a server whose accept queue was full. Its move reset 109 to 261 of them, and then aborted
(`move-resets-a-busy-servers-new-connections`). A restart of its agent reset 271, which was every one that a SYN cookie had opened
(`restart-resets-a-busy-servers-new-connections`).

**Cause.** The agent learns a socket's numbers from its answer to a stray segment, and passed that answer on as the acknowledgement that the socket might owe.
It is numbered after the data in flight. A listener that has only a cookie takes nothing but the connection's first number, and resets.
The window probe with which CRIU ends a dump is numbered one too low, and did the same to an idle connection if the move aborted.

**Fix.** A socket is unconfirmed while it has received no data, and none of its own has been acknowledged. Its peer is sent only an acknowledgement
that is numbered at the first unacknowledged byte: after a freeze, an abort, and a restart. A restored socket's counts start again, so the target
goes by the number of the source's last acknowledgement. The format is unchanged, and a move to or from 0.7 can still reset such a connection.

**A wrong guess.** The count of received segments seemed to tell a restored socket that had heard its peer from one that had not. It counts the agent's strays too.

**Test.** `TestAPeerThatHasOnlyACookieResetsNothing` failed before.

**Cost.** In the freeze, one lookup for each idle socket that has sent a bare acknowledgement there. Under CRIU that is every connection, and under a standby few.
