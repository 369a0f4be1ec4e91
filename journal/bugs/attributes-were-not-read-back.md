# Attributes were set, and not read back

**Found by** an independent test of 0.6 on XFS, which no test had used.

**How it showed.** From ext4 to XFS, busy files lost their ACL and opened to their group. An ACL that was removed on ext4 came back on XFS. With a default ACL, every move between two XFS hosts aborted.

**Cause.** XFS lists each ACL to root a second time, as `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. The target removed that as an attribute too many, and the ACL with it. On ext4 it was stored as a plain attribute.

| Option | Verdict |
|---|---|
| Leave those names out wherever attributes are listed | The obvious cure, and wrong beside 0.6. Its target on XFS would remove the name that was no longer sent, so a move between two XFS hosts would begin to drop ACLs. Its ledgers' digests count them too. Not built. |
| The source sends them, and the target never sets, removes or compares them | **Chosen.** |

The target now reads back the owner, mode, time, extended attributes and flags, and aborts with the name of one that differs. That also found a silent loss: ext4 clamps a time after the year 2446, and reports success.

Three differences are no loss, and would have aborted good moves:

- A source reads the mode and then the ACL, and a running task can change both in between. The ACL sets the permissions, so those are compared only for a file without one.
- A runtime or another arrival may make a name in a directory just after its time was set.
- A security module may add a label of its own.

**Tests.** `TestRandomFilesAndAttributesMoveBetweenFileSystems` takes random files with ACLs and capabilities over every ordered pair of ext4, XFS and btrfs, and back. `TestAnAttributeThatTheTargetDoesNotKeepRefusesTheMove`.

**Cost.** One `statx` for each file that is written, and a second listing for one whose extended attributes had to change. Unchanged files cost nothing.
