# The audit's first connections to outsiders got "network is unreachable"

**Found by** CI, once, in the audit's seed 1 with sockets. Four connections failed before any fault.

**Likely cause,** in the audit. An outsider sends as soon as it has bound its new address, and a task calls it back. But the kernel makes an address local only later, in the background.
Of 200 addresses that were added so on a busy machine, 2 could be bound while they were not yet local, for up to 3 ms. A connection to an address in that state, which we made by hand, failed with this very error.
The failure itself was not shown again.

**Fix.** The outsider adds the local route itself, as the agent does for a task.

**A second way,** found by reading. A router that had stalled for a second dropped every gateway from its list before it read their announcements, and could tell hosts that there was none.
It now stays silent for as long as a new one does (`TestARouterThatHasStalledCallsNoGatewayGone`).

**Cost.** After a stall of half a second, a router names no gateways for 250 ms.
