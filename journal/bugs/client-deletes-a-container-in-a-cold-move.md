# A client of containerd deleted a container whose cold move aborted

**Found by** reading an earlier fix, which knew only `ctr run --rm`. An independent test of the runtimes found that it also refused too much.

**How it showed.** A client waits for its container's exit, and then deletes the task, the network and the container with its snapshot. After an aborted cold move nothing was left to start, and the files were gone.
And the container `db` was refused a cold move while any `ctr run --rm` had that word among its arguments.

**Cause.** A restart depended on a record and a snapshot that the client may delete by name, and containerd does not tell who waits for a task.

**Fix.** Before the stop, the record is copied to a synced file beside the note. [At an abort](cold-move-leaves-a-record-without-its-snapshot.md), a lease takes the snapshot, and the record ceases to name it, so the client's delete cannot reach it.
An abort lets a client that has begun to delete finish, makes the record again, starts the task on the snapshot's mounts, and only then gives the record its snapshot back.
`ctr run --rm` is now recognised only by the container's own image and id, in their places.

**What failed.** The first version attached the new namespace before it waited for the client, whose DEL then removed it. The container ran, and its task was lost.

**Still open.** A client that hears of the exit only after the restart, because it was paused, kills the new task by its id and deletes it. Its calls are those of an owner who means that, so nothing can refuse them.
That is why `ctr run --rm`, the one such client that can be recognised, is still refused. `containerd-paused-client-deletes-a-restarted-container` shows it.

**Tests.** `TestOnlyTheCtrThatRunsAContainerRemovesIt`, and the scripts `containerd-cold-abort-loses-another-clients-container`, `containerd-client-that-names-a-container-blocks-its-cold-move` and `containerd-cold-abort-loses-an-rm-container`.

**Cost.** One synced file and a few calls of containerd before a cold move's stop, not timed. An abort takes 5 s more if a client deletes the task and keeps the container.
