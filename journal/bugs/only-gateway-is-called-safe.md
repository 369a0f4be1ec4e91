# A drain called a prefix's only gateway safe

**Found by** an independent test of the operator's tools.

**How it showed.** `perch drain` of the gateway exited 0. Once it was stopped, outside clients reached no task (`only-gateway-is-called-safe`).

**Cause.** A host was safe once it had no task to move and no sender needed it to forward for a moved one. A gateway's tasks are not moved, and only routers know its prefixes.

**Fix.** While a drain waits on a gateway, the leader asks the routers for the gateways, as hosts do. It proposes `Safe` only once each prefix is also on a gateway that is neither off nor cordoned.
So two gateways that are drained together do not stand in for each other. Nor does a wider prefix, whose gateway may filter or lack the NAT. Answers count only from 1.1 s after the drain began, by when routers have forgotten a gateway that died before it.
Meanwhile the drain waits with `no_target` and names the prefix, or with `silent_host` if no router hears the gateway. Stopping the gateway, or stating it off, ends the wait, so the last one can be retired.
Only what the leader proposes has changed, so logs replay as before.

**Tests.** `TestAGatewayIsSafeOnlyOnceOthersPassItsPrefixes`, `TestGatewaysThatAreDrainedTogetherDoNotStandInForEachOther` and `TestAGatewayThatDiedJustBeforeADrainIsNoStandIn` fail without the fix. The script holds.

**Cost.** A gateway's drain takes 1.1 s in place of 0.2 s. That of a gateway which crashed waits for `perch host off`.

**Left.** The finding is made once. A gateway that was called safe stays so until it is uncordoned, even if its stand-in dies later. Draining it again asks afresh.
