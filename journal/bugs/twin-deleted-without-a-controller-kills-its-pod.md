# With no controller, a pod moved into a deleted twin

**Found by** a reading of the fix for `preempted-twin-kills-its-pod`.

**Cause.** Only the controller cancelled such a move, and kubelet may take a whole grace period to end a twin.

**Fix.** `perch-services` marks a deleted twin's sandbox, and the target checks for that after the restore. A deletion that the node hears of later than that kills the pod, as one just after the move does.

**Tests.** `twin-deleted-without-a-controller-kills-its-pod`.

**Cost.** In the freeze, the target reads its note once more, and looks for one file in memory. That was not measured.
