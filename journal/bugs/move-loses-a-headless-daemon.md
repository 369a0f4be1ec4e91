# A move lost a daemon whose first thread had ended

**Found by** an independent test of memory.

**How it showed.** A detached daemon whose first thread had called `pthread_exit` was not refused. The move committed without it (`criu-move-loses-a-daemon-whose-first-thread-has-ended`).

**Cause.** `/proc` shows such a process as a zombie, and every list of processes passed over zombies.

**Fix.** A zombie has ended only if it has no other thread. In the task's own tree such a process is refused by name, after 2 s in which an exit or an `exec` would have finished.

**Tests.** The script, and `TestWhatCannotBeCarriedIsRefusedUnharmed` (`headless_child`).

**Cost.** None in the freeze.
