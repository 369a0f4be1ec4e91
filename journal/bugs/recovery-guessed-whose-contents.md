# The recovery after a power cut still guessed whose a file was

**Found by** a reading of [the earlier fix](recovery-deletes-anothers-files.md).

**How it showed.** In `power-cut-deletes-anothers-file-of-an-announced-name`, a job's synced file was deleted, since its name had yet to arrive. With a source of 0.5 any name would do.
The Go test also lost what another had added to a file that had arrived whole.

**Cause.** A file whose step had not reached the disk was judged by its mode and times.

**Fix.** Until the journal is synced, a regular file has its own last step in the attribute `trusted.perch`: its inode, size and time, and whether it is finished. That seal reaches the disk with the file.
So a recovery judges contents as an abort does. Where the attribute cannot be set, the journal is synced twice for each file. A sync for every file, and a hidden name for each, were weighed and not built.

**Tests.** `TestARecoveryDeletesOnlyContentsThatTheArrivalWrote` and `TestAMoveLeavesNoSeal`.

**Cost.** In three alternating runs of `BenchmarkFreeze` with 10,000 names on a loaded machine, the first round took 3.9 to 5.2 s before, and 5.3 to 7.3 s after. The target's last took 51 to 73 ms, and 51 to 56 ms.
The seal takes some of a file's room for attributes. If a host loses power in mid-move and boots with this fix for the first time, its unsealed files stay.

Empty files, and the one that was being written, were still told by their looks: see [the sequel](recovery-deletes-what-looks-unfinished.md).
