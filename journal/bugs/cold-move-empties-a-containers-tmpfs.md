# A cold move emptied a container's tmpfs

**Found by** an independent test of files, with `cold-move-empties-a-containers-tmpfs`.

**How it showed.** The container lost its files in tmpfs mounts and `/dev/shm`, and its edit of `/etc/hosts`.

**Cause.** The runtime unmounts those at the stop, and makes them anew at the start.

**Fix.** The source holds a detached mount of each tmpfs through the stop. The target copies what has come into the new container's, between `runc create` and `runc start`, and so before the commit.
The runtime's files travel in one more tmpfs. A target of 0.5 has no place for them under any other key, and would refuse the move.

No runtime starts a container with a used tmpfs, so some may count on an empty one. Hence sockets are left out, since `bind` would fail, and `/run` and `/dev` start afresh, as at a boot.

**Tests.** `TestAColdMoveKeepsWhatAContainerHasInMemory`, `TestACopyKeepsMountPointsAndHasNoSockets` and `holds-server-in-a-tmpfs-through-moves`.

**Cost.** The target has each tmpfs twice until the container starts. The copy was not timed.

**Still open:** `aborted-cold-move-empties-a-tmpfs`. If the move aborts after the stop, Podman or containerd starts the container again, with empty ones. By then the supervisor that held them has ended.
A fix needs the mounts to outlast it, and `perch-runc` to do the copy. None was tried. Under runc alone they are kept.
