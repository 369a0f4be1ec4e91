# A drain restarted a task for one bad target, while sound ones were never tried

**Found by** independent tests of the operator's tools and of the core, in 0.7.

**How it showed.** One empty host restored slowly, so under `--max-stall 2s --deadline 10m` each task stalled there twice and was restarted: `slow-target-makes-a-limited-drain-restart-its-tasks`.
Three hosts lacked an image, so a task used up its live and its cold tries on them: `drain-never-tries-the-target-that-its-dry-run-chose`.
If the one host that was free of a task's spread group was bad, it got every try: `spread-group-restarts-a-task-that-could-move-live`, `spread-group-makes-a-drain-restart-a-task`, `spread-group-holds-a-drain-at-a-bad-host`,
`spread-group-makes-a-movable-task-unmovable`, `spread-group-holds-a-drain-up-at-a-cut-link` and `spread-group-puts-tasks-on-a-silent-host`.

**Cause.** The limits counted tries, and said nothing of which hosts were left. A stall was charged to the task alone. The group's tiers were searched outside the count of failures, and only the first tier left out suspect hosts.

**Fix.** A stall counts against its target. Failures are ranked outermost, then suspicion, then the group, then the load. The old limits apply only once no untried host is left.
The leader decides that for going cold, since only it knows which hosts have room. It also ranks a silence like a failure, and calls a host tried after 30 s of silence. Otherwise an untried host behind a cut link would hold the task for ever.

| Option | Why it lost |
|---|---|
| Try every host | A task that no host can take would try 40,000, and each try is stored. The bounds are 8 tries that froze it, and 32 in all. |
| Give up after stalls at two hosts | Two slow targets then restart a task. Each freeze is within a limit that the operator chose, and costs less than the task's memory. |
| Make a host suspect after a stall | A task that stalls by its own fault would have `perch status` name eight sound hosts as failing. |
| Count silence in the log | Three hiccups would bar a drain's only target. |

**A wrong guess.** I kept the pause of 0.5 s for each failure so far. With 32 refusals that took over two minutes, so a host's first refusal is now free, and they take about one.

**A wrong first fix** put a host last for good after three silences, or after one move that a deadline had cancelled. A second independent test found four regressions in that:
`healed-link-makes-a-drain-restart-a-task`, `deadline-gives-up-without-trying-its-sound-target`, `deadline-sends-a-cold-move-across-a-cut-link` and `cut-link-hides-a-stalling-task-from-its-drain`.
It had made the very mistake that it was to cure, with one more rule that outranked the count of failures. Now all are marks in one sum.

**Tests.** `TestATargetWhoseLinkHealsStillTakesTheTaskLive`, `TestADrainSaysThatItsLastTargetIsOutOfReach` and `TestAColdMoveReturnsToTheHostAtWhichTimeRanOutAfterOneTryAtEachOther` guard against those. `TestNoTaskGoesColdWhileASoundHostIsUntried`, `TestATaskThatNoHostTakesLiveGoesColdInTheEnd`, `TestAHostBehindACutLinkDoesNotGetEveryTry` and `TestANewTaskOfAGroupAvoidsASuspectHost` fail without the fix.
`TestADrainNamesEachTaskThatPassesItsGreatestStall` counted two stalls, and now counts one at each of its three targets.

**Cost.** A task that stalls everywhere is frozen up to 8 times, where it was 2. A host's suspicion lasts 2 s or more, and two replicas that are placed meanwhile may share a rack.
The stored rules need edition 6. Until the upgrade is finished a stall still counts against the task, but the ranking and the wait for untried hosts work at once.
