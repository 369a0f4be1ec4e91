# A semaphore from `sem_open` kept its task from moving

**Found by** reading the code. It first aborted every dump, and was then refused. Python's `multiprocessing` keeps such semaphores unless it forks.

**Cause.** glibc maps a new file, links it to the semaphore's name, and removes its first. CRIU cannot dump a file by a name that has gone while it has another.

**Fix.** Once the task is stopped, each such process maps the same pages again by their present name. That changes only what `/proc` shows, so an abort need not undo it.
CRIU's own `link-remap` was not used, since it makes a further name among the task's files.

**Tests.** `TestStateIsCarried/named_semaphore`, and `named-semaphore-stops-a-move`, which moves a spawned worker and its queues there and back, as a program and as a container.
`dry-run-misses-deleted-files` expected the refusal. It now expects that of a plain file with another name, and keeps its semaphore through the move.

**Cost.** One more read of each process's `maps` in the freeze, and a visit for each semaphore at its first move.
