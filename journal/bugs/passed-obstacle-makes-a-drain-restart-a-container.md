# An obstacle that had passed made a drain restart a container

**Found by** an independent test of the core, in 0.7.

**How it showed.** A drain with `--max-stall` named a container unmovable while one of its workers was stopped. The worker went on, the drain got a deadline, and the container was restarted at once: `passed-obstacle-makes-a-drain-restart-a-container`.

**Cause.** Allowing cold moves had every task tried afresh only by accident, because it also changes the default limit on stalls. With a limit of its own, the drain kept the old verdict.

**Fix.** Allowing them always does. Going by a fresh check instead would not do, since some obstacles show only in the freeze.

**Test.** `TestAnObstacleThatHasPassedRestartsNoTask` fails without the fix.

**Cost.** Such a task may be frozen in vain again. The rule needs edition 6.
