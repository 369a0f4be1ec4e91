# A long freeze had kubelet kill a healthy pod

**Found by** an independent test of the connectors (`freeze-fails-a-pods-liveness-probe`). It is in 0.5 too.

**How it showed.** A pod with a TCP liveness probe was frozen for 9 s. Both kubelets killed its container, and it restarted without its memory.

**Cause.** Both went on probing the frozen address, and nothing told a freeze from a failure. For the same reason real failures of readiness were hidden (`copy-hides-a-failed-network-probe`).
And a twin's probes went to the running pod, which a tenant does not admit (`tenants-pod-with-a-liveness-probe-never-moves`).

**Fix.** `perch-services` answers kubelet's network probes for a pod whose exec gate is closed, and for a twin whose pod has not arrived. See [the design](../probes-in-a-freeze.md).
The policy `perch-readiness` now admits any failed readiness probe. A tenant's pod is refused only while some node has an earlier `perch-services`.

That left [nodes with no `perch-services`](freeze-without-perch-services-fails-a-liveness-probe.md).

**Tests.** Those scripts, `freeze-takes-a-pod-out-of-its-service`, `TestProbesAreExcusedOnlyWhileAPodCannotAnswer` and `TestTheSubstitutePassesOnlyTheProbersProbes`.

**Cost.** `perch-services` reads pods and mounts `/run/perch-runc`. Each IPv6 `connect` on a node runs one more short program. The freeze gains no step.
