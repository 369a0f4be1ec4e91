# After a live move, SQLite lost commits or turned read-only

**Found by** an independent test of files, in 0.5.

**How it showed.** A program had a lasting connection in WAL mode, and opened and closed a second one after a drain. Its later commits succeeded, and the files had 10 of 20 rows.
With the default journal, every write after a drain failed with "attempt to write a readonly database".

**Cause.** A copy has other device and inode numbers. SQLite remembers both when it opens a database. Before a journalled write it compares the inode with that of the path, and it finds a process's other
connections by the pair. POSIX locks do not keep one process's connections apart, so the second took itself for the only one, and deleted the log as it closed.

**Fix, of the loss alone.** `checkNoDatabase` refuses a live move while a database is open, before the freeze and again in it. The task can move cold. A target checks too if the source is of 0.5.
A database is known by its header, by SQLite's lock on its shared range, or, while it is empty, by the flags with which SQLite opens it. One that is open only for reading, and cannot be written, passes.

**The first version guessed too freely,** as an independent test of the fix found. Python's empty temporary files have SQLite's flags, so `--allow-cold` restarted a program that had one, and a download of a backup was refused
for its header. An exception for `/dev/shm`, made for `shm_open`, let a new database there lose a row. The exception is gone, and a file that has no lock of SQLite's now counts only if the process's code has SQLite in it.
Such a process is still refused for an empty temporary file. The scripts are `temporary-file-makes-a-drain-restart-a-program`, `empty-temporary-file-is-taken-for-a-database`,
`download-of-a-database-is-taken-for-sqlite` and `new-database-in-shm-loses-commits`.

**Still open, as `sqlite-moves-only-cold`.** The manual promises that SQLite moves. The refusal also stops a program that has one connection in WAL mode and never opens another, which used to move without harm:
nothing tells us what a program will open next. So `container-rack`, which has ten such containers, no longer finishes its drain.
An encrypted database that holds no lock is not recognised. By the cause above it would turn read-only, and lose nothing; that was not run.

**The attempt to keep the numbers.** No file system lets a file choose both, so the answers of `stat` would have to change. We wrote BPF programs for the return of the five `stat` calls.
They looked the real numbers up in a table, by the restored task's time namespace, and wrote the old ones into the answer. The table was a permutation, so that no two files could look the same.
The test machine's kernel refused to load the first of them, with `EPERM`, for root. So none of it ever ran, and it was not kept. On paper it had two more faults.
`bpf_probe_write_user` is forbidden under lockdown, which Secure Boot turns on. And it cannot take a page fault, so a `fork` at the wrong instant would let one true answer through.

| Not built | Why |
|---|---|
| ext4's `inode_goal` | It gives an inode number only if that is free, and never the device's, which the loss in WAL mode needs too. |
| FUSE or an overlay, at the target | The kernel chooses the device's number. |
| A file system for each volume, on a loop device with a fixed number, from the task's start | It keeps both numbers. But a volume would no longer be a directory of its host, and a container's layer is its runtime's. It is the likeliest next attempt. |
| Hold SQLite's shared locks from outside the task | The log would survive, but two connections of one process could still write at once. |
| Find and change SQLite's record in the restored memory | It rests on another project's private structures, and misses a copy in a register. |

**Tests.** `TestAnOpenDatabaseIsAnObstacleAndOtherFilesAreNot`, and the scripts `drain-makes-sqlite-lose-commits` and `drain-makes-sqlite-read-only`. `TestAnOpenDatabaseLosesNoCommitToAMove` demands every commit,
and is expected to fail for the refusal, as the script `sqlite-moves-only-cold` is. That script is SQLite's part of `criu-moves-ordinary-programs`. `TestTheBenchmarkDrainsMixedPrograms` lost its SQLite container,
and `TestCRIUCarriesAllThatAProgramDidToFiles` closes its database for each move, and keeps an open and a mapped file in its place.

**Cost.** Such a task loses its memory and connections in a drain, or holds that drain up.
