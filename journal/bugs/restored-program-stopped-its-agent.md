# A restored program that ran out of memory would stop its agent

**Found by** an independent review of the systemd units, by reading.

**Cause.** What a move program restores stays in the agent's unit. With systemd's default `OOMPolicy=stop`, the kernel's killing any process there stops the unit.
The CRIU mover's tasks are already in the cgroup `perch-tasks`.

**Fix.** The drop-in for hosts with namespaces sets `OOMPolicy=continue`. An agent that is itself killed still restarts.

**Test.** `TestAgentOutlivesWhatItRestores` reads the drop-in. It was not run under systemd.

**Cost.** Hosts must install the drop-in again. A move program's tasks still share the unit's weight, unless it starts them with `systemd-run --scope`.
