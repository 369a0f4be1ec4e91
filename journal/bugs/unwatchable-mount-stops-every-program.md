# A mount that fanotify cannot watch stopped every program's move

**Found by** a reading of the manual.

**How it showed.** `btrfs-subvolume-stops-every-program`: with `/var/lib` on a subvolume, a move was refused, since the program's writes "could not be recorded".

**Cause.** fanotify refuses to mark a subvolume, whose id is not its file system's.

**Fix.** The recorder mounts the top level, attached nowhere, and marks the file system through that.

**Test.** `TestASubvolumeIsWatchedLikeAnyMount`, which needs `mkfs.btrfs`.

**Cost.** On such a file system each recorder hears the whole machine's opens too, and steady writers cannot be muted. That was not timed.

**Still open:** `unwatchable-mount-stops-every-program`. A ramfs, or unshared FUSE or NFS, still refuses programs that never used it. A second fanotify group could hear opens there, but no renames or removals.
Finding those would take a walk of the mount in the freeze, which a server may hold up. That was not built.

Two other ways to prove that a program has not used a mount were tried by hand, on a ramfs under Linux 7.3.

| Attempt | Result |
|---|---|
| Mark its directories one by one | The kernel takes an inode's mark where it refuses the mount's. But a file made in a new subdirectory raised no event, so each program would have to walk the whole mount at its start, and would still miss some. |
| `MNT_EXPIRE`, whose mark any lookup clears | It is exact. But the only way to read the mark unmounts an untouched mount, which a program whose move aborts may still want, and any `stat` of its top counts as a use. |
