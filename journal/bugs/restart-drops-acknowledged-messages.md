# A restarted sender's acknowledged messages were dropped

**Found by** an independent test of the clients and connectors.

**Symptom.** A server sent 200 messages, called `CloseSend`, received `io.EOF`, crashed and came back. Its slow client got 105,
and `ErrPeerRestarted`.

**Cause.** `admitEpoch` ended every stream of the old epoch at once, with whatever it had acknowledged and not delivered.

**Fix.** It goes through `onPeerEnded`, as [a deletion](deletion-drops-acknowledged-messages.md) does. A stream that stays takes
the new epoch, since a checkpoint has one for each peer. If the peer dialed it, it also takes a number that the new copy cannot
use. It is past opening, so the new copy can only answer it with `gone`.

**Test.** `TestAcknowledgedMessagesOutliveTheirSender`, and the script of this name.

**Cost.** As for a deletion. No format changes, so if the reader moves before it has read, its error is `ErrReset` and not
`ErrPeerRestarted`.
