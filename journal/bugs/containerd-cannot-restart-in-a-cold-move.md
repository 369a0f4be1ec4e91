# containerd is slow to restart during a cold move

**Found by** an independent test of the latest fixes. 0.5 has it too.

**How it showed.** A containerd that is restarted during a cold move's copy answers nobody for 10 s, against 0.3 s without a move. It then unmounts the container, which often aborts the move.

**Cause.** The wrapper holds up the deletes of its clean-up at start, for two limits of 5 s.

**Still open.** No fix was tried.

**Tests.** `containerd-cannot-restart-in-a-cold-move` is expected to fail.
