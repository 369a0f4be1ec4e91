# Power cuts undid the ending of a move

An independent test cut the power at random moments of moves, in `holds-saved-writes-through-power-cuts`. No confirmed write was lost, but it met three bugs, of which the first hid the others.

## A replaced copy came back

A move back sets the stale copy aside, and removes it at the commit. Only the journal's removal was synced. ext4 commits in order, but btrfs logs each directory by itself, so the copy returned and nothing knew of it. That ended 17 of 18 runs on btrfs.

The removal is now synced before the journal goes. So are these, which had the same fault: what an undo puts back by its link alone, the attributes that it gives back, and the directory of a volume that Podman has removed.
A ledger's own removal is not synced. A record that returns names files by identity and digest, so it can replace nothing that is not stale.

## A hidden name came back

In 3 of some 240 cuts, a file that the task had removed returned under the `.perch-move-new-*` name with which it had arrived, though its rename and its directory had been synced.

I first suspected the last file of a round, since all three were in the last directory, and then a transaction that began between the seal and the rename. Neither explained it. A short program without Perch does the same on Linux 7.3:
make, rename and fsync a dozen files, remove one later without a sync, fsync something else, and cut. The old name returned in 11 of 15 tries. It is btrfs's log, and I did not find where.

| Option | Result |
|---|---|
| `syncfs` at the end of an arrival | It would wait for every task's dirty data. Not built. |
| Have btrfs commit its transaction, by `BTRFS_IOC_START_SYNC` | **Chosen.** 0 of 15. It follows the resume, so no packet waits for it. |

## The next move was refused

The test had seen "which is not the task's" after 2 of 89 cuts on btrfs. Over 200 random cuts did not show it again. By reading, a source synced the files that it left only when it heard of the commit, after its record of them.
Cutting the source the moment that `perch move` answered gave it in 4 of 7 cuts, on ext4 too. The file was SQLite's `-shm`, which nobody syncs: it came back older than its record, and so looked like another's edit. A removal that the task had not synced does the same.

| Option | Verdict |
|---|---|
| Sync the source's files before the commit | It would add the source's disk to every freeze, for the sake of a stale copy. **Chosen for cold moves**, which commit at once. It runs beside the target's own sync, and gets 5 s. |
| Begin that sync at the end of the last round, and do not wait | **Chosen for live moves.** It has the dump and the restore in which to finish. |
| After a reboot, take any file whose status is older than the departure for the task's | It would close the gap, but lets a wrong clock bless another's edit. Not built. |

With that, 32 such cuts on ext4 and btrfs gave no refusal. A program with 300 files and a log of 1 MB/s stalled for a median of 65 ms without the early sync (46 to 75) and 59 ms with it (44 to 127), over 12 moves each on a busy machine.
A source with more unsynced data than it can write in that time can still meet the refusal. Nothing is lost, and the message names the file to delete.

**Tests.** `TestTheEndOfAnArrivalOutlastsAPowerCut`, `TestAPowerCutBringsBackNoHiddenName`, which failed 4 runs of 6 without its fix, and `TestATaskMovesBackToASourceThatLostPowerAtTheCommit`. All shut real file systems down.
