# A paused and full stream drops acknowledged messages (open)

**Found by** an independent test of [the fix that keeps acknowledged messages](deletion-drops-acknowledged-messages.md), which left it.

**Symptom.** A Go task had paused its stream, and sent until it was full. Its peer sent 5 messages, had them acknowledged, and was
deleted. The task got `ErrPeerGone` and none of them. A `Conn` keeps them.

**Cause.** `onPeerEnded` ends a full stream at once, since its task may be waiting for `Writable` before it reads.

**Not fixed, and no cure was built.** One could free the send queue, call `Writable`, and discard later sends while `Buffered` goes
on counting them. But a task that sends until it is full would then never stop, and the state would have to survive a move.

**Test.** The script of this name, which fails.

**Fixed in 0.5.** A stream now delivers [all that it acknowledged](../stream-outcomes.md#an-error-follows-all-that-was-acknowledged) before its error.
