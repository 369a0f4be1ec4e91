# A cold move ran a finished job again, or lost a container that could not start

**Found by** an independent test of the runtimes, in the release.

**How it showed.** A job exited 0 while its files were copied ahead, and ran again: on the target under containerd and runc, and on the source under Podman.
A container with a processor or an id that the target could not give it was stopped, and its task was lost. One under `ctr run --rm` was deleted by its client when the move aborted.
One that crashed in mid-move was refused the one restart that its policy makes.

**Cause.** Nothing recorded who had stopped a container, and runc was first called after the commit.

**Fix.** The stop fails if any container has ended. The note says which the move has spared, and an abort starts only the others, and those that were refused a start.
`runc create` comes before the commit, and only `runc start` after it. A container that a `ctr run --rm` waits for does not move cold.

| Rejected on paper | Why |
|---|---|
| A lease on the snapshot of an `--rm` container | Its client removes the snapshot by name, which no lease prevents. |
| Fail that client's `runc delete` | The shim unmounts the root all the same, while it is being copied. |
| Have a policy's restart wait for the move's end | Podman would hold the container's lock, and every `podman ps` would wait too. |

**Left.** Other clients of containerd have [their own entry](client-deletes-a-container-in-a-cold-move.md). A Podman container whose restart was refused gets a new address, as after `podman start`.

**Tests.** `TestAJobThatFinishesInAColdMoveIsNotStartedAgain`, and the scripts `containerd-cold-move-repeats-a-finished-job`, `podman-cold-move-repeats-a-finished-job`, `runc-cold-move-repeats-a-finished-job`,
`podman-cold-move-to-a-smaller-host-loses-the-task`, `runc-cold-move-onto-a-namesake-loses-the-task`, `containerd-cold-abort-loses-an-rm-container` and `podman-crash-in-mid-move-is-never-restarted`.

**Cost.** One more synced note and one more call of runc in a cold move, not timed. Notes have a new field, without which they mean what they did.
