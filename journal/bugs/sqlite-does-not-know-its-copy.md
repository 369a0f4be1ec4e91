# After a live move, SQLite lost commits or turned read-only

**Found by** an independent test of files, in 0.5.

**How it showed.** A program had a lasting connection in WAL mode, and opened and closed a second one after a drain. Its later commits succeeded, and the files had 10 of 20 rows.
With the default journal, every write after a drain failed with "attempt to write a readonly database".

**Cause.** A copy has other device and inode numbers. SQLite remembers both when it opens a database. Before a journalled write it compares the inode with that of the path, and it finds a process's other
connections by the pair. POSIX locks do not keep one process's connections apart, so the second took itself for the only one, and deleted the log as it closed.

**Fix.** The move changes SQLite's record of those numbers in the copy, before that runs. [file-identity.md](../file-identity.md) has the design, its figures, and the attempts to keep the numbers instead.

**The first fix was a refusal,** of any live move with an open database. That stopped the loss, and also drains and the benchmark `container-rack`. It was listed as `sqlite-moves-only-cold`.
It knew an empty database by the flags with which SQLite opens one, and an independent test found that Python's temporary files have the same. So `--allow-cold` restarted a program that had one, and a download of a backup was refused
for its header. An exception for `/dev/shm` let a new database there lose a row. Asking whether the process has SQLite's code still left `empty-temporary-file-is-taken-for-sqlite`. Now its memory says which descriptors are SQLite's.

**An attempt that never ran.** We wrote BPF programs that would put the old numbers into the answers of `stat`. The test machine's kernel refused to load them, with `EPERM`, and they were not kept.
At that time we also rejected the present fix on paper, for the copy that a thread may have in a register. That hazard is real, and stopping the task again avoids it.

**Tests.** `TestAnOpenDatabaseLosesNoCommitToAMove`, `TestEachOpenDatabaseHasOneRecordOrIsAnObstacle`, `TestTheBrakeDoesNotHoldAThreadWithADatabasesNumbersInHand`, and those of package `sqlite`.
`TestTheBenchmarkDrainsMixedPrograms`, `TestCRIUCarriesAllThatAProgramDidToFiles` and `criu-moves-ordinary-programs` move an open database again.

| Scripts | For |
|---|---|
| `drain-makes-sqlite-lose-commits`, `drain-makes-sqlite-read-only`, `new-database-in-shm-loses-commits` | The loss |
| `sqlite-moves-only-cold`, `empty-temporary-file-is-taken-for-sqlite`, `empty-temporary-file-is-taken-for-a-database`, `temporary-file-makes-a-drain-restart-a-program`, `download-of-a-database-is-taken-for-sqlite` | The refusals |
| `holds-databases-keep-every-write-through-drains` | Drains of SQLite, redis and Node under load. Its first run read back all of 34,672 writes after 24 moves. |
| `holds-open-database-meets-an-old-host` | Moves to and from 0.5 |

**Cost.** A task with SQLite may be stopped several times as its freeze begins. If such a process has a file that could be a database and is not, the freeze searches its memory, at 0.25 s a GiB on four cores.
Before the freeze, every live move reads the task's code to see whether it has SQLite. A move with an open database is still refused if either host has an earlier release, or if no connection is found for it.
