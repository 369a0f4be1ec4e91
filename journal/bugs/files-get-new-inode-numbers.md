# After a live move, `tail -F` repeats its log, and `find` gives up

**Found by** an independent test of moves.

**How it shows.** `tail -F` ships a whole log again. A `find` that was seven directories down stops with an error, after 2,000 of 4,000 files.

**Cause.** Both remember a file's device and inode numbers, and a copy has others.

**Still open, as `files-get-new-inode-numbers`.** [file-identity.md](../file-identity.md) has the four attempts to keep the numbers: a loop device, `inode_goal`, an overlay and FUSE.
Each loses the device's number, parts a task's locks from its host's, or adds a way to lose data. SQLite's cure does not carry over. It rests on a structure that can be verified against a descriptor, and each program has its own.

**Tests.** The scripts `move-makes-tail-repeat-a-log` and `move-cuts-a-walk-of-a-tree-short` are expected to fail.
