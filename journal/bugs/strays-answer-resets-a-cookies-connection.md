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

**A second cause** showed when the package's tests ran with cookies forced on: `TestNoConnectionBreaks` hung, with and without this fix. A cookie keeps the window's
scale in the timestamp that the client echoes, and a restored socket echoes zero. The server then read a window of 64 KiB as 64 bytes. An unconfirmed socket with data
in flight is now given its old echo after the restore.

**What is left.** The scale is still lost if the client moves before it has sent any data, while the server has only a cookie (`TestAClientThatMovesBeforeItSendsKeepsItsWindowScale`).
A standby's freeze does not look at idle sockets. And a client that moves before its SYN is answered goes on without timestamps, since its clock changes.
No byte is wrong, but the connection crawls.

**A wrong guess.** The count of received segments seemed to tell a restored socket that had heard its peer from one that had not. It counts the agent's strays too.

**Test.** `TestAPeerThatHasOnlyACookieResetsNothing` failed before.

**Cost.** In the freeze, one lookup for each idle socket that has sent a bare acknowledgement there. Under CRIU that is every connection, and under a standby few.
