# A rehearsal's copy replaces the task of a host that the census missed

**Found by** an independent test of the mends to restores. It is open (`rehearsals-copy-beats-a-missed-hosts-task`).

**How it shows.** A rehearsal's agent is left running. A real restore counts it, and misses the host that runs the task. When that host turns up, its live copy is stopped.

**Cause.** A [stranger](earlier-rehearsals-host-takes-a-live-task.md) keeps a task that nobody contests, and `claim` refuses a later claim with a lower epoch.

**Dropped on paper.** Letting the late host win would lower a task's epoch, and let a host that a real restore gave up [replace restarted tasks](second-restore-prefers-a-given-up-copy.md) at any later time. Nothing was built.
