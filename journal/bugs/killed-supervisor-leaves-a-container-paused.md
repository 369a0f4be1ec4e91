# A container stayed paused if its supervisor died during a dump

**Found by** an independent test of the CRIU mover's fixes.

**How it showed.** The supervisor was killed while CRIU held the container. The move aborted and the task was listed as running, but the container stayed paused.

**Cause.** runc and CRIU outlive the supervisor. CRIU thaws the container to seize it, so the next supervisor's `resume` found nothing to do. CRIU then left the freezer as it had found it.

**Fix.** The dump inherits a lock on the task's byte of one file, and a `resume` that follows a dead supervisor waits for that lock.

**What failed.** The first version locked the task's network namespace, to need no file. An independent test showed that a container can hold that lock itself, and then stays paused for good (`criu-waits-for-a-containers-own-lock`).

**Test.** `TestCRIUThawsAContainerWhoseDumpOutlivesItsSupervisor`, which needs CRIU, and the script of this name.

**Cost.** That `resume` takes as long as the dump. By argument, a dump that outlasts all three tries of `resume` loses the task, where the container used to stay paused.
