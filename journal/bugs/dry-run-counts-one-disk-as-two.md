# A dry run counts one disk as two

**Found by** an independent test of files. Release 0.5 has it too.

**How it shows.** Two tasks have 40 MiB each, on the source's first and second disks. The target has one disk, with room for one of them. The dry run passes, and the second move is refused before its freeze.

**Cause.** A dry run adds up what tasks take of `task-data-dir` apart from what they take of each file system, though these may be one. And a survey makes no claim for a volume on the ledger's disk.

**Still open.** No fix was tried. A target would have to say which file system has its `task-data-dir`, and which demands are already part of a task's size, and both change its reply.
A claim for every volume would be shorter, but only the target's runtime knows where a volume goes, so it could refuse drains that fit.

**Test.** The script `dry-run-counts-one-disk-as-two`, which is expected to fail.
