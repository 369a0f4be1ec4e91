# The store had a task's only copy discarded

**Found by** a review of the third release, in the simulation.

**How it showed.** Source and target were cut apart just after the restore. The leader heard of the release 47 times, and never told the target to run. Switching the source off then made the target discard the only copy.

**Cause.** Only the source could tell the target to run, and the store ignored a release while the target lived.

**Fix.** The store passes on a release that it has heard. The simulation fails if such a task is lost while a current copy exists (`harness/sim/copies.go`).

**Tests.** `TestAReleaseIsPassedOnBeforeTheSourceGoes` and `TestATaskRunsThoughItsReleaseCannotReachTheTarget`. Each failed with its bug [put back](../wrong-answers.md).
