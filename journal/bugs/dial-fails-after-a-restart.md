# A dial just after a restart was told that the task was gone

**Found by** CI, once, under load, in `TestListenerGetsItsAddressBackAfterACrash`. It was not in the release, whose dials to a lost task hung.

**How it showed.** `ListenAgain` had returned, and a peer's `Dial` gave `ErrPeerGone`.

**Cause.** By reading: a host gives a packet back as soon as one router says that its peer is nowhere. A router hears of a restart a little after the caller does, and the stream took one refused hello as final.
The first guess was the peer's cache, but a refusal already needs a router's answer to that very packet.

**Fix.** A refused hello ends its stream only once the dial is 2 s old. Streams that are bound to a copy still end at once, since that copy never returns.
That alone made a dial to a deleted task take 3 s too. Deletion is final, so a router now says which it is, with the hint kind `Deleted`, and such a dial fails at once.

**What is left.** A router that lags by more can still cause it, as when the dialer and the routers are cut off together (`TestADialOutlastsRoutersThatMissedARestart`, which is expected to fail).
Such routers cannot tell that from a dead store, so the only cure is that no dial to a lost task ever fails. A TCP connection in that moment is refused, as it is until the restarted server listens.

**Tests.** `TestARouterThatLagsARestartFailsNoOpening`, which failed before, and `TestADialToADeletedTaskFailsAtItsFirstRefusal`.

**Cost.** A dial to a lost task fails after about 3 s, where it took milliseconds. Wire format 2, which is unreleased, has one more kind of hint.
