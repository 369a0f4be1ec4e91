# A move's target was listed as empty

**Found by** an independent check of clients' recorded requests.

**How it showed.** A task ran on its target while the commit waited. That host listed no task, `host off` said that none was lost, and the task died with it (`empty-host-runs-a-task`, `host-off-counts-none-lost`).

**Cause.** Counts went by committed mappings alone.

**Fix.** A host's tasks include incoming ones, and `SwitchOff` says how many tasks were in mid-move. See [safe to switch off](../safe-to-switch-off.md).

**Tests.** `TestIncomingTasksCount`, which failed with the bug [put back](../wrong-answers.md). The first script has since lost its trigger.
