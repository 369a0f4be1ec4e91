# A restore listed a gateway's and a machine's own tasks as lost

**Found by** an independent check of clients' records, with gateways and restores.

**How it showed.** A gateway restarted while the store was down. After the restore its old tasks were lost for good, `perch status` exited 1, and a restart of all lost tasks was refused.

**Cause.** Such tasks are deleted when their host is gone. The census had a rule of its own, which did not look at kinds.

**Fix.** The census deletes them too. One that the backup lacks has no known kind, and is still listed as lost.

**Tests.** `TestACensusDeletesThePinnedTasksThatHaveEnded`, and the script `restore-lists-a-gateways-tasks-as-lost`.

**Cost.** None.
