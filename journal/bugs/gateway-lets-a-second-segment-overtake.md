# A gateway withheld a connection's first segment, and sent the second

**Found by** an independent test of the packet path. The fix for [requests that came twice](finished-request-arrives-twice.md) brought it, and no release has it.

**How it showed.** A server that had answered with SYN cookies reset connections whose first request had two segments: about 40 of 200 after a gateway's pause of 0.2 s
(`gateways-hiccup-resets-new-connections`), and up to 59 after a cut (`cut-resets-outsiders-new-connections`).
An outside client's first request waited 5.9 s after an outage (`outsiders-first-request-outwaits-an-outage`).

**Cause.** A gateway ignored an outward first segment that had waited, and gave up an inward one that was old. It did so even if no other gateway could have carried a copy.
The second segment went on, and failed the cookie.

**Fix.** Outward, a gateway ignores the connection's later segments too, until the first has passed or a second has gone by. Inward, probes and repairs send the first segment before the rest.
A gateway asks the routers each second whether it is the only one. If so, it resends a first segment until the client acknowledges an answer. Otherwise it gives up the connection's segments together.

**Tests.** `TestAGatewayLetsNothingOvertakeAnOpeningThatItIgnores`, `TestAnOutsidersOpeningIsNeverOvertaken` and `TestASoleGatewayGivesUpAnOpeningThatWasAnswered` each fail without their part.

**Cost.** One query a second from each gateway, a lookup for each inward segment, and a pass over the registry for each inward repair.
A connection that returns to a gateway within a second of its stall may be diverted again.

**Wrong guess.** That a sole gateway sees every acknowledgement. It has a task for each lane, and the answers may pass another. The client's own acknowledgements do pass the one that keeps its segments.

**What is left.**

- If both of two gateways pause, 45 to 66 of 200 connections are still reset (`hiccup-of-two-gateways-resets-new-connections`), against 0 to 30 on 0.7.
  If only the one in use pauses, over the connections that have cookies, 0.7 resets as many (61, against 66). Probably the second segment takes the other gateway while the first
  waits; that was not captured. The origin would have to keep them together. Ignoring stays, since without it a paused gateway repeated up to 351 of 500 requests.
  [A later fix](no-gateway-sees-a-whole-opening.md) did that.
- With two gateways, a first request still waits for the client's timer, since one gateway cannot tell whether the connection has finished through the other.
  A wait is better than a request that comes twice. `TestOneOfTwoGatewaysResendsAnOpeningAfterAnOutage` is expected to fail. A cure needs the receiver to remember its finished connections.
- A gateway that is cut off from the routers does not learn of a second that starts meanwhile, and resends as if it were alone.
