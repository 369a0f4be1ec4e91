# A new leader opened all of a slow source's moves at once

**Found by** the [study of the whole rack](../where-the-time-goes.md).

**How it showed.** Within 50 ms of its election a leader opened 50, 36 and 32 moves on three sources, where others had at most 13. Those moves waited for up to 92 s, bound to targets that were chosen without their sizes. The script is `new-leader-opens-every-move`.

**Cause.** There were two.

- A leader learns from a host's `Room` that its tasks have sizes. It took the lack of one to mean that they have none, and so skipped their checks.
- Each source began with a credit of 64 moves, even one that already had a queue.

**Fix.** A source's programs and containers wait for its `Room`, or for 500 ms after it has answered (`driver/briefing.go`). A source that has an earlier leader's moves open begins with no credit, and earns it by its reports.

**Cost.** A host whose mover checks no tasks sends no `Room`, so its drain begins 500 ms later.

**Tests.** `TestANewLeaderOpensNoMoveBeforeItKnowsWhetherTasksHaveSizes`, `TestANewLeaderAddsNoMoveToASourcesQueue`, and the script.
