# A deadline waited twice for a hung target

**Found by** an independent test of the core, in 0.7.

**How it showed.** A target's disk hung. The live move ran out of time, the cold move went to the same host, and the container left 15 s after the deadline: `deadline-waits-twice-for-a-hung-target`.

**Cause.** A move that the deadline cancels counted against no host.

**Fix.** The leader counts that as half a failure of the target. It cost nothing.

The task still lost its memory, until [the source named such a target early](cold-move-waits-for-a-hung-target-past-its-deadline.md).

**Test.** `TestAColdMoveAvoidsTheHostAtWhichTimeRanOut` fails without the fix.
