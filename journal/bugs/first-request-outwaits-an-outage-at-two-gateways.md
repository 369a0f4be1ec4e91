# With two gateways, an outside client's first request outwaited an outage

**Found by** an independent test of the packet path. The fix for [requests that came twice](finished-request-arrives-twice.md) brought it, and no release has it.

**How it showed.** A first request was answered 6.2 s after an outage of 7.5 s (`first-request-outwaits-an-outage-at-two-gateways`).

**Cause.** A gateway cannot tell whether a connection has finished through another gateway, and a listener that uses SYN cookies would take a late first segment for a new connection.
So a gateway that had a rival left first segments to the client's timer.

**Fix.** The end that knows decides. The gateway resends the segment with a mark, and the task's agent delivers it only if it has followed the connection from its SYN and seen no answer,
or if the kernel has a socket for it that has received nothing. The connection's other segments wait for that lookup. A gateway also forgets a SYN once the client has acknowledged its answer,
since a late copy would make a finished connection look new. The question whether a gateway is alone has gone, and with it the error of a gateway that was cut off as a second one started.

**Tests.** The script now waits 0.3 s. `holds-cut-gateway-repeats-no-request` has 100 of 100 requests twice if the agent ignores the mark, and none otherwise.
`TestAGatewayMarksAnOpeningThatItResendsAfterAnOutage`, `TestAGatewayResendsNoSYNOnceItsClientHasTheAnswer`, `TestALateOpeningReachesAConnectionThatAwaitsIt` and `TestALateOpeningOpensNoFinishedConnectionAgain` check the parts.

**Cost.** One bit in the header of a gateway's packets, from cluster version 0.8. Until an upgrade is finished, a sole gateway too leaves first segments to the client. One lookup for each late first segment.

**Wrong guess.** That this bug had failed the audit in CI. [That had another cause](gateways-death-after-a-slow-handshake.md).

**What is left.** A connection of which the server has only a cookie is unknown to an agent that has restarted since. Its first segment is left to the client, and a second segment can then draw a reset.
