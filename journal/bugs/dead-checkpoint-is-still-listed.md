# A task was listed with a checkpoint whose process had died

**Found by** reading, after the watch was given checkpoints, and then run.

**How it showed.** A lost task's frozen process was killed. The task kept its `checkpoint_host`, and no watch would have heard if it had not.

**Cause.** An agent ignores a process's end during a move, since the mover's next step reports it, and a checkpoint has no next step. On the source, `perch run`'s supervisor did not report it at all.
And the store dropped a checkpoint without a revision.

**Fix.** The agent ends a listed checkpoint whose process has died, and keeps its files. The store then repeats the loss under a new version.
A cold move's copy, and a source's under a user's mover, need no process, and are left alone.

**Tests.** `dead-checkpoint-is-still-listed`, also with `DIES=b`, and `TestTheEndOfACheckpointIsAnEvent`.

**Cost.** The event begins with cluster version 0.6. A task that a reopened store still had as unknown at first got none, since a new version would call it lost (unknown-tasks-checkpoint-ends-unseen).
It now gets `checkpoint_ended`, a new kind of change that maps nothing: `TestTheEndOfAnUnknownTasksCheckpointIsAnEvent`.
