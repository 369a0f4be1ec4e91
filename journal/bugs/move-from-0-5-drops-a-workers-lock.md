# A move from a host of 0.5 drops a worker's lock

**Found by** an independent test of moves. **It is open.**

**How it showed.** A forked worker held an fcntl lock through an inherited descriptor. After a drain to an upgraded host, its parent was granted the same lock.

**Cause.** CRIU discards the locks of a descriptor whose open file it has already dumped (`discard_dup_locks_tail`), and 0.5 sends no list of its own.

**Why the target cannot mend it.** It gets the same images whether or not the worker has the lock, and all that runs on the source is 0.5.
It could only refuse every task whose processes share an open file, which is every forking server with a log. We judged that worse in an upgrade, and did not build it.

**Test.** `move-from-0-5-drops-a-workers-lock`, which is expected to fail.
