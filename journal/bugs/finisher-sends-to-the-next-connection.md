# The finisher sent the rest of a write to the next connection

**Found by** reading, after [the same mistake](moved-reader-takes-the-next-connections-data.md) was found in the waiter. Release 0.7 has it too.

**How it showed.** A thread was blocked in a large `send` at a stop. Another later shut that connection down, and gave its number to the next. The new peer got the rest of the old one's data, in every run of a test. Linux returns the count so far.

**Cause.** A blocked call holds its file. The [finisher](stop-cuts-a-transfer-short.md) waited in `ppoll`, which looks the number up afresh whenever it wakes.

**Fix.** In a process with several threads, the rest of a send to a socket waits in the call itself. The finisher could already do that, where seccomp forbids `ppoll`, so only its frame differs and 0.7 carries it. Such a send also ends when the reader shuts a Unix socket down.

It is done only if `SIGPIPE` is ignored, or the call has `MSG_NOSIGNAL`. A call that has sent nothing raises that signal where the first would have returned its count.

**Cost.** The kernel restarts a call that has sent nothing, so a handler with `SA_RESTART` no longer ends that send. Nor does the `pthread_cancel` of musl, or of glibc from 2.41, until the peer reads or closes. After a reset, the program's next call fails with `EPIPE` and not `ECONNRESET`. All that is less harmful than data for the wrong peer.

## What remains

These still look the number up later, and are listed as `finisher-changes-a-call`: a `recv` with `MSG_WAITALL`, a write to a pipe or terminal, a send that could raise `SIGPIPE`, and the later buffers of a vector once its first is done.

| Cure | Result |
|---|---|
| Leave `ppoll` out for `recv` too | Tried. The new connection kept its data, but `TestAStopCutsNoTransferShort` failed in `reset` and `handled`. The finisher's call took the `ECONNRESET`, so the program saw a clean end of a stream that had been broken off. |
| Wait in a `recv` with `MSG_PEEK` | It holds the file, but takes the error in the same way. |
| Wait on a copy of the descriptor | The finisher has no call left to close it, and its code may not change while a cluster can go back to 0.7. |
| Compare the file after `ppoll` | That needs new code too, and no number of a socket stays the same through a move. |

No call of Linux both holds a socket and leaves its error, so nothing is left to try within this release.

**Tests.** `TestTheRestOfASendGoesToItsOwnConnection`, and the script `finisher-waits-on-a-half-shut-socket`. `TestAFinishedTransferEndsAsItsCallWould` shows what remains, and the cost.
