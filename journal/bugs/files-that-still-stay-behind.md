# What a move still gets wrong about files

**Found by** independent tests of files, volumes and moves. All are open, and no fix was built.

| Script | What happens | Cause | What a fix would take |
|---|---|---|---|
| `undeclared-directory-stays-behind` | A program that has only looked a file up, in an undeclared directory, later reads the target's. | fanotify tells of opens and changes, but not of lookups. | Tracing lookups would still miss a file that the program has yet to look for. Hiding every directory that no move has compared would also hide the target's installed files from it. |
| `cold-move-empties-a-containers-tmpfs` | A cold move drops tmpfs mounts, `/dev/shm` and edits of `/etc/hosts`, as a restart does. | The runtime unmounts them at the stop, and makes them anew at the start. | Holding them through the stop, and mounting the copies at the start, on the target and after an abort on the source. |
| `tmpfs-filled-in-mid-move-escapes-the-limit` | What a tmpfs gains in mid-move is not charged to its container. | Only the first copy is written again from inside its cgroup. | A helper in that cgroup for the length of the move. |
| `move-brings-back-a-file-that-podman-made` | A removed `/etc/mtab` is back. | The target's runtime makes it in the layer, whose directories are not exact. | Telling what the runtime made there from what it copied up. |
