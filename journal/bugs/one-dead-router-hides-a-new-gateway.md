# A waking host asked only the dead router, and sent into the wrong network

**Found by** an independent test of the [fix for idle hosts](idle-host-picks-the-wider-gateway.md).

**How it showed.** Hosts sent outside while both routers were down, and went quiet. One router returned, and a gateway for a longer prefix started. Five hosts of six then reached that prefix through the wider gateway (`one-dead-router-hides-a-new-gateway`).

**Cause.** The back-off between queries grew in the outage, and only an answer reset it. A waking host trusts its old list after 100 ms without an answer, by when it had asked one router.

**Fix.** Waking resets the back-off.

**Tests.** `TestAWakingHostSoonAsksEachRouterAfterAnOutage` fails without the fix. The script failed before and holds after.

**Cost.** A few more queries at each waking while no router answers.
