# A gateway's pause of 0.25 s repeated datagrams

**Found by** an independent test of the fixes to gateways.

**Symptom.** With two equal gateways, pauses of 0.25 s made datagrams arrive twice, though the documents say that they are resent only after 0.4 s (`short-pause-repeats-datagrams`).

**Cause.** The wait was `maxWait`, which is 0.2 s. The earlier test slowed both gateways, and checked no boundary.

**Fix.** The wait is 0.4 s.

**Tests.** `TestADatagramStaysWithASilentGatewayForFourTenthsOfASecond` fails without the fix. The script holds.

**Cost.** The datagrams in flight to a gateway that dies wait about 0.2 s longer.

## A bug that this fix caused

An independent test of the clients found that datagrams for a gateway that had stopped were lost: 6 of 16 arrived (`datagram-for-a-stopped-gateway-is-never-resent`). Once a router has answered and knows no better place,
a host gives a packet up after about 0.2 s, which was now before it might take another gateway. A packet for outside is now kept for the whole 0.8 s. The earlier test's routers never answered.
`TestADatagramLeavesAGatewayThatARouterCannotFind` fails without the fix, and the script holds.

## A longer stall

**Open.** A gateway that stalls for over 0.4 s sends its queued datagram when it wakes, and another gateway has sent it too. `TestADatagramLeavesOnceThoughItsGatewayStalls` shows it.

A host cannot tell a gateway that died before it sent the datagram from one that died just after, or one whose echo was lost. So it must risk either a loss or a repeat, and UDP allows both. It resends, since a dead gateway
is the likelier, and a lost query costs its program a timeout. A gateway could drop what has waited long in its socket, which would cure the stall and not the lost echo. A sole gateway would then lose what it now delivers. Neither was built.
