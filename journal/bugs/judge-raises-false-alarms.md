# The benchmark's judge raises false alarms

**Found by** an independent review of the harness. There were three faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `unfinished`, for the hop of a task that a `kill` had lost. | The benchmark recorded no move for a task that was gone, so the judge thought that it had been forgotten. | The move is recorded as never asked for. The judge excuses it only if the tasks' own journals show that a kill ended the task. | `TestTheHopOfALostTaskIsRecorded`, and the script `hop-of-a-lost-task` |
| `moved_without_majority`, for a move just as a paused store woke. | A fault's end was noted after it had been undone. Cuts and restarts had the same gap. | A fault has a time on each side of its end. Excuses use the later, and blame the earlier. | `TestAFaultEndsBetweenItsTwoTimes`, and two cases of `TestEachCheckerFailsOnABrokenHistory` on either side of the earlier time |
| 17 s added to the stall of a task with 100,000 streams. | After a move, each stream searched the task's list for its sender. | A map. | None of its own; it was not timed again. |

**Cost.** A move that goes ahead while a fault is being undone is no longer blamed, since nobody knows which came first.
