# A paused task waits for a deleted peer (open)

**Found by** an independent test of [the fix that keeps acknowledged messages](deletion-drops-acknowledged-messages.md), which caused it.

**Symptom.** A task had paused a stream with messages unread, and its peer was deleted. It sent, closed, and got neither
`Delivered` nor `Closed`. After 15 minutes it got `ErrTimeout`.

**Cause.** The error follows the unread messages unless the stream is full. The timeout ignored the waiting error.

**Fix, in part.** The timeout now reports the peer's end. The wait stays, and the timeout still drops what is unread.

Failing at once if anything is unacknowledged was rejected by argument: every paused task that has replied would lose
acknowledged messages, which is worse than the wait. A cure needs a way to report that only the sending direction has failed.

**Test.** `TestAPausedStreamThatTimesOutReportsItsPeersEnd`. The script of this name still fails.

**Fixed in 0.5.** The error [no longer waits](../stream-outcomes.md#an-error-follows-all-that-was-acknowledged) for the task to read.
