# A standby dropped a deleted file's room, and could leave its name

**Found by** an independent test of a container's descriptors.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `move-drops-a-deleted-files-reserved-room` | Writes to room that `posix_fallocate` had reserved failed on a full target. | The standby only set the copy's size, and wrote its data. | It reserves the same extents, with the code that does so for named files. |
| `killed-mover-leaves-a-deleted-files-name-on-the-target` | A mover was killed while a deleted file had its old name for a moment. The name stayed, and refused every later move there. | Nothing recorded that name. | The names are noted first, among those of CRIU's ghosts. The file is made with the sticky bit, so a sweep removes only an empty file that has it. |

**Tests.** `TestEachDescriptorIsCarriedOrRefused/reserved-room`, `TestASweepRemovesOnlyTheNameThatAStandbyHasMade`, and the scripts.

**Cost.** One small file is written in the freeze for each process that has deleted files. It is not synced, since that could take longer than the freeze, so a power cut in that moment may still leave a name. A target of 0.7 still drops the room.
