# A move passed probes that the pod was failing

**Found by** an independent test of [the fix that caused it](freeze-fails-a-pods-liveness-probe.md). It was in no release.

| Script | How it showed | Fix |
|---|---|---|
| `second-hop-kills-a-pod-that-is-starting` | A container restarted between hops, and moved before it had passed its startup probe. The new kubelet killed it for its liveness probe. | The hop waits for the startup probe. |
| `excused-probe-makes-an-unready-pod-ready`, `freeze-makes-an-unready-pod-ready` | An unready pod went back into its Service, and took 89 and 44 connections. | An unready container's readiness probe is not excused. Where another probe has its port diverted, it is known by its path or gRPC service, and fails. |

**Cause.** `perch-services` passed every probe of a twin or a frozen pod. Only a first hop makes sure that the pod was passing them.

**Tests.** Those scripts, `TestASecondHopWaitsForAStartupProbe` and `TestAFreezePassesNoReadinessProbeThatWasFailing`. A shared port ran only in the last.

**Cost.** A second hop waits for as long as the start takes.
