# A slow client of containerd destroyed a restarted container's files

**Found by** the author of [the fix that left it](client-deletes-a-container-in-a-cold-move.md).

**How it showed.** A client hears that a cold move has stopped its container. The move aborts, and the container starts again. Only then does the client clean up, and it deletes the running container with its snapshot (`containerd-slow-client-deletes-a-restarted-container`).

**Cause.** The abort gives the snapshot back to the container's record, which the client can remove by name.

**The deletion cannot be prevented.** The script's last calls are `ctr task delete --force` and `ctr container delete`, from new processes. An owner who wants the restarted container gone makes the same calls after the same history. Whatever refuses or undoes the one refuses or undoes the other. That script therefore still fails.

| Option for the files | Result |
|---|---|
| Keep a lease on the snapshot after the abort | Tried, with a lease that refers to the snapshot and the label `containerd.io/gc.root`. The snapshot and its files were gone 2 s after the delete. Both stop only the garbage collector, and the client removes the snapshot by name. |
| Leave the record without its snapshot | Not built. Neither its owner nor a restart policy could start it again. |
| Hide the exit behind a stand-in | Not built. A client that waits for the exit would hang. |
| Make hard links to the writable layer as the task is deleted | Chosen. |

**Fix.** `perch-runc` notes the writable layer of a container that an abort starts. When that run's task is deleted, it links the layer's files into a directory beside containerd's snapshots. containerd deletes no container that has a running task, so that comes before the snapshot's removal.
If the container starts again, the links go. If the snapshot goes, the agent logs where the files are, and removes them a week later.

**Tests.** `containerd-slow-client-destroys-a-restarted-containers-files`, `TestFilesOutlastTheirSnapshotByAWeek` and `TestAContainerThatStartsAgainSeesNoExtraLink`.

**Cost.** One link for each file of the layer in that one delete, which was not timed. A container that is deleted on purpose after an aborted cold move keeps its disk space for a week.

**Still open.** The container ends, and its owner must make it again from those files. Nothing is kept under a snapshotter other than overlayfs, or if the container or its host has restarted once more before the client acts.
