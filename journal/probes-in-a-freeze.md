# Who answers a frozen pod's probes

**Problem.** kubelet [killed pods whose freeze outlasted a liveness probe](bugs/freeze-fails-a-pods-liveness-probe.md). It cannot be told to pause a probe.

| Option | Result |
|---|---|
| Rewrite network probes as exec probes at admission | Not built. It misses pods that exist, changes their spec, and fails on a node of 0.5. |
| Have `perch-runc` refuse the kill | Not built. kubelet stops probing a container that has failed, and kills it later. |
| Abort a move whose freeze nears the threshold | Not built. Busy pods would never move. |
| Redirect the probe's port by nftables | Not built. The node's other clients would get the false answers too. |
| Divert only kubelet's `connect`, by a cgroup program that checks the command's name | Chosen. The script's pod moves with no restart. |

The program is attached by a link, so it ends with the process that answers. Otherwise a crash would leave probes going to a closed port.

The gate is read every 50 ms, so one probe can meet the freeze unexcused. A probe that may not fail even once therefore [holds the freeze back](bugs/copy-hides-a-probe-that-may-fail-only-once.md).
