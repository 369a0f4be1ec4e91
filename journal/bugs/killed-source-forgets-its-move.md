# A task's own files were foreign after a supervisor was killed

**Found by** a fault test, once. Its output was not kept, so these two causes come from a search for that message. Either may have been its own.

**How it showed.** A move was refused: "the target has another ..., which is not the task's".

| Cause | Fix | Test |
|---|---|---|
| Both supervisors died once every file had come, and the move aborted. The target kept the files under the move's token, which only a living source added to the task's history. | The source notes the token before the last round ends. The next move takes up any that were never settled. | `TestATaskKnowsItsFilesAfterBothSupervisorsWereKilled` |
| The source wrote its record of what it left in the background, so a move could commit without one. | It is written before the checkpoint ends, and only synced in the background. A whole draft counts as the record. | `TestATaskMovesBackToASourceThatWasKilledAsItSyncedItsRecord` |

**Rejected on paper.** To take the record's own token into the history would let a task that is restarted from old files replace newer ones.

**Cost.** On a saturated machine, 2 to 4 µs of the source's for each file of a bind mount or a program, while the target makes its last checks, which took 5 µs. Release 0.5 reads the new records.
