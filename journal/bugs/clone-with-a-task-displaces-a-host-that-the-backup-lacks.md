# A clone with a task displaces a host that the backup lacks (open)

**Found by** varying the test of [the fix for an empty clone](clone-displaces-a-host-that-the-backup-lacks.md).

**How it shows.** The store is reopened without the original, and the clone gets a task. When the original returns it is fenced, and its programs are stopped.

**Cause.** Two hosts with tasks have one name, and the later wins.

**Dropped on paper.** Refusing new names while a nameless host is awaited would stop every new host and Go program. Leaving the original uncounted until an operator chooses needs a new state to show and resolve.

**Test.** `clone-with-a-task-displaces-a-host-that-the-backup-lacks` is expected to fail.
