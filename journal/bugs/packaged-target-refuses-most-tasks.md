# A packaged target refused most tasks, which a dry run had passed

**Found by** a reading of the journal, where following the manual had first shown it.

**How it showed.** The agent's unit had `LimitCORE=0`. Without `CAP_SYS_RESOURCE` it could give no task the usual unlimited hard limit, and the dry run did not say so (`dry-run-misses-a-targets-hard-limit`).

**Cause.** The unit lowered the hard limit where only the soft one was meant. And a source sent its task's limits only in a move.

**Fix.** The drop-in for hosts with namespaces has `LimitCORE=0:infinity`. The agent made itself undumpable only under a hard limit of zero, to keep its keys from a collector of cores. It now also does so under a soft one, if it is set to abort as the units set it.
A dry run's report has the task's hard limits, among the hashes that a target of 0.7 passes over.

**Cost.** About 30 of a report's 512 bytes. The drop-in was not run under systemd.

**Tests.** The script, `TestADryRunsNeedsHaveTheTasksHardLimits`, `TestANodeThatMayHaveNoCoreCannotBeDumped` and `TestAnAgentWithNamespacesMayGiveAnyLimitOnCores`.
