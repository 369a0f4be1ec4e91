# A connect under a signal's handler failed after a move

**Found by** a review of the journal, where [the standby's design](../standby-connections.md) had admitted it.

**How it showed.** A handler with `SA_RESTART` interrupted a blocking `connect`. The handshake ended and the task moved while the handler ran, and the call then failed with `EISCONN` (`connect-under-a-handler-fails-after-a-move`).

**Cause.** The kernel repeats the call once the handler returns. That succeeds because the socket is still `SS_CONNECTING`, whereas a restored one is `SS_CONNECTED`. Both engines mend a thread that is in the call itself, but this one's registers are in a frame on its stack.

| Option | Verdict |
|---|---|
| Restore the socket as `SS_CONNECTING` | No call does. In repair mode `__inet_stream_connect` finds the connection established, and goes on to the other state. |
| Write the result into the frame | A stale frame cannot be told from a live one, and the handler may have read its context. |
| **Let the handler return first** | Chosen. |

**Fix.** The [search for handlers' frames](clock-read-under-a-handler.md) also finds one that is set back to a `connect`. The thread then runs on and is stopped again, and the move is refused if the handler lasts. Handlers that wait are rare.

**Cost.** Two comparisons for each frame that is found.

**Test.** `TestAHandlerOverAConnectIsRefusedUnharmed`, which failed before, and the script. The search has its old bounds: it misses a handler with over 128 KiB on its stack.
