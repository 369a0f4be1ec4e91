# A deleted task kept serving while its host was cut off from the replicas

**Found by** an independent test of the core. The release has it too.

**How it showed.** The task's host reached routers and hosts, but no replica. `perch task delete` exited 0, and 30 s later a host that had the task cached still opened new connections to it (`deleted-task-keeps-serving`).

**Cause.** Bulletins left deletions out, on the ground that the task's own host would tell its senders. That host had not heard. While it echoed, no sender asked a router.

**Fix.** Routers announce deletions as they do losses. A sender that knows the later epoch ends its connections, and its stale notice stops the old copy.
Deletions have a budget of their own, so that a mass deletion cannot crowd out the news of a dead host.

**Tests.** `TestDeletionsAreToldWithoutCrowdingOutLosses` fails without the fix. The simulation now demands each deletion in a bulletin's range.

**Cost.** Up to 20 more pieces of news a second, after a burst of 4,096, for the hosts that have those tasks cached. Not timed.

**The fix caused a bug,** which an independent test of the change found. The news overtook a finished task's last packets, which were then dropped as fenced. A receiver whose agent was paused for 0.5 s got none of a container's last 5,000 bytes,
and no end or error (`deletion-cuts-a-containers-last-bytes`). A delay of 50 ms lost datagrams and a reset (`deletion-overtakes-last-packets`).
A deletion is now news of its own kind, which a host acts on 2 s after it has read it. A delay at the router would not cover a paused agent, and a loss must still count at once, since its task may be restarted.
`TestTheNewsOfADeletionDoesNotOvertakeTheTasksLastPackets` fails without the wait. So a deleted task whose host is cut off serves for 2 s more.

Deletions beyond the budget were at first left to hints, which was [a bug of its own](mass-deletion-is-not-announced.md).
