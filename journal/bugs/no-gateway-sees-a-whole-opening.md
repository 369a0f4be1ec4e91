# With two gateways, a new connection was reset, or its request came twice

**Found by** an independent test of the packet path, as `hiccup-of-two-gateways-resets-new-connections`, and by one failure in 20 of `paused-gateway-makes-a-server-get-requests-twice`.

**How it showed.** Both need an outside server that has answered with SYN cookies. When both gateways paused for 0.2 s, 45 to 66 of 200 connections were reset. When one woke from a stall, 301 of 500 requests once came twice.

**Cause.** [Each gateway guarded first segments by itself](gateway-lets-a-second-segment-overtake.md), and none sees all of a connection. A gateway knew a first segment only if the SYN had passed it.
And it could hold back only the later segments that came its way, while the host had turned to the other gateway.

**Fix.** The task's host follows each connection to the outside from its SYN to the first answer (`path/unanswered.go`). It marks the first segment for the gateway.
When a later segment takes another gateway, a copy of the first goes ahead of it. Repairs send the first before the rest, as they did inward.

**Tests.** `TestNoSegmentOvertakesAnOpeningByAnotherGateway` and `TestAGatewayThatHasStalledIgnoresWhatTheOriginMarksAsAnOpening` failed before. Both scripts held in 9 runs of 9.

**Cost.** A table entry and a copy of one segment for each connection to the outside, until it is answered. A task has at most 8,192. The mark is the bit that gateways use inward, and begins with cluster version 0.8.

| Not built | Why |
|---|---|
| A gateway ignores every segment that has waited 200 ms | Hosts turn away after 32 ms. And each request would pass an overloaded gateway's queue twice. |
| Later segments wait at the host for the first one's receipt | Every first request of two segments would pay for it, with no fault. |
| For 2 minutes after a move, the host marks the first segment of every request | A drain would double the work of a gateway that is behind. |

**What is left.** A request can still come twice in three cases.

- The task moved, or its agent restarted, between the SYN and the first request, and the SYN took the other gateway. `TestAGatewayThatHasStalledSendsNoAcknowledgedSegment` is expected to fail for that.
- The gateway stalls again with the second copy, which passes however long it has waited.
- It stalls between its look at the clock and its write. No check can close that gap, since the server would have to refuse the late segment, and Linux accepts it.
