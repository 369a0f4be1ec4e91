# The benchmark passed a drain that killed its tasks

**Found by** a review of the third release, with planted bugs.

**How it showed.** A drain moved nothing and called every host safe. 200 tasks were killed, and `perch bench` said that every promise held. It also passed a drain that never ended, and tasks that were lost with no fault.

**Cause.** The judge looked only at what moved or had a stream, and took any death for a fault.

**Fix.** A strike by `then:` excuses nothing. The whole table is compared with where tasks run, a drain must end, and a wasted freeze counts as delay. [Judging a run](../judging-a-run.md#the-judge-passed-a-drain-that-killed-its-tasks) has each planted bug and its verdict.

**Tests.** `TestAStrikeExcusesNothing`, `TestADrainThatNeverEnds`, `TestTaskLost` and `TestAWastedFreezeIsDelayUnlessAFaultCausedIt`. Each failed with its check [removed](../wrong-answers.md).
