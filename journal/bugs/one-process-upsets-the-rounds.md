# One process's end, exec or slowness upset a whole tree's rounds

**Found by** CI, where `TestAProcessIsTrackedAgainAfterAnExec` failed now and then, and by an independent test of memory, which took that apart into three faults.

| How it showed | Cause | Fix |
|---|---|---|
| All of a tree's memory went in the freeze, for "pagemap: no such process" (`ending-child-stops-the-copying-ahead`). | A process ended or called `exec` between a round's survey and its scan, and any failed scan gave up the tree. | Only that process's tracker is retired. |
| A program and its move both hung, and a cancel did not free the program (`exec-as-the-rounds-begin-hangs-the-task`). | Threads were seized one by one. An `exec` waits until its killed threads are collected, which only their tracer can do, and it holds the lock that the next `PTRACE_SEIZE` needs. The throttle did the same. | While a seizure waits, another thread of the mover collects the dead (`trace/group.go`). |
| A process whose first thread was in a slow write was never tracked, and nothing said why (`slow-write-stops-the-copying-ahead`). | All eight tries were spent in one round, and their errors dropped. | A slow try is followed by a second's rest, and the freeze waits for those, for up to 10 s. The agent logs a process that is still not tracked then. |

A thread that could not be seized used to be taken for one that was ending, so tracking could begin while it ran. That is now a failed try.

**Tests.** `TestAProcessThatEndsInARoundLeavesTheOthersTracked`, `TestAnExecGoesOnWhileItsThreadsAreSeized`, `TestAProcessThatCannotBeTrackedIsReported` and the three scripts.
The tester saw 12 of 400 runs of the exec test fail. With the first fix alone none of 400 did, though the deadlock was still there. With all three, none of 120 did, three at a time on four busy cores.

**Cost.** The slow writer's move took 11 s, where it used to freeze early with all its memory. Nothing changes in the freeze, or in a format.
