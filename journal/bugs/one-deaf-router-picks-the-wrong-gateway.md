# One router that could not hear a gateway sent hosts into another network

**Found by** an independent test of the fixes to gateways.

**Symptom.** One of two routers could not hear the sole gateway of a /48. Hosts that first asked it sent all that traffic to the gateway of a /32, for good (`one-deaf-router-picks-the-wrong-gateway`).

**Cause.** A host changed routers only if one was silent, or left out a gateway that the host already knew.

**Fix.** Routers take turns at every query. A host's first choice waits for a second answer, or for 0.1 s without one.

**Tests.** `TestARouterThatMissesAGatewayNeverPicksAShorterPrefix` fails without the fix. The script holds. The agent's tests of gateways now give two answers in their set-up.

**Cost.** A host's first packet outside waits for one more round trip. While a router cannot hear one of several equal gateways, that gateway's flows move to the others whenever that router has had the last turn.

**Limit.** By reading, a host can still be misled for a while by two routers in a row that miss the gateway.
