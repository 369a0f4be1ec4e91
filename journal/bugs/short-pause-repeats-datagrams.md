# A gateway's pause of 0.25 s repeated datagrams

**Found by** an independent test of the fixes to gateways.

**Symptom.** With two equal gateways, pauses of 0.25 s made datagrams arrive twice, though the documents say that they are resent only after 0.4 s (`short-pause-repeats-datagrams`).

**Cause.** The wait was `maxWait`, which is 0.2 s. The earlier test slowed both gateways, and checked no boundary.

**Fix.** The wait is 0.4 s.

**Tests.** `TestADatagramStaysWithASilentGatewayForFourTenthsOfASecond` fails without the fix. The script holds.

**Cost.** The datagrams in flight to a gateway that dies wait about 0.2 s longer.
