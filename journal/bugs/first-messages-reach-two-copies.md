# A stream's first messages could reach two copies

**Found by** a reading of the release's promises, where it was an admitted exception. It had been fixed since; the code was later read again, and the tests run.

**Cause.** Data rode with the opening, which the dialer repeated to whichever copy was there.

**Fix.** No data leaves until a challenge has bound the stream to one epoch. See [stream outcomes](../stream-outcomes.md).

That left [one more way](opening-accepted-twice.md) to deliver them twice.

**Tests.** `TestFirstMessageReachesOneCopyOnly`, `TestReplayAfterThePeerIsForgotten` and `TestDialerThatNeverHeardIsNotForgotten`.

**Cost.** A new stream's first echo takes two round trips.
