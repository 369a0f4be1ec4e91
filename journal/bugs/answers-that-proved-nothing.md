# Four answers meant less than the docs said

**Found by** a review of the release's code, with a failing test for each. They had been fixed since; the code was later read against them, and the tests run.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `CloseSend` and then EOF did not prove delivery. | EOF came at once if the peer had closed first. | It waits for the last acknowledgement. | `TestNoEOFForAMessageThatThePeerDropped`, `TestEOFAfterCloseSendMeansDelivered` |
| A lost reset looked like delivery. | "No such stream" stood for an acknowledgement. | The end that finishes first stays until the other has gone. | `TestLostResetIsNoAcknowledgement` |
| "Aborted" was said of a lost task. | The target's word closed the move, though the source had released it. | The source's word decides. | `TestADiscardedMoveEndsOnTheSourcesWord`, `TestAMoveOfATaskThatHasEndedIsLost` |
| "Refused" followed an attempt that might commit. | A later rejection ended the doubt. | Only an answer from the log does. | `TestRejectionAfterAnAttemptThatMayCommitIsUnknown` |

**Cost.** One more packet for each stream, and more unknown outcomes. [Stream outcomes](../stream-outcomes.md) has the designs that were rejected.
