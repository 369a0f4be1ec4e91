# A stream's first messages could reach two copies

**Found by** a reading of the release's promises, where it was an admitted exception. It had been fixed since; this round read the code, and ran the tests.

**Cause.** Data rode with the opening, which the dialer repeated to whichever copy was there.

**Fix.** No data leaves until a challenge has bound the stream to one epoch. See [stream outcomes](../stream-outcomes.md).

**What is left.** One task can still accept an opening twice, if all of these hold: every answer is lost, it ends the stream, 4,096 other peers come and go, an hour passes,
and the dialer spends over half of that hour frozen for moves. A dialer's clock stands still while it is frozen, so it cannot tell.
Failing any opening that is challenged again after a freeze would close this. It was rejected on paper, since it would break healthy streams in ordinary drains, if rarely.

**Tests.** `TestFirstMessageReachesOneCopyOnly`, `TestReplayAfterThePeerIsForgotten` and `TestDialerThatNeverHeardIsNotForgotten`.

**Cost.** A new stream's first echo takes two round trips.
