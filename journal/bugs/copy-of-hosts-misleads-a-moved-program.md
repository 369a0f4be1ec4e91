# A moved program's copy of `/etc/hosts` misled it

**Found by** independent tests of the connectors and of the operator's tools. All came with [the fix for host names](move-changes-a-programs-host-name.md), so no release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A line that a program of root had added and synced was gone after the machine's next edit (`moved-program-loses-what-it-writes-to-hosts`). | The copy was writable, and each refresh wrote over it. | It is mounted read-only, so the write fails. |
| A program could not bind to its own name, where the target listed that at the source's real address (`moved-program-cannot-reach-itself-by-its-host-name`). | Any line with the name was taken for the source's. | The program gets a copy whenever the lines differ. In it the target's lines lose that name. |
| A program that reloads on an event of `/etc` stayed one edit behind (`moved-watcher-of-hosts-keeps-the-old-address`). | The event came before the refresh, and the refresh gave `/etc` none. | After a refresh, the supervisor opens the machine's file for writing, and closes it. |

**Cost.** Such a program can no longer edit the file. Other watchers on the machine hear one more `IN_CLOSE_WRITE` of an edit for each such program. One that asks only for `IN_MODIFY` on `/etc` is not told again.

**What stays.** When the file is replaced by a rename, Linux drops the mount, and the program sees the machine's file until the copy is back. That was 410 of 14,997 readings over 30 renames (`moved-program-misses-names-as-hosts-is-replaced`). No call mounts on a name, so no order of steps closes the gap.

| Other design | Why not |
|---|---|
| A copy of all `/etc` | Every file there would then go stale, and not only one. |
| Answer the name by DNS, and cover nothing | Files come first, so a target's own line for the name would win. The agent would also have to learn each program's names. |
