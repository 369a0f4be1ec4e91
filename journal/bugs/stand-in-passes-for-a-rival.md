# A container's own stand-in passed for a rival

**Found by** CI, on a slow machine. `TestAStandbyCarriesAContainerAndItsSurroundings/containerd` failed once: "the container of process 112 (exe) uses /var/lib/data on the target". The move aborted, and the task ran on.

**Cause.** The target looks for other containers that have the task's volumes. It reads each process's mount namespace, passes over the task's own, and then reads the mounts of the rest.
A stand-in, whose name is `exe`, enters its container's namespaces just after the standby has been created, which is when the next round of files begins. If it did so between the two reads, the standby's mounts were taken for another's.
This was found by reading, from the process's name and the moment. The whole move has not failed again.

**Fix.** The namespace is read again after the mounts. That costs one `readlink` for each foreign namespace.

**Test.** `TestAProcessThatJoinsTheTaskAsItIsLookedAtIsNoRival` gives the second read a stale result of the first.
