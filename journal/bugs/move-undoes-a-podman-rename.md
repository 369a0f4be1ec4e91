# A move undid a rename, or a change of labels

**Found by** an independent test of the runtimes, with `move-undoes-a-podman-rename`.

**How it showed.** `podman rename` and `ctr container label` succeeded during a copy, and the container arrived with its old name or labels.

**Cause.** The target gets the record as the move begins. Those commands call no runc, so no gate saw them.

**Fix** (`engine/edits.go`). The source notes the names or labels before it exports the record, and compares them when the copy has ended, and again beside the last round. A difference aborts the move, as an `update` does. A cold move compares them after its last round.

Podman's names come from its store's list of containers. `podman inspect` would take longer than a freeze, and would wait for the lease that holds `podman cp` back.

**Cost.** Three reads of that list, or three calls of containerd, of which the last runs beside the last round. A containerd that hangs adds up to 50 ms to the freeze, and is then passed over.

**Still open.** An edit of the source's record succeeds from the freeze until the runtime has removed that record, which takes a second or two. Nothing can be carried after the release, so the command would have to fail, and no way was found to make it:

- containerd has no hook on a change of labels.
- By Podman's sources, a rename opens no file of the container's on which a lease could hold it. It takes only the container's lock in shared memory, and the locks of the whole store. Holding those would stop Podman for every container, and a rename that had waited would then succeed.

**Two attempts failed,** both played by hand on Podman 4.3.1 with a move held in its freeze or a running container:

| Attempt | Result |
|---|---|
| Hold the container's own lock through the freeze, by a `podman inspect` that waits for the lease | The rename waited. When the move had committed it went on, exited 0, and was lost. |
| Make the container's exit file a loop of links, so that Podman cannot read its state | The rename failed. But `podman ps` then left the running container out, which is another wrong answer. By Podman's sources that file is not read once the container has exited, so the rename would succeed again until the removal. |

What is left to try is to carry the edit: the source would read the name once more as it removes the record, and send it to the target. That needs a message between agents after a move has ended, and a rule for a name that the target has given away.

**Tests.** That script, and `TestAnEditOfTheRecordDuringAMoveIsKept`. `TestARenameAfterTheLastRoundFailsOrIsKept` is expected to fail.
