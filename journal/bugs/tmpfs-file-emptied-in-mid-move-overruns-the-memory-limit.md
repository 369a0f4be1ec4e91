# A copy of a tmpfs can outgrow the container's memory limit

**Found by** an independent test of files. It is open, and `tmpfs-file-emptied-in-mid-move-overruns-the-memory-limit` shows it, though not in every run.

**How it shows.** A container empties one file and fills another, near its limit. Its live move aborts with "fit a tmpfs into the container's memory", and it runs on. That was seen in 6 of 9 moves, and in 1 of 17 under 0.5.

**Cause.** A round reads each file at another time, so the copy can have both, and the target charges that to the container.

No fix was built. To send emptied files first would not do, since one can be emptied just after it was read. The limit would have to be lifted until the last round.
