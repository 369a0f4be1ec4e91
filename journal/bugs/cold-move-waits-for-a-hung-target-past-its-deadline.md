# A cold move waited for a hung target past its deadline

**Found by** an independent test of the fixes to drains.

**How it showed.** A container that could move only cold was drained with 25 s left. Its target answered, but its disk hung, and the move waited past the deadline though another host was free: `cold-move-waits-for-a-hung-target-past-its-deadline`.
A live move waited likewise, until the deadline made its task go cold.

**Cause.** Only the source can tell a target that makes no progress from a move that waits for its turn, and only the leader knows of the deadline and of other hosts.

**Fix.** The source's `Room` names each move whose target has taken nothing for 5 s, before the freeze or the stop. If the deadline cannot bear the source's 30 s, and an untried host has room, the leader cancels that move as `target_slow` (`driver/hungtargets.go`).

**Wrong guesses.** The first fix went by the move's progress, and changed nothing, since a target reports progress while it waits for its runtime.
That was at first blamed on the source's rounds, which count as progress even if they find nothing. They were not the cause here, but a unit test showed that they could hide a hung target for ever. So while a stream waits for the target, the source's own progress no longer counts.

**Cost.** A target that is sound but takes over 5 s for one step, such as fetching an image, costs its task that time. So this happens once for a task at most, and a second hung target is still waited for.

**Tests.** `TestASourcesEmptyRoundsDoNotHideAHungTarget`, `TestADeadlineLeavesATargetThatHoldsAMoveUp`, and the script.

The leader at first left such a target at once, which [restarted tasks whose targets were only slow](deadline-restarts-a-task-whose-targets-are-slow-but-sound.md).
