# One router that could not hear a gateway sent hosts into another network

**Found by** an independent test of the fixes to gateways.

**Symptom.** One of two routers could not hear the sole gateway of a /48. Hosts that first asked it sent all that traffic to the gateway of a /32, for good (`one-deaf-router-picks-the-wrong-gateway`).

**Cause.** A host changed routers only if one was silent, or left out a gateway that the host already knew.

**Fix.** Routers take turns at every query. A host's first choice waits for a second answer, or for 0.1 s without one.

**Tests.** `TestARouterThatMissesAGatewayNeverPicksAShorterPrefix` fails without the fix. The script holds. The agent's tests of gateways now give two answers in their set-up.

**Cost.** A host's first packet outside waits for one more round trip. While a router cannot hear one of several equal gateways, that gateway's flows move to the others whenever that router has had the last turn.

## Two such routers

That fix took two answers in a row for the routers' word. By reading, two deaf routers of three or more still misled a host, and `TestOneRouterThatHearsAGatewayIsEnough` showed it at its first seed.
With three deaf routers of four, 140 packets went into the other network, and none do now (`three-deaf-routers-pick-the-wrong-gateway`).

**Fix** (`internal/agent/routes/survey.go`). Before a host acts on a gateway's absence, it asks every router at once. It waits for all, or for 0.1 s after the first answer. Its first choice, "no route", and the
step to a shorter prefix each need that. The loss of one of several equal gateways does not, so it sends no herd to the routers.

**Cost.** With three or more routers of which one is dead, each of those takes 0.1 s longer.

**Not built.** Counting as many answers as there are routers needs no new state, but one router's answers can count twice, and a dead one's never come.
