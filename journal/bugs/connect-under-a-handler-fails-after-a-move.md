# A connect under a signal's handler failed after a move

**Found by** a review of the journal, where [the standby's design](../standby-connections.md) had admitted it.

**How it showed.** A handler with `SA_RESTART` interrupted a blocking `connect`. The handshake ended and the task moved while the handler ran, and the call then failed with `EISCONN` (`connect-under-a-handler-fails-after-a-move`).

**Cause.** The kernel repeats the call once the handler returns. That succeeds because the socket is still `SS_CONNECTING`, whereas a restored one is `SS_CONNECTED`. Both engines mend a thread that is in the call itself, but this one's registers are in a frame on its stack.

| Option | Verdict |
|---|---|
| Restore the socket as `SS_CONNECTING` | No call does. In repair mode `__inet_stream_connect` finds the connection established, and goes on to the other state. |
| Write the result into the frame | A stale frame cannot be told from a live one, and the handler may have read its context. |
| Let the handler return first | Built in 03864b20, and undone. |

**Open.** In that commit the [search for handlers' frames](clock-read-under-a-handler.md) also found one that was set back to a `connect`. The thread then ran on and was stopped again, and the move was refused if the handler lasted. But [a stale frame then kept a task from ever moving](interrupted-connect-keeps-a-task-from-moving.md), which is likelier than a handler that runs at the freeze.

**Test.** The script, which is expected to fail.
