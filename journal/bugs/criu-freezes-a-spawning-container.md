# CRIU cannot dump a container that is paused at the wrong moment

**Found by** an independent test of the CRIU mover's fixes. It is open, and no cure was built.

**How it shows.** A container that starts programs by `vfork` without rest is frozen for 10 s, and its move aborts, within four moves (`criu-freezes-a-spawning-container`). The same happens to one whose threaded children keep exiting. Nothing is lost.

**Cause,** from CRIU's messages and the control. The container is paused before the dump. A child that is caught before its `exec` stays frozen, so its parent sleeps where CRIU cannot stop it, and CRIU waits out its timeout.

**Left to try.** After the pause, look for such a parent, or a zombie with threads, and then resume and pause again.

**A relative.** On 32 cores under cgroup v1, runc 1.1.5 could not pause a container whose busy threads had used up its CPU quota, in seven runs of seven. The move aborts at once. On two or four cores it moves.
