# A slow client took a task far past its budget

**Found by** an independent test of the limits, in the release.

**How it showed.** A client that did not read its answers on 300 streams gave a stateless echo task a 401 MB checkpoint. In the release it could not move. Streamed checkpoints had since cured that, but the agent still held 496 MiB.

**Cause.** The task's budget refused only segments that were out of order, so each paused stream took a whole window. Each `Conn` also had an inbox of 1 MiB, with no bound on their sum.

**Fix.** Past the budget, a stream with an unread segment takes no more. A listener's inboxes share 64 MiB. The same run now holds 108 MiB.

**What is left.** Past the budget each stream may still hold one message each way, of up to 1 MiB. A hard cap must either make senders wait behind one that was cut off in mid-message, or reset that one's stream. Both break the first promise. Neither was built.

**Tests.** `TestPausedStreamsStayWithinTheTasksBudget` and `TestAListenerHoldsLittleForStreamsThatNobodyReads`.

**Cost.** Past the budget, a sender to a stream that is unpaused waits for its retransmission timer, up to 1 s.
