# A move shrank a `/dev/shm` that had been enlarged

**Found by** a second independent test of the connectors.

**How it showed.** A Podman container's `/dev/shm` was remounted from 64 to 256 MiB. After a move it had 64 again, and the program died of `SIGBUS` in memory that it had mapped before. The script is `move-shrinks-an-enlarged-dev-shm`.

**Cause.** The target's runtime mounts that tmpfs from the container's record. A move carried its files, and nothing read its present limits.

**Fix.** `tmpfs_bound.go` notes the size and the number of inodes of each tmpfs that the runtime has mounted for the container, which covers volumes in memory too. The target sets them before any file arrives, with `fspick`, since a remount would reset the mount's flags. Both engines compare them again in the freeze. Only the root of a tmpfs counts, because files such as `/etc/hosts` are bound from the machine's `/run`.

**Cost.** A `statfs` and a `stat` for each such mount in the freeze. The preface has a new field, which 0.7 ignores, so a move to or from 0.7 still resets the size.

**Tests.** `TestATmpfsOfTheRuntimesKeepsItsPresentLimits`, and the script.
