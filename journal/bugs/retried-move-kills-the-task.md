# A move that was retried to the same target destroyed the task

**Found by** an independent test of containers and move programs.

**How it showed.** A cut of 0.9 s during a slow `restore` aborted a move. The retry took over the first restore's namespace, whose `discard` then came and killed it. The move committed, and the drain said "0 lost". `task restart` adopted such a namespace too.

**Cause.** Nothing tied a namespace to one move, and the next copy did not wait for the last one's ending.

**Fix.** It came with the movers' endings ([movers](../movers.md#endings)). A task's steps run in one queue, across its copies, and an arriving move reserves its unused namespace until it has had its ending. The tester's two scripts pass.

**Tests.** `TestRestartedTaskDoesNotGetAnAbandonedMovesNamespace`, and `TestRetriedMoveWaitsForTheFirstRestoreToBeDiscarded`, which was written after the fix.

**Cost.** A retry waits for the last try's `discard`.
