# An obstacle that had passed made a drain restart a container

**Found by** an independent test of the core, in 0.7.

**How it showed.** A drain with `--max-stall` named a container unmovable while one of its workers was stopped. The worker went on, the drain got a deadline, and the container was restarted at once: `passed-obstacle-makes-a-drain-restart-a-container`.
So it was after a change of leader: `new-leader-restarts-a-container-for-a-passed-obstacle`. Under `--over`, one was restarted at its turn for what a check had found 20 s before: `spread-drain-restarts-a-container-for-an-old-obstacle`.

**Cause.** A finding that a task cannot move live never grew old.

**Fix.** Just before a cold start, the leader checks the task again if the obstacle was found over 2 s ago. If the check finds none, and this leader has not just seen a move fail, the task gets another live try, since some obstacles show only in the freeze.
It doubts each task at most three times. Otherwise a long queue of such tasks would make each finding stale before its turn, for ever.

**A wrong first fix** had every task tried afresh when a drain first allowed cold moves. That cured the first script, and the tester found the other two within ten minutes. It is gone.

**Tests.** `TestAnObstacleThatHasPassedRestartsNoTask`, `TestATaskWhoseTurnComesLateIsCheckedAgainBeforeItGoesCold` and `TestANewLeaderTriesAnUnmovableTaskLiveBeforeItGoesCold` fail without the fix.

**Cost.** A check before most such cold moves, and sometimes one more freeze in vain. The further live try needs cluster version 0.8.
