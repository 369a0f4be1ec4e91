# No task could move to a machine that had the source's old address

**Found by** an independent test of renumbered hosts.

**How it showed.** A host changed its address without a reboot, and a new machine got the old one. Every move from the first to the second aborted.

**Cause.** The source took any agent with a directory under `agents/` for one of its own machine, and offered to lend it the device.

**Fix.** The source connects to that agent's socket. Erring the other way is worse, since a target on the same machine would take the task's own namespace for an old copy's and unplug it.
So a target refuses to restore a task whose record on its machine names the source.

**Test.** `TestMoveToAnAddressThatThisMachineOnceHad`.

**Cost.** A move to an agent of the same machine aborts if that agent is starting at that moment.
