# A gateway took the backlog of its stall for new packets

**Found by** the fixes of [slow handshakes](gateways-death-after-a-slow-handshake.md) and [late copies](unmarked-copy-repeats-an-outsiders-request.md), as what each had left.

| Script | How it showed |
|---|---|
| `gateways-death-after-its-pause-waits-3-s` | A SYN waited 0.6 s at a paused gateway. The client took that for its round trip, and a later loss cost it over 3 s. |
| `woken-gateway-repeats-a-request-after-a-restart` | First requests waited there while their repeats took another gateway. The task's agent restarted, and the server then read them again. |

**Cause.** A TUN device does not say how long a packet has waited, and a gateway could not tell a stall from a quiet time. So it marked nothing as late.

**Fix.** Each queue reads its device at least every 100 ms (`netguest/gatewaystall.go`). After a gap of 300 ms, it marks the SYNs, SYN-ACKs and first segments in its backlog, and the task's agent treats them as it does other late ones.
A client's SYN is held to the end of the backlog, and is not marked if its repeat is there too. Linux would answer the prompt with a reset and no new SYN, and that could end the connection at a NAT.

| Not built | Why |
|---|---|
| Time each SYN with a packet socket | It is exact, but runs a filter on every packet, and needs another capability. |
| Take any gap between packets for a stall | Each connection to a quiet gateway would pay a round trip and a reset. |
| Drop the TCP data of a long stall | Clients that have backed off would wait for seconds. |

**Cost.** An idle gateway wakes ten times a second for each queue. A packet costs one more comparison. A connection that opens during a stall takes one more round trip, even if its SYN came at the stall's end.

**Tests.** Both scripts failed before, and now hold: the first in 0.88 s. `TestAGatewayMarksTheOpeningsThatWaitedThroughItsStall` and `TestADeviceThatNeverEmptiesHoldsNoSYNForLong` check the marks.

## What is left

**A client that has repeated its SYN** has no round trip, and a timeout of 3 s (`gateways-death-after-its-long-pause-waits-3-s`). Linux obeys a prompt only before its first repeat.
An echo of the client's present clock would give it a short round trip. But the gateway cannot know that clock, and a guess that is ahead draws a reset.

**A first segment can still come twice** (`woken-gateway-repeats-a-request`):

- Inward, if the stalled gateway never saw the SYN, and the task has also moved or its agent has restarted (`woken-gateway-that-missed-the-syn-repeats-a-request`). Nobody then knows the segment for a first one. Left to try: carry and save the agent's record of first segments.
- Outward, if the SYN took another gateway and the task has moved since (`TestAGatewayThatHasStalledSendsNoAcknowledgedSegment`). Left to try: carry the task's unanswered connections.
- Outward, if the gateway stalls between its last look at the clock and its write. No fix is possible. Whatever it checks, it can stop after the check, and a host that waited for it could not outlast a dead gateway.

**That fix broke three things,** as an independent test found. It marked every segment that a listener could take for a cookie, and the task's agent may drop what is marked.

| Script | What was dropped |
|---|---|
| `gateways-stall-hangs-a-cookies-connection` | A bare acknowledgement, which no client repeats. A server that speaks first never did. |
| `gateways-stall-drops-the-answer-to-a-greeting` | The data behind such an acknowledgement, while that was being looked up |
| `gateways-stall-drops-a-live-connections-request` | The second segment, after a first of 1 to 3 bytes |

Now only a segment with the very first byte is marked. A bare acknowledgement waits for the backlog's end, and goes unmarked unless data has followed it. Leaving it alone altogether would let it open a finished connection again, for the marked data to fill.
