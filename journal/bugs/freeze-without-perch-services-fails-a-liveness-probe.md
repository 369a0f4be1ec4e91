# A freeze had kubelet kill a pod while perch-services was down

**Found by** the author of [the fix that left it](freeze-fails-a-pods-liveness-probe.md).

**How it showed.** With `perch-services` deleted, a pod that was frozen for some seconds restarted without its memory.

**Cause.** Only `perch-services` answered a frozen pod's probes, and that of 0.5 does not.

**Fix.** It holds a lock while it answers. Whenever nobody does, the pod of `perch-agent` diverts kubelet's connections to every port of the frozen and awaited addresses. That needs no pod's spec, since the substitute now tells TLS by its first byte.
Refusing such a freeze was rejected on paper: `perch-services` can also end in the middle of one, and pods with no probes would be refused too.

**Tests.** `freeze-without-perch-services-fails-a-liveness-probe` and `TestTheStandbyPassesSilentPodsProbesWhileNobodyElseDoes`.

**Cost.** Each IPv6 `connect` on a node runs one more short program. The standby also passes a readiness probe that was failing, and holds no freeze back for a probe that may not fail even once.
