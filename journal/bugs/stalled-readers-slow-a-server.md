# Stalled readers slowed a server's other replies

**Found by** an independent test of the clients.

**How it showed.** Beside 40 clients that did not read, 300 messages of 100 bytes to a healthy one took 12 s.

**Cause.** Past the task's budget a stream takes one message at a time, until that is acknowledged. The peer holds a lone segment's acknowledgement for 40 ms.

**Fix.** The last segment of a full stream asks to be acknowledged at once.

**Test.** `TestPastTheBudgetAStreamSendsAMessageEachRoundTrip`.

**Cost.** One more acknowledgement each time that a stream fills. Past the budget it still carries only one message a round trip.
