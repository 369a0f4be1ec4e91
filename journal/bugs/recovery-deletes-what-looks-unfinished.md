# A recovery deleted what only looked unfinished

**Found by** a reading of [the earlier fix](recovery-guessed-whose-contents.md).

**How it showed.** After a power cut in mid-move, the target's recovery deleted what another had appended to the file that was arriving, and another's new empty file or directory.

**Cause.** A name existed before anything proved whose it was. And nothing on a disk tells two writers of one file apart.

**Fix.** Whatever an arrival makes has a hidden name until it is whole and sealed, or the journal has its inode on disk. For a later round's writes, all of a file's names are hidden again.
Before that, a lease tells whether another has it open for writing, which aborts the move. So a hidden file is the arrival's, and any other is the arrival's only in a state that it recorded.
The guess by mode and times is gone, and so is the list of names that a source sent ahead.

| Not built | Why |
|---|---|
| `O_TMPFILE` | It makes no directories, hides no file a second time, and some file systems lack it. |
| A write lease while a file is written | It holds up readers too, such as a backup. |
| Keep doubtful files aside | Each power cut would leave half a file for good. |

**Cost.** A rename for each new name, two for each later write, and a sync of its directory. In three alternating runs of `BenchmarkFreeze` with 10,000 names on an overloaded machine, the first round took 2.7, 11.6 and 3.5 s before, and 4.4, 8.8 and 4.7 s after. The target's last took 50 to 61 ms, and 48 to 83 ms.

**Tests.** `TestARecoveryDeletesOnlyWhatTheArrivalMade` and `TestAFileThatAnotherHasOpenedIsNotWrittenAgain`. Scripts that waited for half a file by its own name now take the hidden one too.
