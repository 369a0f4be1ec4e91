# A runtime's commands succeeded for a copy that was then thrown away

**Found by** an independent test of the connectors.

**How it showed.** `podman kill`, `update` and `stop` exited 0 in a move, and the container ran on unchanged at the target. A health check that met the freeze failed, and Podman killed the container. On the target, any signal ended the stand-in and reported success.
The scripts are `move-loses-a-containers-sigkill`, `move-undoes-an-update-of-limits`, `podman-stop-in-a-move-leaves-the-container-running`, `freeze-fails-a-podman-health-check` and `signal-on-the-target-ends-an-arriving-container`.

**Cause.** `perch-runc` listed the calls that wait for a move: soft signals, and a pod's execs. It passed all others on.

**Fix.** The list is inverted (`wrapper/gate.go`). Every verb but `state`, `ps` and `events` passes one gate, which closes on both hosts before the freeze. A call goes on if its host's copy stays, and fails if the other's does.

- A stop signal or an update during the copy leaves a mark, which aborts the move. The runtime's SIGKILL would otherwise come when the container had left.
- A stop signal in the freeze aborts the move too, through the watch for [late signals](late-signals.md).
- A stop or a SIGKILL during a cold move's own stop aborts that move, and the container is not started again.
- The freeze waits up to 2 s for an exec that runs already.
- On the target, only a stop ends the stand-in. Other signals fail.

**Wrong guesses.**

- I expected `podman stop` to fail when its signal did. Podman drops that error, waits for the container's exit, and takes the old copy's end for success. So the stop now aborts the move. If it comes after the release, the old copy is kept frozen until that command has given up, for at most 20 s.
- I took the end of the source's copy for the start of the freeze. A small task's whole copy fits in the buffers, so it can end while the target still pulls an image, and health checks would have waited that long. The gate now opens again after 2 s, and closes once more as the freeze begins.

**What is left.**

- A container of runc alone has no note, and so no gate. Its signals abort the move as before.
- A `podman stop` whose timeout is above 15 s, and that begins after the release, can outlast the old copy and exit 0.
- A health check fails if the freeze is longer than its timeout.

**Cost.** A few small files and one lock for each container, before the freeze. A move aborts if its container is sent its stop signal, even if that only ignores it. A long exec delays the refusal by 2 s.

**Tests.** `TestACommandInTheFreezeFailsIfTheContainerLeaves`, `TestACommandInTheFreezeTakesEffectIfTheContainerStays`, `TestAStopInTheFreezeAbortsTheMove`, `TestCommandsDuringTheCopy`, `TestAContainerThatIsKilledAsAColdMoveStopsItStaysStopped`, and the scripts.
