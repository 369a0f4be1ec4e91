# Others could change a task's files while they arrived

**Found by** an independent test of volumes.

**How it showed.** A program that started in mid-move overwrote the arriving state, and a cleaning job removed a file. Both moves committed. An abort deleted a resident's line with the log that had arrived. Two programs with one script in `/tmp` refused each other until their drain gave up.

**Cause.** Files arrived at their final paths, and only borrowed ones were looked at again.

**Fix.** In a common directory, which nobody can claim, a file has a hidden name until the last round. If an equal file has its name by then, and the task only reads it, that one is used.
A directory is [claimed](../who-owns-a-path.md), and an arrival that only reads one waits for another that is filling it.
Each file is watched for other writers while it is written, and checked before each later change and in the last round. An abort spares a file that another has written to.

Hiding whole directories was rejected on paper: runc needs a bind mount's source before the freeze, and a directory that is a mount point cannot be renamed into place.

At first each region kept its own hidden names. But a directory can pass to another region in mid-move, and a file that was then removed came back (`TestAHiddenFileIsFoundThroughAnotherRegion`).
One round could also find a name as both a file and a region, and the file then displaced the directory (`TestANameIsNotBothAFileAndARegion`).

**Tests.** `TestAChangeToWhatHasArrivedAbortsTheMove`, `TestAnArrivalWaitsForAnotherThatBringsWhatBothRead`, `TestAWriteToAHalfArrivedFileAbortsTheMove` and `TestAFileInACommonDirectoryIsHiddenUntilTheLastRound`.
The scripts are `task-started-in-mid-move-takes-the-arriving-volume`, `move-commits-without-a-file-that-was-cleaned-away`, `abort-deletes-what-a-resident-wrote` and `shared-script-makes-a-drain-give-up`.

**Cost.** In the freeze the target looks at every name of a bind mount or a program's volume, and renames each hidden file.
With 10,000 small files in a bound tmpfs, the last round at both ends took 85, 96 and 103 ms, against 59, 49 and 46 under 0.5, in alternate runs on a busy machine.
The stream is unchanged. Journals have two more kinds of step, which 0.5 ignores.
