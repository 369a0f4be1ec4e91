# A deadline waited twice for a hung target

**Found by** an independent test of the core, in 0.7.

**How it showed.** A target's disk hung. The live move ran out of time, the cold move went to the same host, and the container left 15 s after the deadline: `deadline-waits-twice-for-a-hung-target`.

**Cause.** A move that the deadline cancels counted against no host.

**Fix.** The leader counts that as half a failure of the target. It cost nothing.

**What remains.** The task still loses its memory where the deadline is nearer than the source's timeout for a target that makes no progress. The leader cannot tell such a target from a move that waits for its turn.

**Test.** `TestAColdMoveAvoidsTheHostAtWhichTimeRanOut` fails without the fix.
