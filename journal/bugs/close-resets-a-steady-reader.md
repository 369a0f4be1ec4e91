# `Conn.Close` reset a peer that was still reading

**Found by** an independent test of the clients, in the fix for [a lost reply](close-drops-the-reply.md).

**How it showed.** A server sent 200 messages of 10 KB and closed. Its client read five a second, and sent one word. It got 106 of them, and then a reset.

**Cause.** The closed end resets a peer that sends and has not read for 10 s. But it took only a new acknowledgement as a sign of reading, and all had long been acknowledged.

**Fix.** A window that moves on counts too. That is not enough: a `Conn` reads its stream again only once half of its inbox is empty, and the window counts whole segments.
So a task that has read since its last timeout says so in a bare acknowledgement, before it repeats what the closed end spurns.

**That left a gap,** which an independent test of the change found. The 10 s ran from the close, so a reader whose first word came later was reset before it had timed out once.
The closed end now counts the peer's timeouts, and not time. So a partition or a freeze does not count either.

**Rejected on paper.** Taking one more message into the inbox at each `Receive`, which has no bound when small messages leave and large ones come.

**Tests.** `TestAbandonedStreamWaitsForASlowReader` and `TestAbandonedStreamCountsOnlyTheTimeThatItsPeerKeepsSending`.

**Cost.** One more packet at a timeout, on a stream that is read and has a backlog. It uses a flag that meant nothing without data.
