# A `resume` that failed after a failed checkpoint was only logged

**Found by** an independent review of move programs. The first fix covered every other failure of `resume`.

**How it showed.** A move program stopped the task's process, failed, and failed to resume it. The caller heard only of the checkpoint, and the task was listed as running while it stayed stopped.

**Cause.** A mover that cannot handle a task at all fails both steps and has stopped nothing, and losing a task ends its only copy. So that order of failures was excused. The abort had also been reported before `resume` ran.

**Fix.** After a checkpoint that fails of its own accord, `resume` runs before the abort is reported, and the report has both errors. If it fails, the agent asks the kernel: the task is lost if a process in its
namespace is stopped, traced to a halt or in a frozen cgroup.

**Test.** `TestFailedResumeAfterAFailedCheckpointReachesTheCaller` failed without the fix. `TestFailedResumeReachesTheCaller` still checks that a mover which refuses a task does not lose it.

**Cost.** Such an abort is reported one `resume` later. A task that has stopped a child of its own is lost if its mover fails both steps.

**Not chosen.** Losing the task at every such failure lets a drain with the wrong mover end healthy tasks. Bytes of state are no evidence, since a script may print its complaint there.

**Left.** A mover that pauses a program by asking it to, and then fails both steps, leaves nothing that the kernel shows. The caller gets both errors, and the task stays listed as running (`paused-task-is-listed-as-running`).
No rule of the agent's can cure that. It sees the same two errors and the same sleeping processes when a mover has refused an idle, healthy task, so any rule that loses the first task ends the second's only copy.

This was examined again, and nothing was built. The script's program is not even idle: it polls a file, so it runs and wakes as a healthy one does. Take the same program with a mover that fails both steps in the same words, without making the file.
The two runs differ only in what the program means by that file, so the agent must list both alike. Listing both as lost ends a healthy task's only copy, and a state of "perhaps paused" would be a warning. Only the mover knows, and it can say so by ending the program.
