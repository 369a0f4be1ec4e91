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

**A pod that `perch-services` had not seen** still passed its TCP readiness probe while the agent was away (`probe-standby-passes-an-unseen-pods-tcp-probe`). The standby need not know which kind of probe that is: a port on which nothing listens would fail either kind.
So it now asks the pod's network namespace for its listeners, and diverts only those ports (`services/listeners.go`). That costs two netlink requests for each such pod in each round, and only while both daemons are away.

**Still open.** A gRPC readiness probe of such a pod passes if its server listens but does not serve. So does any TCP or gRPC readiness probe of a frozen pod, if `perch-services` has not seen it fail.

No answer from a frozen pod's standby can be right. Take two pods that are frozen before they listen on a port: one has a readiness probe there, and the other a startup probe. The standby sees the same connection from kubelet for both, and kubelet has only two outcomes for it.
A pass makes the first ready, and a failure can kill the second. So the standby would have to know the spec, which is the fix left to try: the webhook could write the probes into an annotation, and `perch-runc` into the sandbox's record.

**Tests.** The three scripts, `TestTheStandbyPassesAnUnseenPodsProbesOnlyWhereItListens`, and `TestTheStandbyMakesNoSilentPodReady`. `TestTheStandbyKeepsPodsAliveWithoutTheAgent` had demanded that an unseen pod's probes pass, and now demands that they be discarded.
