# A deadline waited for a hung target after any failure

**Found by** an independent test that checked its record of clients against the promises. Release 0.7 has it.

**How it showed.** One target failed a task, the next hung, and a third was sound. The hung one was never left. The cold move then went to the one that had failed, stopped the task twice, and missed the deadline.

**Causes.** Any failure in the task's record was taken to mean that a hung target had been left once already. And the log forgets a task's live failures when it goes cold, so they no longer ranked its targets.

**Fix.** The leader notes the move that it took back. It also notes which hosts failed the task live, and ranks those after the others for the cold move, without counting that against its tries. Neither is replicated, so no stored rule changes.

**Cost.** A new leader may leave one more hung target. If it takes over after a cold move has failed, it no longer knows of the live failures.

**Tests.** The script of this name, and `TestADeadlineFindsItsWayAmongBadTargets` in the simulation.
