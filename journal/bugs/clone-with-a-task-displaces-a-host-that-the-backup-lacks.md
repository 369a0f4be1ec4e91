# A clone with a task displaced a host that the backup lacked

**Found by** varying the test of [the fix for an empty clone](clone-displaces-a-host-that-the-backup-lacks.md).

**How it showed.** The store was reopened without the original, and the clone got a task. When the original returned it was fenced, and its programs were stopped.

**Cause.** Two hosts with tasks had one name, and the later won.

| Option | Verdict |
|---|---|
| Refuse new names while a nameless host is awaited | It would stop every new host and Go program. |
| Leave the original uncounted until an operator chooses | It needs a new state to show and resolve, and the original's tasks cannot move meanwhile. |
| Fence the clone | Its tasks are as real as the original's. |
| **Count the original under another name** | Chosen. |

The first attempt at this bug assumed that one of the two had to go. But a name is only the store's label: orders go by address and incarnation. So the original rejoins as `NAME@ADDRESS`,
and can be drained like any host. Its agent still says `NAME` in every later account, so the store keeps the other name once it has given it.

**Limits.** It begins with cluster version 0.7, since it changes what a stored entry does. If the original reboots, its registration is refused until `NAME@ADDRESS` is stated off, and it then needs a name of its own.
A later restore from a backup that knows neither host fenced the earlier one, [until 0.8](second-restore-fences-the-original.md).

**Tests.** `TestAHostThatTheBackupLacksKeepsItsTasksBesideACloneWithTasks` and `clone-with-a-task-displaces-a-host-that-the-backup-lacks`. Both failed without the fix.
