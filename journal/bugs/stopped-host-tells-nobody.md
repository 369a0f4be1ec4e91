# A host that stopped cleanly was still given tasks

**Found by** an independent test of the operator's tools, in the release.

**How it showed.** Drain, restart, uncordon, while a scheduler created tasks: 8 of 164 confirmed tasks were lost in 3 restarts.

**Cause.** The uncordon could commit before the new agent registered. The old incarnation was then the emptiest host, and the registration lost all that it had been given.

**Fix.** `Agent.Close` states that its own incarnation is switched off, as transient hosts and gateways already did. Its tasks are then lost at once, and it gets no more.
The same run then lost 0 of 2,106 tasks in 30 restarts.

An agent with `Namespaces` keeps its incarnation, so its restart loses no new task. It reports its Go tasks as failed before it stops.

**What is left.** An agent that is killed, or finds no majority for 2 s, can tell nobody. It is given tasks until it is found unreachable.

**Tests.** `TestAHostThatStopsSaysSo` and `TestTasksThatEndWithTheAgentAreReportedFirst`. Two tests relied on the silence. `TestClusterByHand` now stops the store first, and `TestOnlyItsOwnMachineTakesTheNameOfASilentHost` cuts its agent off before closing it.

**Cost.** One call at each stop, and 2 s if the store is down. A stopped host is listed as off, so another machine may take its name.
