# A source's clean-up was refused by its own gate

**Found by** a drain of the whole rack on 135 machines.

**How it showed.** Six of 3,000 clean-ups logged `cannot clear up after a move of containers`, with `the container runs on another machine … so its kill has had no effect`. Each succeeded at the next sweep.

**Cause.** The sweep ends a copy that has left, and then had containerd delete its task with `WithProcessKill`. That kills the task again, through perch-runc.
The gate refuses a kill of such a copy for as long as its first process exists, which includes a zombie that a starved shim has yet to collect. This follows from the message and the code. It was not reproduced.

**Fix.** `deleteEnded` waits up to 2 s for containerd to report the exit, and then deletes the task without a kill. Only a task that still runs then is killed.

**Cost.** None. Each clean-up starts perch-runc and runc once less.

**Test.** None shows the race. `TestAMovedContainerIsAnOrdinaryOneOfContainerds` and `TestTheSourceIsClearedOnceItsContainerdIsBack` pass through the new way.
