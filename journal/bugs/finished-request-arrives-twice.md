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
client's timer, which can take as long as the outage did.

**What is left.** A gateway that stalls still forwards the segments in its socket when it wakes, although another gateway may have carried
their copies. That is a late first sending, and no repeat, but a server with SYN cookies can read its request twice.
