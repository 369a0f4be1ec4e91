# A `ctr task delete` succeeds just after its container has moved

**Found by** the test of random commands, with seed 2. It is open.

**How it shows.** A cold move has committed, and the source has yet to remove its stopped copy. `ctr task delete --force` there exits 0, and the container runs on the target.
That time is short unless the source's agent is slow or dead. By the code, a live move has it too, once the old copy has been killed.

**Cause.** `awaitDelete` (`wrapper/hold.go`) fails a delete of containerd's only if it has waited for the move. A later one passes, since the agent removes the old copy by the same call.

**Why it stays.** `perch-runc` cannot tell the two apart. containerd's shim makes both calls, with the same arguments, and says nothing of its client.

**The attempt.** As for Podman, a delete failed until the agent had marked the copy with `AllowDelete`, just before its own. Built and played, that mends the case of the test.
But the owner's delete still passes between that mark and the agent's, so the bug only gets rarer. And Podman removes a container whose delete fails, which containerd does not.
So wherever the mark is not written, as with a full `/run` or an agent of 0.7, the old copy would stay, and the container could not move back. It was not kept.

**Left to try.** Fail every unforced delete of a copy that has left, and have the agent kill its shim instead. containerd then clears up with a forced one. That changes what every attached client sees at the end of a move.

**Test.** `TestATaskDeleteFailsOnceItsContainerHasMoved` is expected to fail. The random tests leave out the three steps after a move's outcome for this reason.
