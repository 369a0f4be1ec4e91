# A test of what a move leaves behind raced the kernel's loss probe

**Found by** CI, which refused a release: `TestOnlyDataThatThePeerHasAcknowledgedIsLeftOut` said "of segments of
[100 200 200 300] bytes, [200 200 300] are sent".

**Why it mattered.** `luggage.Unheard` decides which of a connection's bytes a thawing task does not send again, so it was
treated as lost data until the cause was known.

**Cause.** The test was wrong, and the product right. It failed 3 times in 600 on four busy cores. Each time the two
segments of 200 bytes had the same flow and sequence numbers, and the filter had removed only the 100 acknowledged
bytes. With two segments in flight, Linux repeats the last after two round trips and 2 ms (the tail loss probe, RFC 8985).
The move then carries that repeat like any other packet in the device's queue.

| Pause before the move | `tcp_early_retrans` | Segments, in 10 runs of 10 |
|---|---|---|
| 30 ms | 3, the default | 100 200 200 300 |
| 30 ms | 0 | 100 200 300 |
| 300 ms | 0 | 100 100 200 300 300, from the retransmission timer |

**Guesses that failed.** That the move doubles a segment, once from those that it keeps and once from the device: the
repeat goes away with the probe. That turning the probe off is enough: the last row shows a second race, 200 ms wide.

**Fix.** The rig's `stopTimers` turns the probe off and sets the routes' `rto_min` to a minute, before and after the move.
The assertion is unchanged, so a move that did double a segment would still fail it. Comparing sets of bytes would have
let that through.

**Test.** The same one. It passed with a pause of 1.2 s before the move, and 1,600 times of 1,600 on four busy cores.

**Cost.** None.
