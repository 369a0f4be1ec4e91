# A moved pod kept its old memory limit

**Found by** an independent test of the connectors.

**How it showed.** A pod's resize to 4 GiB was deferred, and it was evicted to a node with room. Its status then said 4 GiB, and it was killed at 100 MiB. The script is `moved-pod-keeps-its-old-memory-limit`.

**Cause.** The target imposed the source's present limits on every container. kubelet had made the twin's from the spec, and did not look again.

**Fix.** A pod's container keeps the twin's limits. The move is refused if the twin's memory limit is lower than the one that the source really has.

**Cost.** A pod whose resize downwards is still pending does not move. A limit that somebody set behind kubelet's back is not carried.

**Tests.** `TestAPodKeepsItsTwinsLimits`, and the script.
