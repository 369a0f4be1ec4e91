# A task's routes were not put back, or were put back unasked

**Found by** reading the code, and shown by an independent test of sockets and gateways.

**How it showed.** A container that took its link down and up had no IPv4 (`ipv4-is-gone-after-a-link-bounce`). A task that was confined by deleting its default route got it back when its agent restarted.
A move left behind the task's address labels and proxy neighbours.

**Cause.** Routes were added whenever the device was opened, and at no other time. The two tables were never read.

**Fix.** The agent watches the link. It routes a device that has none of its routes left, and no other. One of those is in the local table, where a flush of the main one does not reach.
A move copies the two tables with the routes.

**Tests.** `TestRoutesComeBackWithTheLink`, `TestTheNextAgentLeavesDeletedRoutesDeleted` and `TestAddressLabelsAndProxyNeighboursAreCopied`.

**Cost.** At first [a rack's drain](link-watchers-stall-a-racks-drain.md). Now a goroutine for each task, and two netlink listings more at each end of a freeze, which were not timed.
