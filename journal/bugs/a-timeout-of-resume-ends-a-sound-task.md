# A timeout of `resume` ended a sound task

**Found by** an independent test of drains at their limits.

**How it showed.** A host stood still for 27 s just as its agent had asked the mover to resume a container. After an abort the source killed the only copy
(`sources-long-pause-after-an-abort-destroys-its-task`). At a target the task was lost, and its connections were reset (`targets-long-pause-at-the-resume-loses-a-task`).

**Cause.** A call of `resume` has 25 s. The mover refuses a call that its agent has given up, so this one never began. The agent took the timeout for a failure of the copy, and did not call again.
A mover that was down for over a minute lost its task in the same way.

**Fix.** Only a mover's answers can lose a task. After a timeout, or while the mover is down, the copy stays frozen and the agent calls again, until the task is deleted or the agent ends.
Counting the 25 s in ticks was not built: it would excuse a pause of the whole machine, but not a mover that is starved alone.

**Test.** `TestOnlyAMoversAnswersLoseATaskAtItsResume`, and the scripts.

**Cost.** A mover that never answers now keeps its task frozen, and not lost, until the operator deletes the task or fences the host. The agent logs each timeout.
