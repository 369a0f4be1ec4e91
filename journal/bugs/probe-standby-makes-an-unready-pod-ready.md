# The probe standby made an unready pod ready

**Found by** [a review of the manual's caveats](../admitted-bugs.md). `probe-standby-makes-a-frozen-pod-ready` and `probe-standby-makes-an-unseen-pod-ready` then showed it.

**Cause.** The probe standby cannot read a pod's spec. So for a frozen pod, and for one that `perch-services` had not seen, it passed every probe, lest it fail a liveness probe.

| Option | Verdict |
|---|---|
| Fail every readiness probe of a frozen pod | A long freeze would make a ready pod unready, and an unseen pod's probes cannot be told apart. |
| Have `perch-services` leave word of the unready containers | Built. It is as old as that process's last round, and misses an unseen pod. |
| **Give an answer that is neither** | Built, for HTTP. |

**Fix** (`services/standby.go`). kubelet discards the result of an HTTP probe whose body is cut short, and counts no failure (`DoHTTPProbe` and `doProbe`). So the standby now answers that way, and the pod stays as ready or unready as it was.
Probes over TCP and gRPC have no such answer, so they follow that word. A twin whose pod was ready still passes every probe, since it has to become ready.

**Cost.** kubelet records each discarded probe in an Event. While `perch-services` is away, the twin of an unready pod passes no HTTP startup probe, so its move waits.

**Still open.** A TCP or gRPC readiness probe passes if `perch-services` has not seen that it fails (`probe-standby-passes-an-unseen-pods-tcp-probe`). Such a probe looks just like a liveness probe, whose failure would kill the pod.

**Tests.** The first two scripts, and `TestTheStandbyMakesNoSilentPodReady`. `TestTheStandbyKeepsPodsAliveWithoutTheAgent` had demanded that an unseen pod's probes pass, and now demands that they be discarded.
