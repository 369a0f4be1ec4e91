# A task that ends during an aborted move's `resume` is lost, not deleted

**Found by** an independent test of the [fix for a DEL in a cancelled checkpoint](del-in-a-cancelled-checkpoint-deletes-the-task.md), which brought it. It is open.

**How it shows.** A move aborts, and the program ends before the mover's `resume` has returned. `perch run` or DEL exits 0, but the task stays listed as lost, and keeps its name (`exit-in-a-resume-leaves-a-lost-task`).

**Cause.** The deletion is put off until `resume` has returned. The agent then finds no namespace, reports the task lost, and cancels the deletion.

**Dropped on paper.** Skipping that look if the device was there as `resume` began would delete these tasks. But a runtime's DEL for a container that the checkpoint ended can come just as late, and the task would then be deleted for good,
or, if borrowed, be listed as running with no namespace. The agent cannot tell the two apart. A lost task can still be deleted or restarted, so the fix stays.
