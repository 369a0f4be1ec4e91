# Deleted clients left their streams behind

**Found by** a review of the release's code, with a failing test. It had been fixed since; the code was later read again, and the tests run.

**How it showed.** A server kept the streams of deleted clients, and at 131,072 refused everyone.

**Cause.** An idle stream has no timer, and a deleted task sends nothing.

**Fix.** Each new stream probes two old ones that have been quiet. A router's word that the peer is nowhere ends them, and so does an answer from a restarted peer. See [stream outcomes](../stream-outcomes.md).

**What is left.** The streams of a peer whose host is dead, and not yet declared off, stay until it is.

**Tests.** `TestNewStreamsFreeThoseOfPeersThatHaveGone` and `TestStreamsToADeletedTaskFailPromptly`.

**Cost.** Up to two probes for each new stream.
