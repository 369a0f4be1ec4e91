# A cold move undid a removal

**Found by** an independent test of the runtimes, with `cold-move-undoes-a-podman-rm`.

**How it showed.** `podman rm --force` exited 0 while a cold move copied the stopped container, which then ran on the target. So did `ctr task delete --force`.

**Cause.** The container had ended, so the removal sent no signal, and passed no gate. `perch-runc` held its `delete` back until the move's outcome, and then let it succeed whatever that was.

| Option | Verdict |
|---|---|
| Abort the move at a `delete` | Podman's restart policy and containerd's waiting clients call that too, so their containers could never move cold. |
| Fail the `delete` at once | Podman goes on to remove the files that are being copied. |
| **Fail it once the container has left** | Chosen. Both runtimes pass the error on. After an abort it succeeds under Podman, and [fails under containerd](aborted-cold-move-undoes-a-task-delete.md). |

**Fix** (`wrapper/hold.go`). A `delete` that has waited fails if the note says that the container has left.
Under a restart policy it is Podman's cleanup that waits, with the container's lock, and the owner's command reaches `perch-runc` only afterwards. So under Podman every `delete` fails until the agent begins its own removal.

**Cost.** One empty file for each container that leaves.

**Tests.** That script, and `TestARemovalThatMeetsAColdMoveFailsIfTheContainerLeaves`.
