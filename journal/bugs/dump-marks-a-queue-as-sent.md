# A dump marked a queue as sent, which hid an urgent byte and stalled the sender

**How we knew.** `TestUrgentDataOnItsWayStopsAMove` failed once with "just after an abort, the gather gave <nil>". Separately, `TestNoConnectionBreaks` had runs of aborts,
and its traces showed a sequence number that jumped at a dump. They are one bug.

**Cause.** To read a send queue, a dump selects it with `TCP_REPAIR_QUEUE`. Anything that pushes the queue just then, such as BBR's pacing timer or a loss probe, marks all of it as sent,
and sends nothing. It ignores both windows. Setting `TCP_NODELAY` pushes the queue too, so the tests now do that at will. Three things followed:

| After the jump | Why |
|---|---|
| An urgent byte that is written later does not show | An acknowledgement is numbered at the end of the peer's window at most. With over 64 KiB marked beyond that, Linux leaves out `URG`. This is the failure that was seen. |
| An urgent byte that was already queued does not show | No segment ever carried it, and acknowledgements are numbered after it. The gather follows the dump, so **a move that commits made it an ordinary byte**, with no abort before. |
| After an abort the sender waits for its timeout | Its loss probe is the last segment, which lies beyond the peer's window and is not sent. |

The check had the same hole for any byte that the agent had not seen, such as one that a full device dropped. A closed socket's description also took its answer's number for its next byte.

## Seeing the byte

| Option | Result |
|---|---|
| Keep the timer from firing | Not possible. The read takes three calls, and a timer that meets the socket's lock runs when that is released. No option cancels the pacing timer. CRIU reads in the same way. |
| Refuse whenever a byte in flight was not seen | Not built. A host that is short of CPU drops packets at the device all the time, so ordinary servers would not move. |
| End each dump with a window probe, which shows the first 64 KiB | Tried for sockets with unsent bytes. The peer's answer breaks `Socket.Current`, and `TestEveryStateIsCarried` never came to rest. A full device drops the probe too. |
| **Read `snd_up` from the kernel** | Chosen for every task that CRIU moves, which already needs BPF. It is exact. It replaces the counter of urgent packets over loopback, which had the same hole. |
| **Scan with the window** | Chosen for the agent, which serves every mover. If some bytes in flight were not seen, it shuts the socket's window and opens it by 48 KiB at a time, and each answer shows the next 64 KiB. It reads back each answer's number, and refuses the move if one is wrong. |

The scan acknowledges nothing new: it takes the answer before it looks at the queue, so its estimate of the oldest byte can only be too early.

**A wrong guess** was that the scan sees everything. Linux numbers an answer at its next byte if that is beyond the window by less than one unit of the receive scale, so a flight of one byte showed nothing.
The kernel's field covers that for CRIU. A Go task that calls `tcprepair.Dump` itself must not do so while an urgent byte of its own is unacknowledged, and that package now says so.

A run on Linux 6.1 under emulation found another. That kernel shuts a window only for a segment that is numbered later than the last, and the scan had taken the unchanged answer of any flight under 48 KiB for rounding.
It now allows only the true unit, and so goes on to a later number.

## Ending the stall

| Option | Result |
|---|---|
| Send the marked bytes from the dump, by a raw socket | Not built. One of them may be urgent, which the dump cannot tell, so even an aborted move would damage the stream. |
| At the thaw, acknowledge the last marked bytes selectively | Worked for 30 kB. At 200 kB the peer had 13,260 bytes for good: the first window's true acknowledgements made the socket undo its recovery, and set its reordering to 151. |
| **The same, once the peer has all that really left** | Chosen. With the socket's timeout at a minute, 30 kB, 200 kB and 1 MiB all arrive at once. The socket keeps what is acknowledged selectively, and sends that too when the peer lacks it. |

The report is left out if it would come sooner than a round trip, since BBR would take that for the path's. A socket still waits for one timeout if its peer has no SACK, if a single segment was marked, or if the move aborts before its gather.

## Tests and cost

Four new rows of `TestUrgentDataOnItsWayStopsAMove`, and `TestAQueueThatADumpMarkedAsSentIsSentAfterAnAbort`, fail without the fix. They passed 120 runs on crowded cores, and `TestNoConnectionBreaks` had 6 aborts in 100 histories.

On Linux 6.1 under emulation, the second test failed once in 24 runs, while the host's cores were busy: the peer got only the first window, so the report had no effect. The cause is not known.
Pauses of 450 ms before and after the thaw did not bring it about on 7.3. `TestNoConnectionBreaks` fails on that 6.1 with and without this change, at "the listener did not take its handshake".

`BenchmarkFreeze`, with 1,000 connections of which 20 are busy, gathered in 2.5, 2.6 and 3.3 ms before, and in 2.7, 2.8 and 2.9 after. Under CRIU each socket costs one more `ioctl`, and each that has a queue some reads of the kernel.
