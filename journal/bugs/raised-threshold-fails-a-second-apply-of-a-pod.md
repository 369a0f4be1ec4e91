# A raised threshold made a pod's second `kubectl apply` fail

**Found by** an independent test of [the fix that caused it](stopped-agent-fails-a-probe-that-may-fail-only-once.md), with `raised-threshold-fails-a-second-apply-of-a-pod`. No release had it.

**How it showed.** A bare pod's manifest had a liveness `failureThreshold` of 2. Applying it again, even to add a label, was refused.

**Cause.** The webhook raised the threshold only at creation. A second apply sets it back to 2, and the API server lets nobody change a pod's probes.

**Fix.** The webhook also sees updates. It raises a low threshold again if that container's is 3 already, so the update leaves the probe as it is.
A pod that has kept a low threshold is left alone, since raising that would be the forbidden change. The match condition says so too, so such a pod's updates never wait for a controller.

**Cost.** An update that tries to lower a threshold from 3 now gets the warning and changes nothing, where Kubernetes would refuse it. While no controller runs, the second apply is still refused.

**Tests.** That script, and `TestAnUpdateKeepsEachLivenessThresholdAsItIs`.
