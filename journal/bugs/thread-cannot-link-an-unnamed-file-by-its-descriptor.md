# After a move, only one thread could link a file from `O_TMPFILE`

**Found by** a check of the fix that lets such files move. 0.5 refused them.

**How it showed.** Without `CAP_DAC_READ_SEARCH`, `linkat` with `AT_EMPTY_PATH` gave `ENOENT` in any thread but the first.

**Cause.** Linux wants the opener's very record of credentials. Threads share one only by `clone`, and CRIU sets each thread's afterwards.

**Fix.** Linux also accepts that capability in the opener's user namespace, and a user has every capability in a namespace that it owns. So the stopped copy clones a child with such a namespace
and with its own descriptors. That opens the file under our trace, and is killed and collected. No process or descriptor of the namespace is left, so nobody can enter it.

**Rejected.** A child of the supervisor's would have had the machine's root, in a namespace where the task's user may trace it.

**Tests.** `threads_link` in `TestStateIsCarried` and `TestWhatAMoveHasReplacedMovesAgain`.

**Cost.** A `clone` for each such open file, in the freeze, and one of the user's namespaces while it is open. Any holder of that user can now link it so, as it always could through `/proc/self/fd`.
Where the target grants no user namespace, or the process has used `chroot`, it is opened by the first thread as before.
