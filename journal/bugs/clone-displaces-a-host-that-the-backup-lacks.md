# A clone displaced a host that the backup lacked

**Found by** an independent test of [the fix for a paused machine](clone-displaces-a-paused-machine.md).

**How it showed.** A host joined after the backup, and was cut off for some seconds of the restore. Its clone registered the name. The original was then fenced, and its program stopped.

**Cause.** The store awaited it by address alone, and the later incarnation of a name always won.

**Fix.** If such a host returns with tasks, the leader first switches off an empty host that has taken its name since the restore with the same certificate. The entry is an ordinary one that demands an empty host, so it can lose no task.

**Cost.** An intended replacement that is still empty is fenced if the old machine returns with tasks, unless that was stated off.

**Tests.** `TestOnlyAnEmptyNewcomerGivesWayToAHostThatTheBackupLacks` and `clone-displaces-a-host-that-the-backup-lacks`. [A clone with a task](clone-with-a-task-displaces-a-host-that-the-backup-lacks.md) needed another fix.
