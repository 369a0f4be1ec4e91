# A Podman container with the machine's `/dev/shm` never moved

**Found by** an independent test of the connectors, with `podman-container-with-the-hosts-ipc-never-moves`. Release 0.7 has it.

**How it showed.** The dry run passed a container with `--ipc host`. Each move aborted with "the target has another /dev/shm/libpod_lock", and advised moving that away, which would have broken the target's Podman.

**Cause.** The machine's `/dev/shm` is copied as any bind mount is, and each Podman keeps its locks there.

**Fix** (`files/files.go`). Podman's locks and Perch's own directory there belong to no task. They are not sent, and are not in the way on the target. Other files there are judged as in any bind mount.

**Cost.** A target of 0.7 still takes its own locks for an obstacle, now even if they equal the source's.

**Tests.** The script, and `TestAContainerWithTheMachinesSharedMemoryMoves`.
