# A task that could not move was frozen again and again

**Found by** a review of the third release.

**How it showed.** A drain froze it every 2 s, for ever, and every abort gave the same text. A drain with no target left waited while `status` exited 0 (`drain-no-room`).

**Cause.** The store knew only that a move had aborted. So it blamed the target, and retried without limit.

**Fix.** Hosts report the cause. A drain keeps each task's setbacks in its replicated state, gives the task up, moves the rest, and says what it waits for. See [drains' troubles](../drain-troubles.md).

**Tests.** `TestTheCauseOfEachFailureReachesTheStore`, `TestAnUnmovableTaskIsNamedAndLeftInPeace`, `TestADrainWaitsForATargetAndSaysWhy` and `TestStatusNamesADrainThatHasNoTarget`.
