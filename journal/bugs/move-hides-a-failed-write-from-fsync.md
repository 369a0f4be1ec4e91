# A move hid a failed write from `fsync`

**Found by** an independent review of the design.

**How it showed.** The source's disk failed to write a MiB back, and the kernel dropped those pages. After a move the task's `fsync` succeeded, though the whole MiB was wrong (`move-hides-a-failed-write-from-fsync`).

**Cause.** The kernel remembers such an error until each open file has reported it. The table of an open file called that position irrelevant, since it describes the source's disk. It is a debt to the program.

**Fix.** No call can make the target's kernel owe an error, so the move is refused under both engines. Any call that shows the error also takes it away, so it is read with BPF (`inodes.DebtsIn`), through an overlay too.
A file that nobody has open keeps its error for the next opener, as PostgreSQL's checkpointer is. So the carrier of files also asks about each file that it has read.

**Tests.** `TestAnOpenFileIsOwedAFailedWriteUntilItHears`, `TestAFailedWriteThatNobodyHasHeardOfRefusesALiveMove`, and the script.

**Cost.** One BPF iterator for each process in the freeze, and one BPF call for each file that is copied. A task that never syncs such a file can only move cold, which forgets the error as a restart of the machine would.
`syncfs` on the target does not report errors in others' files on the source.
