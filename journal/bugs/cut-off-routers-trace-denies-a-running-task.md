# A cut-off router's trace denied a running task

**Found by** an independent test of the core under faults.

**How it showed.** A trace by way of a router that was cut off said that no task had ever had the address of one that ran.

**Cause.** The newest table in reach was taken for the truth, though no leader answered.

**Fix.** Without a leader, a task that the table lacks or has as lost is `task_unknown`, and the remedy is to trace again. That costs nothing.

**Tests.** `cut-off-routers-trace-denies-a-running-task`, and a row of `TestEachDisagreementIsNamed`.
