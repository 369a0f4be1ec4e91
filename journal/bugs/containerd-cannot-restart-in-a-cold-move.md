# containerd is slow to restart during a cold move

**Found by** an independent test of the latest fixes. 0.5 has it too.

**How it showed.** A containerd that is restarted during a cold move's copy answers nobody for 10 s, against 0.3 s without a move. It then unmounts the container, which often aborts the move.

**Cause.** The wrapper holds up the deletes of its clean-up at start, for two limits of 5 s.

**Fix.** containerd clears a task away only if `runc ps` lists nothing. While a cold move holds a stopped container, the wrapper lists itself. containerd then answered in 148 ms, and the move committed.

**Tests.** `containerd-cannot-restart-in-a-cold-move`.

**Cost.** `ctr task ps` shows that process meanwhile.
