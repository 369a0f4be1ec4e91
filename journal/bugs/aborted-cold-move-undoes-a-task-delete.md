# An aborted cold move undid a `ctr task delete`

**Found by** the author of [the fix for a move that commits](cold-move-undoes-a-podman-rm.md).

**How it showed.** `ctr task delete` waited while a cold move copied the stopped container. The move aborted, the command exited 0, and the abort then started the container again.

**Cause.** `perch-runc` let a `delete` go on at an abort, though the abort starts every container that the move has stopped.

**Wrong guess.** It had seemed that a fix must tell an owner who wants the task gone from a client that only clears up after an exit, and nothing can. But both get a true answer if the delete fails.

**Fix** (`wrapper/hold.go`). From the abort until the agent deletes the stopped task itself, a `delete` fails, and says that the container is about to start again.

- A forced `delete` still passes. Only containerd's clearing up after a dead shim sends one, and it tries only once.
- `ps` goes on listing a process meanwhile. A containerd that restarts would otherwise try to delete the task, and then forget its shim.
- A container whose owner has signalled it during the stop is not started again, so its delete succeeds.

**Cost.** A client that deletes its container at the exit can no longer delete the record, which used to end the abort's wait for it. So such a container stays stopped for the whole 5 s.
A client that repeats a failed delete with a kill, more than 5 s later, ends the restarted container, as [any slow client](client-deletes-a-container-in-a-cold-move.md) does.

**Test.** `TestATaskDeleteFailsIfAnAbortedColdMoveStartsTheContainerAgain`.

## What remains

An independent test of the fix repeated `ctr task delete` until it succeeded. One repeat exited 0, and the task ran again. One delete holds, and so do several at once.
By reading, `BeginRestart` opens the delete to every client, and the owner's can come just before the agent's.

**A failed attempt.** The agent left the container stopped if its own delete then found no task. The script still failed in 2 of 2 runs, so that answer does not show who deleted it. Perhaps containerd lets both deletes succeed; that was not traced.
Left to try: have the wrapper let only the agent's delete pass.

`aborted-cold-move-undoes-a-repeated-task-delete` is expected to fail.
