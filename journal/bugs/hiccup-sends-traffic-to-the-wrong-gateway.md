# A gateway's short pause sent its traffic into another network

**Found by** an independent test of names and gateways.

**Symptom.** The sole gateway of a /48 paused for 0.1 s. For 3 s its packets left by the gateway of a /32, which led elsewhere, and a connection stalled
(`hiccup-sends-traffic-to-the-wrong-gateway`). With no fault, and two equal gateways 70 ms away, 2% of UDP datagrams left twice.

**Cause.** A gateway's standing ranked above the length of its prefix, and 32 ms without an echo lowered that standing for 3 s. The same 32 ms resent the packets in flight through
another gateway, which has no way to know that they are repeats.

**Fix.** The prefix ranks first. A gateway loses it only when two routers' answers in a row have left it out. One answer no longer makes an idle host forget a gateway,
and a router that has just started gives no list until it has had time to hear them all, since either had the same effect. Only TCP is resent at 32 ms. Other packets stay with the
first gateway, which drops repeats, for 0.4 s. Later packets take the next gateway at once, as before.

**Tests.** `TestAPrefixStaysWithItsSoleGateway`, `TestADatagramLeavesOnceThroughSlowGateways` and `TestRouterListsTheGatewaysThatItHears` fail without the fix. The script holds.
`TestALostGatewayMovesOnlyItsOwnFlows` demanded the shorter prefix at once, and now demands it after two answers.

**Cost.** A dead gateway whose only standby has a shorter prefix costs over 1 s, not 32 ms. Up to eight datagrams for each task wait 0.4 s or more for a dead gateway, and so does TCP among them.

**Failed.** At first a gateway also had to be silent to lose its prefix. An idle host had never found it silent, so `TestATraceDoesNotGoByAnIdleHostsOldGateways` went to one that had stopped.

**Considered.** A wait drawn from each gateway's round trip would still repeat a datagram whenever a queue grew. A gateway that stalls for over 0.4 s and then runs on still makes repeats, since a host cannot tell it from a dead one.
