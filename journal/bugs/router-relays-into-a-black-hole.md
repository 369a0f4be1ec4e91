# A stranded router relayed packets that it could have delivered

**Found by** a review of the third release, in the simulation.

**How it showed.** The store died one commit ahead of both routers, and the one that served reached no host. A new stream then waited for over 2 s.

**Cause.** A stranded router handed every packet to a serving one. Forwarding it as well would have delivered it twice.

**Fix.** It does both, now that [tasks drop repeats](packets-arrive-twice.md).

**Tests.** `TestStrandedRouterDoesNotOnlyRelayIntoABlackHole`.
