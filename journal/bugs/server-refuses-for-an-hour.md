# A server refused everyone for an hour

**Found by** a load test of the release, with many short-lived clients.

**How it showed.** 264,000 short-lived clients each asked one question, and reset the stream. The server had no stream open, and reset every new client.

**Cause.** A dialer that may not have heard of its acceptance is remembered for an hour, so that its opening is not accepted twice. One that resets has never acknowledged anything, so all counted, and filled the table of 262,144.

**Fix.** A dialer that has ended the stream will not open it again, so it is not held. That leaves a server that itself resets so many. A full table now forgets every peer without a stream,
and moves the cookie to its next era. A dialer whose opening left in an earlier era gets `ErrReset`, and does not send it again.

Doing that at every sweep would need no hour's hold at all, but would fail healthy openings once in 4,096 peers. Rejected on paper.

**Tests.** `TestDialersThatResetLeaveNoRecord` and `TestAServerThatHasResetVeryManyServesAndAcceptsNoneTwice`.

**Cost.** Openings that are on their way when a full table is emptied fail. No format changes.
