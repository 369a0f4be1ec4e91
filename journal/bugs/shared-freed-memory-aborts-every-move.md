# Freed memory that a fork had shared aborted every move

**Found by** an independent test of the changes to moves.

**How it showed.** A container had freed 100 of its 1,000 MiB with `MADV_FREE`, and then forked. The dry run called it live, but each move froze it and aborted (`freed-memory-and-a-child-abort-every-move`).

**Cause.** The kernel [will not page out](move-makes-lazily-freed-memory-permanent.md) what several processes map, and the move learned that only by trying, in its freeze.

**Fix.** `precopy.CheckLazilyFreed` forecasts it for the running task, so a dry run names it and nothing is frozen. It takes the lesser of each area's `LazyFree` and `Shared_Clean`.

**What it costs.** Each check of a limited container with several processes reads one `memory.stat`, and walks its pages only if that shows many lazily freed ones.

**Still open.** Such a container moves only cold (`fork-of-lazily-freed-memory-keeps-a-task-from-moving`). 0.7 moved it, and it could then be killed at its limit, which was worse.
The cgroup's `memory.reclaim` should take shared pages too, but also the task's cached files. It was not tried.

**Tests.** `TestLazilyFreedPagesThatAForkSharesAreAnObstacle`, and the first script.
