# A move missed a container that came later, or took another for its own

**Found by** an independent test of the runtimes, in the release.

**How it showed.** A sidecar that started in mid-move was killed on the source, and a stopped one was left there. An abort killed an unrelated container that had taken the id during the pull.
Deleting a moved container deleted the task under its successor.

**Cause.** A task's containers were listed once, by id, from live processes.

**Fix.** `perch-runc` starts no new container in a namespace that is moving, and the freeze looks for strangers again. containerd's records are searched for those that name the namespace, before a move and before the namespace is removed.
The target checks that the ids are free after it has saved the note, which keeps them free from then on.

A token in the wrapper's record was rejected on paper: two arrivals with one id would both find the first note.

**Tests.** The scripts `podman-move-kills-a-late-sidecar`, `containerd-abort-kills-a-namesake`, `containerd-delete-cuts-off-a-later-container` and `containerd-move-leaves-a-stopped-sidecar`.

**Cost.** The look for strangers took 17 to 32 ms on a busy machine with 775 processes. It first ran before the dump, and now runs beside it.
