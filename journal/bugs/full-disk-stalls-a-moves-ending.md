# A full disk stalled the ending of a move

**Found by** an independent test of containers under faults.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `full-source-keeps-a-moved-containers-copy`, `full-target-keeps-an-aborted-containers-copy` | A spare copy stayed for good. | Its note's new stage could not be saved, and nothing repeats that. | The stage is then kept in `/run`. After a reboot the store is asked, as for any copy that was stopped in mid-move. |
| `full-disk-loses-a-container-whose-cold-move-aborts` | The task was lost, and `podman start` hung. | The same. That fix alone ended only the hang, since the start failed too. | The sweep starts the container once there is room. |
| `move-off-a-full-disk-refuses-the-move-back` | A task's own file was called another's. | The record of what it left could not be written. | That is then kept in `/run`, until a reboot. |
| `container-cannot-leave-a-full-disk` | A dry run passed, and the move aborted with "no such file". | A move needs a note on disk, and the dry run wrote none. | It tries that disk, and both say what is wrong. |

**Tests.** `TestAnEndingOutlastsADiskThatFails` and `TestATaskMovesBackToADiskThatWasFull`.

**Cost.** One small write for each check of a container.

**Still open:** `own-leftovers-leave-no-room-for-a-move-back`. What a task left on a host takes room until its move back commits. To delete it sooner would destroy the only other copy of its files before the new one is whole.
No fix keeps that promise: an abort at the copy's last byte must put every old file back, so a disk must hold both states of whatever the task has rewritten. Only its unchanged files could be spared, and that was not built.
