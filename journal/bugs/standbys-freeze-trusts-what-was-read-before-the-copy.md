# A standby's freeze trusted what was read before the copy

**Found by** independent tests of a container's descriptors, and of the design.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `standby-loses-a-tmpfs-whose-parent-is-renamed` | A container renamed a directory above a tmpfs during the copy. The move committed, and the mount and its files were gone. | The source took a quiet `mountinfo` for unchanged mounts, but a rename announces nothing. The target mirrored the rename by removing the old directory, which detached the standby's mount. | Both hosts read their tables of mounts again in the freeze, the target once the files have arrived. A change aborts the attempt. |
| `standby-gives-a-tmpfs-file-its-directorys-acl` | A private file was renamed into a directory of `/dev/shm` with a default ACL. After the move another user could read it. | The file was made anew in that directory, and attributes were only ever added. | Attributes that the source's file lacks are removed. So is the ACL that a deleted file or a socket's file would inherit. |
| `standby-drops-a-directory-watch-that-began-in-the-copy` | An `F_NOTIFY` watch that began during the copy was lost. | Its check ran before the copy and in CRIU's dump, but not in a standby's freeze. | It runs there too. |

Each check of a running task must now run in a standby's freeze, or name what covers it there. `TestEachCheckIsRepeatedInAStandbysFreezeOrCovered` holds the table to that. The covers were found by reading, and not each by a test of its own.

**Tests.** `TestARenameAboveAMountIsAChangeOfMounts`, `TestAFileThatIsMadeAgainInheritsNoACL`, `TestADirectoryWatchIsFoundInAStandbysFreeze`, and the scripts.

**Cost.** One reading of `mountinfo` at each host in the freeze. A container that has renamed a directory above a mount moves by CRIU.
