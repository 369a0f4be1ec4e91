# A server read a finished request again, after a cut or a gateway's death

**Found by** an independent test of the packet path. Releases 0.6 and 0.7 have it.

**How it showed.** After a cut of about a second, a server read up to 147 of 500 requests twice, the second time on a connection that nobody
had opened (`cut-makes-a-server-get-a-request-twice`). After one of two gateways died, an outside server read one old request a second
(`dead-gateway-makes-a-server-get-requests-twice`). Both need a burst of connections that Linux answers with SYN cookies.

**Cause.** The path freed a segment only at its receipt. Another copy could be acknowledged and the connection closed, and the path still sent
its own copy, under a new number. A listener takes a first segment with a valid cookie for a new connection, for up to 2 minutes.

**Fix.** The path notes each acknowledgement and reset that a task is given, and never sends a segment that they cover, from a registry or a flight.
It no longer renumbers a task's old segment, but hands it to `tcpstate`, which looks the socket up first. So a request whose connection has
timed out does not arrive later either. A gateway sees neither sockets nor all answers, so it gives up a connection's first segment
in place of renumbering it. [The design](../segments-and-connections.md) has the options.

**Tests.** `TestASegmentOfNoMoreUseIsNeverSentAgain`, `TestWhatADeadGatewayWasSentIsForgottenOnceItIsAcknowledged` and
`TestAnOldSegmentGoesAgainOnlyByItsResender` failed before. `TestWhatThePathHandsBackIsResentOnlyForASocketThatAwaitsIt` and
`TestAGatewayKnowsTheSegmentsThatCouldOpenAConnectionAgain` check the new parts.

**Cost.** A table entry for each connection that has a segment in flight. If an outage loses an outside client's first segment, that waits for the
client's timer, which can take as long as the outage did. [A later fix](gateway-lets-a-second-segment-overtake.md) ended that for a sole gateway.

**A gateway that was only paused** did the same, as a look for other cases showed: up to 351 of 500 requests came twice (`paused-gateway-makes-a-server-get-requests-twice`).
It woke, and forwarded the segments in its socket, whose copies another gateway had carried. A gateway now ignores a connection's first segment that
has waited there for 32 ms, once, and its origin sends it again if it has not been acknowledged. `TestAGatewayThatHasStalledOpensNoConnectionAgain` failed before.
One or two requests still came twice, since SYNs collided in the gateway's table. That now has sets of seven, in 1 MiB and not half of that.
At a gateway with a lasting queue, each new connection to the outside passes that queue once more.

**What is left.** Each of these needs two gateways and a server that has sent SYN cookies.

- A gateway knows a first segment only if the SYN passed it too, and it may forget a SYN once about ten thousand others have passed.
  The script still failed in 1 run of 20, with 301 requests twice, probably because the burst of SYNs had taken the other gateway.
  `TestAGatewayThatHasStalledSendsNoAcknowledgedSegment` is expected to fail. The next thing to try is to ignore any segment that has waited 200 ms, once for each
  connection. That needs measuring at an overloaded gateway, whose load it adds to. [A later fix](no-gateway-sees-a-whole-opening.md) has the task's host mark first segments instead.
- It forwards what it had read before it stalled, and a second copy however long that has waited.
