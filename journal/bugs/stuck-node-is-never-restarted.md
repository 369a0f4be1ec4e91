# Nothing under systemd noticed a stuck node

**Found by** an independent review of the release's remaining packages, by reading.

**How it showed.** `/livez` failed for a node that hung, but nothing under systemd reads it.

**Cause.** The units had no watchdog, and nodes fed none.

**Fix.** The units have `WatchdogSec=2min`. A node feeds it throughout its start, and then whenever its threads answer a call that needs no disk and no other node.
An agent stops systemd's timer, with `WATCHDOG_USEC=0`, before its first task inside the process runs, and starts it again when the last has gone.

Three simpler designs were rejected. `Type=notify` would time out a host that waits for the store. Merely feeding on while an agent has tasks would still kill one that is frozen whole.
Polling for tasks would leave a window after one arrives.

**Tests.** `TestOnlyANodeThatIsStuckAndHasNothingToLoseIsKilled` on a fake clock, and `TestAnAgentIsOccupiedFromItsFirstTaskUntilItsLastHasLeft`. The script `stuck-node-is-never-restarted` failed before, and holds.

The package was also installed under systemd 252 in private namespaces, with the watchdog cut to 8 s:

| Case | Result |
|---|---|
| A host and a gateway wait 20 s for the store | No restart |
| All four roles get SIGSTOP | Each restarts once, and `status` is healthy |
| An agent with an echo task is stopped for 30 s, across `daemon-reload` and `daemon-reexec` | No restart, and the task answers afterwards |
| An agent with only a namespace task is stopped | It restarts, and the program lives on |
| The release's router runs while the new unit is loaded | The watchdog stays off until its next start |
| `shards: 1000` | Exit 2, and no restart |

**Cost.** A replica, router or gateway that is frozen for 2 minutes is restarted. A stuck agent with tasks inside its process still needs an operator.

With `strace` holding each sync, open and rename of a leader and a router for 30 s, and with an agent under a flood, no gap between feedings passed 0.6 s, at a watchdog of 4 s.

**The fix caused a bug,** which an independent test of it found (`watchdog-loses-a-task-that-is-leaving`). A host's last task counted as gone once it was released. But until the target or the store has the release,
this process is the only proof of it, so a cut and a pause of 2 minutes lost the task. An unconfirmed release now spares the agent too (`TestASourceIsNeededUntilItsReleaseIsConfirmed`).
