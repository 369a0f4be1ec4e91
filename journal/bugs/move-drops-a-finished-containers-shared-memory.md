# A move dropped what a finished container had left in its pod's /dev/shm

**Found by** a reading of the code, after a report that named only "a finished container's `/dev/shm`". `move-drops-a-finished-containers-shared-memory` shows two ways.

**How it showed.** An init container saves a file in the pod's `/dev/shm`, and does not run again. The file was gone after a cold move of a Podman pod, and after a live move if every running container had a `/dev/shm` of its own.

**Cause.** A move took the directory only as a mount of a running container, and a cold move took no such mount, "as a restart does". But it is the pause container's, and outlasts the others' restarts.

**Fix.** It is carried as the pod's, whoever mounts it, as emptyDirs already were. The same code serves Kubernetes, but only Podman was tried.

[A container's own tmpfs](cold-move-empties-a-containers-tmpfs.md) is still emptied by a cold move, since its entry point may need that. The argument does not reach a pod's: its containers meet a used one at every restart, and after every cold move that aborts.

**Cost.** One listing of the directory in each round. A source names the directory only once it has a file, since 0.6 has no place for it. So a move to a host of 0.6 is refused in just the cases in which it lost the files.
