# A spread drain idled until its deadline forced cold moves

**Found by** an independent test of the operator's tools, after the release.

**How it showed.** A drain with `--over 10m` was given `--deadline 20s`. It restarted two of three small programs, which lost their memory. Go tasks simply missed the deadline.

**Cause.** Only a task that was out of time passed the spread, and such a task goes cold.

**Fix.** The spread ends once its last move would begin too late to be live, until either term changes. Shrinking it to fit was rejected on paper: the last move would have no slack. It now [shrinks to half of the time](deadline-dropped-a-spread.md).

**Tests.** `TestASpreadGivesWayOnlyToADeadlineThatItWouldMiss`, `deadline-moves-a-spread-drain-cold` and `deadline-does-not-hurry-a-spread-drain`.

**Cost.** No format changes.
