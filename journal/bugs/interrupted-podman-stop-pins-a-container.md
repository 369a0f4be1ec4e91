# An interrupted `podman stop` pinned a container

**Found by** an independent test of the runtimes, with `interrupted-podman-stop-pins-a-container`. No release had it.

**How it showed.** After Ctrl-C in `podman stop`, a container that ran on never moved again: it was "being stopped".

**Cause.** Since 71ef662e a move refuses a container whose status is `stopping`, since the stop's SIGKILL is yet to come. Podman never clears that status if the command dies.

**Fix.** `perch-runc` notes the id and start time of each process that sends a stop's signal. The status is an obstacle only while one of those runs. A stop that has yet to send its signal is marked when it does, and so aborts the move.

**Cost.** Two empty directories in the container's record for each such process.

**Tests.** That script, and `TestAStopEndsWithTheProcessThatBeganIt`.

## Still open: its cold move

Such a container cannot move cold (`interrupted-podman-stop-bars-a-cold-move`). That move first opens an exec session, so that no prune can delete the stopped container, and Podman allows an exec only in the state `running`.

By the sources of Podman 4.3 and 5.8, nothing but the container's end leads out of `stopping`. `ps --sync` keeps that state on purpose, and `pause`, `start` and `exec` refuse it.
A move without the session would work, but a prune that met its abort could delete the container's only files. So the move stays refused. A live move works, and clears the state.
