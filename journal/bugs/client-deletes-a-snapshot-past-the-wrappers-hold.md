# A client deleted a moving container's snapshot despite the wrapper's hold

**Found by** an independent test of the latest fixes. [One of them](cold-move-leaves-a-record-without-its-snapshot.md) caused it.

**How it showed.** A client of containerd deletes its container when that exits. If the shim was killed during a cold move's copy, or the source was fenced during the stop, neither host kept the container's files.

**Cause.** The snapshot was leased only as the move ended, and until then only the wrapper held the client up. Without a shim, a delete never reaches the wrapper.
And a fence leased it only if a delete had begun, which none has before the exit.

**Fix.** The snapshot is leased before the stop again. It goes back to its record for the copy only if no client has begun a delete 100 ms after the exit.

**Limit.** By the code, a client that comes later is still held up only while the shim lives.

**Tests.** `killed-shim-in-a-cold-move-loses-a-containers-files` and `fence-in-a-cold-moves-stop-loses-both-copies`.

**Cost.** A cold move under containerd waits those 100 ms, and makes a few more calls, which were not timed. Going back to 0.5 in mid-move finds the snapshot leased for more of the time.
