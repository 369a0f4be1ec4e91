# A copy of a tmpfs outgrew the container's memory limit

**Found by** an independent test of files. `tmpfs-file-emptied-in-mid-move-overruns-the-memory-limit` shows it, though not in every run.

**How it shows.** A container empties one file and fills another, near its limit. Its live move aborts with "fit a tmpfs into the container's memory", and it runs on. That was seen in 6 of 9 moves, and in 1 of 17 under 0.5.

**Cause.** A round reads each file at another time, so the copy can have both, and the target charges that to the container.

**Fix.** The target charges pages only while the container has an eighth of its limit, or 8 MiB, left. Beyond that they stay the supervisor's, and the whole tmpfs is charged after the last round, when it holds only what the container had.
To send emptied files first would not do, since one can be emptied just after it was read. A first build measured only the later rounds, and failed after six moves: the first copy alone can be too large.

**Cost.** In such a move the freeze rewrites the tmpfs, and so it does for one that really comes that close to the limit. A wider margin [stalled ordinary caches](nearly-full-tmpfs-is-rewritten-in-the-freeze.md).
A `/dev/shm` that several containers of a pod share is charged as before, since one may be restored while another's charge is rewriting it.
