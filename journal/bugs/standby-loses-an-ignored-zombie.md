# A standby could not carry a zombie whose parent ignores `SIGCHLD`

**Found by** CI, through [a hang that followed it](podman-rm-deadlocks-with-an-arriving-pod.md). In 2 of 36 runs of `podman-pod-is-left-behind` the pod was frozen twice in vain, and then moved by CRIU.

**Cause.** busybox's `nc` ignores `SIGCHLD` only after its first fork, so a quick child stays a zombie. A standby sets the handlers before it makes zombies, and Linux collected that one at once. The comparison saw the difference.

**Fix.** Such a parent has the default action while its zombies are made. That costs it one call for each.

**Test.** The row `ignored-zombies` of `TestEachKindOfTreeIsCarried`, which has `SA_NOCLDWAIT` too.
