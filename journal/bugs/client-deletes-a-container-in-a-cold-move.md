# A client of containerd deleted a container whose cold move aborted

**Found by** reading an earlier fix, which knew only `ctr run --rm`. An independent test of the runtimes found that it also refused too much.

**How it showed.** A client waits for its container's exit, and then deletes the task, the network and the container with its snapshot. After an aborted cold move nothing was left to start, and the files were gone.
And the container `db` was refused a cold move while any `ctr run --rm` had that word among its arguments.

**Cause.** A restart depended on a record and a snapshot that the client may delete by name, and containerd does not tell who waits for a task.

**Fix.** Before the stop, the record is copied to a synced file beside the note. [At an abort](cold-move-leaves-a-record-without-its-snapshot.md), a lease takes the snapshot, and the record ceases to name it, so the client's delete cannot reach it.
An abort lets a client that has begun to delete finish, makes the record again, starts the task on the snapshot's mounts, and only then gives the record its snapshot back.
`ctr run --rm` is now recognised only by the container's own image and id, in their places.

**What failed.** The first version attached the new namespace before it waited for the client, whose DEL then removed it. The container ran, and its task was lost.

**A paused client** heard of the exit only after the restart, and then killed the new task by its id and deleted it. containerd does not tell who waits, but that client has containerd's reply unread in its socket.
So an abort now looks at containerd's end of each connection, by `pidfd_getfd` and `SIOCOUTQ`, and starts the containers only when every other process has been seen with nothing unread. Meanwhile they stay stopped and sheltered, and the agent's log names the process.
`sock_diag` would be simpler, but lists only one network namespace. The price is that a suspended `ctr events` holds the restart up too.

Two things failed on the way:

- At first the restart followed 100 ms after the client had read. On crowded cores the client was slower than that, and deleted the new task in 3 runs of 4. A client that has been behind now gets 5 s, or until it hangs up.
- The source then kept its copy after a later move, in 2 runs of 8. I guessed that the move had met a note that still said Restarting, and was wrong. A restart after the move's end gets a new token, so the task has two notes, and the sweep gave the task's turn to the same one each time. It now takes a task's notes one by one.

The script asked for the file the moment that the client had ended. It now first waits for the container to answer, as it did after the abort.

**Still open.** A client that reads of the exit at once, and begins to delete only after the restart, leaves no trace in between. Its calls are those of an owner who means that, so nothing can refuse them.
That is why `ctr run --rm`, the one such client that can be recognised, is still refused. `containerd-slow-client-deletes-a-restarted-container` shows it.
To refuse every cold move while any client is connected would stop them on most hosts. To hide the exit would take a stand-in above every container from its start, and would hang a client that waits for it.
The container is still deleted, but [its files are now kept](slow-client-destroys-a-restarted-containers-files.md).

**Tests.** `TestOnlyTheCtrThatRunsAContainerRemovesIt`, `TestAClientIsBehindUntilItHasRead`, and the scripts `containerd-paused-client-deletes-a-restarted-container`, `containerd-cold-abort-loses-another-clients-container`, `containerd-client-that-names-a-container-blocks-its-cold-move` and `containerd-cold-abort-loses-an-rm-container`.

**Cost.** One synced file and a few calls of containerd before a cold move's stop, not timed. An abort takes 5 s more if a client deletes the task and keeps the container.
