# The finisher sent the rest of a write to the next connection

**Found by** reading, after [the same mistake](moved-reader-takes-the-next-connections-data.md) was found in the waiter. Release 0.7 has it too.

**How it showed.** A thread was blocked in a large `send` at a stop. Another later shut that connection down, and gave its number to the next. The new peer got the rest of the old one's data, in every run of a test. Linux returns the count so far.

**Cause.** A blocked call holds its file. The [finisher](stop-cuts-a-transfer-short.md) waited in `ppoll`, which looks the number up afresh whenever it wakes.

**Fix.** In a process with several threads, the rest of a send to a Unix socket waits in the call itself. The finisher could already do that, where seccomp forbids `ppoll`, so only its frame differs and 0.7 carries it. Such a send also ends when the reader shuts a Unix socket down.

It is done only if `SIGPIPE` is ignored, or the call has `MSG_NOSIGNAL`. A call that has sent nothing raises that signal where the first would have returned its count.

**Cost.** The kernel restarts a call that has sent nothing, so a handler with `SA_RESTART` no longer ends that send. Nor does the `pthread_cancel` of musl, or of glibc from 2.41, until the peer reads or closes. That is less harmful than data for the wrong peer.

## Undone for TCP

The fix at first covered TCP too. An independent test of blocked calls showed that it then hid resets (`finisher-hides-a-reset`): after two aborted moves, 6 of 6 reset connections read as a clean end of the stream.
A TCP send that has sent some bytes leaves the socket's error for the next call, but the finisher's has sent none, so it took that error. A Unix send takes it in either case.

That wronged correct programs. The older bug needs one that closes a descriptor under another thread, whose next send could go astray without any move. So TCP waits in `ppoll` again, and the row `replaced_send` of the test now uses a Unix socket.

## What remains

Any transfer goes to the next file if its number was taken **before** the stop, since the finisher is set up by number. The same test found that, and `finisher-sends-to-a-connection-that-took-the-number-earlier` shows it.
The stop has then dropped the last reference to the old socket, so the rest cannot be sent. To return the count instead would take a note of the call's file from before the stop, which has not been tried.

These still look the number up later, and are listed as `finisher-changes-a-call`: a `recv` with `MSG_WAITALL`, a write to TCP, a pipe or a terminal, a send that could raise `SIGPIPE`, and the later buffers of a vector once its first is done.

| Cure | Result |
|---|---|
| Leave `ppoll` out for `recv` too | Tried. The new connection kept its data, but `TestAStopCutsNoTransferShort` failed in `reset` and `handled`. The finisher's call took the `ECONNRESET`, so the program saw a clean end of a stream that had been broken off. |
| Wait in a `recv` with `MSG_PEEK` | It holds the file, but takes the error in the same way. |
| Wait on a copy of the descriptor | The finisher has no call left to close it, and its code may not change while a cluster can go back to 0.7. |
| Compare the file after `ppoll` | That needs new code too, and no number of a socket stays the same through a move. |

No call of Linux both holds a socket and leaves its error, so nothing is left to try within this release.

**Tests.** `TestTheRestOfASendGoesToItsOwnConnection`, and the script `finisher-waits-on-a-half-shut-socket`. `TestAFinishedTransferEndsAsItsCallWould` shows what remains, and the cost.
