# A deadline left slow targets that had time

**Found by** an independent test that checked its record of clients against the promises. The fix for [a small task's hung target](deadline-waits-too-long-for-a-hung-target.md) brought it.

**How it showed.** Both targets took 26 s to create a container, and the deadline left 32 s for a live move. The leader left the first after 24 s. The task went cold, and missed the deadline by 22 s.

**Cause.** All of the second host's time was taken from the first.

**Fix.** The second live move may use 4 s of the cold move's 5 s of slack, and gets at least a quarter as long as the first had, in all. So the first keeps its move for 29 of those 32 s, and the second has at least 6 s. It could have had as little as 2 s, which is why `deadline-waits-twice-for-a-hung-target` once went cold on crowded cores.

At first the overrun came on top of the time for a large task's copy and the switch. `deadline-restarts-a-task-whose-targets-are-slow-but-sound` then failed on crowded cores, with a margin of 1.4 s that the older rule had too. The overrun now pays for the switch, which makes that margin 3.4 s.

**Cost.** If the second host is too slow as well, the cold move has 1 s of slack and not 5. A task that then uses all of its stop timeout can be late by the time that a third host needs to start it. A new leader does not know of the 4 s.

**What is left, and why.** `deadline-leaves-very-slow-targets`: with a longer deadline, targets that all need over four fifths of the time are still left. Until a target goes on, the leader hears the same from these two fleets:

1. Every target needs the time T.
2. The first target hangs, and the next needs the time U.

A task has one open move, so the leader leaves at the same moment L in both. The first fleet needs L to be after T, or so early that T fits again. The second needs U to fit after L. A late L therefore serves both only if T and U together fit.

**Not chosen.** An early L, as soon as the source names the move. It serves both fleets to within about 3 s, but every target that fetches an image for 5 s would then lose its move under any deadline, and no later target could be left. In the scripts its margin would be about 1 s. It was worked out on paper and not built, and is the next thing to try for deadlines of minutes.

**Tests.** The script of this name, and `TestADeadlineFindsItsWayAmongBadTargets` in the simulation. `TestADeadlineWaitsForTargetsThatNeedNearlyAllOfItsTime` shows what is left.
