# A scheduler that woke from a pause killed live tasks

**Found by** a review of the third release.

**How it showed.** It stated hosts to be off with the right incarnations, which killed 95 tasks, and it reopened a drained rack.

**Cause.** A guard covered a host's incarnation, and not the tasks and cordons that its caller had seen. Nothing said which scheduler was in charge.

**Fix.** The store issues terms, and refuses a write in an old one. `SwitchOff` has `if_empty` and `if_silent`, and cordons have reasons. A write that names no guard is still allowed.

**Tests.** `TestAWriteInAStaleTermChangesNothing`, `TestAPausedSchedulerIsFencedByItsStandby` and `TestADeadRackTakesOneCallToStateOffAndOneToRestart`.

**Not built.** A lease, the highest term seen, and a header; [schedulers](../schedulers.md) has the reasons.
