# A client deleted a moving container's snapshot despite the wrapper's hold

**Found by** an independent test of the latest fixes. [One of them](cold-move-leaves-a-record-without-its-snapshot.md) caused it.

**How it showed.** A client of containerd deletes its container when that exits. If the shim was killed or containerd restarted during a cold move's copy, or the source was fenced during the stop, neither host kept the container's files.

**Cause.** The snapshot was leased only as the move ended, and until then only the wrapper held the client up. Without a shim, a delete never reaches the wrapper.
And a fence leased it only if a delete had begun, which none has before the exit.

**Fix.** The snapshot is leased before the stop again. It stays so until the move ends. For the sake of 0.5, an agent that is stopped gives it back as it exits, unless a client has begun a delete.
A first attempt gave it back 100 ms after the container's exit, and so still lost it to a client that came after a restart of containerd.

**Limit.** By the code, from such an exit until the next agent's abort, a client is held up only while the shim and containerd live.

**Tests.** `killed-shim-in-a-cold-move-loses-a-containers-files`, `containerd-restart-in-a-cold-move-lets-a-client-delete-the-files` and `fence-in-a-cold-moves-stop-loses-both-copies`.

**Cost.** The lease's calls come before each stop again. Not timed. An agent that dies anywhere in a cold move and goes back to 0.5 now finds the snapshot leased.
