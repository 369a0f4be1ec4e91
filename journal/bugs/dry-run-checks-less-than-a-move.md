# A dry run passed tasks that their target then refused

**Found by** an independent test of volumes and room, in 0.5.

**How it showed.** `perch drain --dry-run` exited 0, and the move was refused: for a mount that only the target had, for a container there with the same bind path, or for code that the target lacked.

**Cause.** `CheckTarget` had checks of its own, and only for room, shared storage and files in the way.

**Fix.** A survey also sends an outline of each region. The target gives that to a `Receiver` which writes nothing, so the move's own `checkMounts`, `expect` and `checkAlone` decide.
The outline travels in a field that 0.5 ignores.

**Still open.** A source's needs pass through the leader in one datagram, and have 512 bytes. What does not fit is checked only by the move, which refuses before the freeze.
The leader cannot read them either, so it still gives one path to two tasks (`dry-run-gives-one-path-to-two-tasks`). Both want the source to talk to the target, as in a move. That was not built.

**Tests.** The scripts `dry-run-misses-a-targets-mount`, `dry-run-misses-a-container-on-the-target` and `dry-run-misses-files-that-the-target-lacks`.

**Cost.** A target looks through its processes once for each task that it is asked about. That was not timed.
