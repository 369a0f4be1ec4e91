# A second restore fenced a host that ran beside its clone

**Found by** a reading of the limits of [an earlier fix](clone-with-a-task-displaces-a-host-that-the-backup-lacks.md).

**How it showed.** After one restore, a host and its clone both ran tasks, the original as `NAME@ADDRESS`. A second restore, from a backup that knew neither, fenced the original and stopped its program (`second-restore-fences-the-original`).

**Cause.** Both agents give the same name, and the later incarnation won. The earlier fix covered only a clone that had registered on the present timeline.

**The wrong guess** was that the store must tell such a pair from a host that was replaced on purpose. It cannot, and need not. A restore forgets `host off` anyway, so a replaced host is like any other that was given up in the lost history:
it rejoins, and epochs take from it each task that was restarted elsewhere.

**Fix.** If the earlier of two hosts with one name and certificate registered in a lost history, and has tasks, it goes on as `NAME@ADDRESS`. If it returned first and so has the name, it is renamed when the later one returns.
Giving the suffix to whichever returns second would be simpler. But after a real replacement, `perch drain NAME` would then drain the wrong machine, and call the name safe to switch off.

**Cost.** It begins with cluster version 0.8, since it changes what a stored entry does. A host that was replaced in the lost history, still runs and never heard of that, is no longer fenced by its successor's return; state that `NAME@ADDRESS` is off.

A host that the backup lists had [the same bug](restore-that-lists-a-host-gives-it-up-for-its-clone.md).

**Tests.** That script, `TestASecondRestoreKeepsTheTasksOfAHostAndOfItsClone` and `TestAReplacedHostThatTheBackupLacksGetsNoRestartedTaskBack`, in both orders of return.
