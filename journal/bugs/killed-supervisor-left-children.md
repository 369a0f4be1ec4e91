# A killed supervisor left its program's children running

**Found by** reading, when the supervisor was made to end a task's processes, and shown by `killed-supervisor-leaves-children`.

**How it showed.** The hidden process between `perch run` and its program got SIGKILL. The task was deleted, and the program's child ran on.

**Cause.** Only the supervisor knew the processes, as its children. The kernel's signal at a parent's death reaches the first process alone. A movable program has a PID namespace, and was not affected.

**Fix.** When its supervisor dies of a signal, `perch run` kills every process that lives in the task's network namespace, and waits for them before it deletes the task. A supervisor that crashes now dies of a signal too.
If `perch run` has died as well, the agent does the same when the task is deleted or fenced. A process lives there if all its threads do, since agents and movers send single threads in.

**Test.** `TestNoProcessOutlivesAKilledSupervisorsTask` failed without the fix. The script now passes.

**Cost.** A scan of `/proc` at such an end. A shell that entered the namespace with `nsenter` is killed too.

**Not chosen.** As a subreaper, `perch run` would have adopted them, but a shell can leave it children of its own, such as a `tee`, and that does nothing when both die. The agent does not kill as soon as
`perch run` seems gone, since a `/proc` that hides that process would then cost a healthy task.

**Left.** A process that has moved to a network namespace of its own is not found once the supervisor is dead.
