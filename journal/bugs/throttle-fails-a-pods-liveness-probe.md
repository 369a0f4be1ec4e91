# A move's throttle failed a pod's liveness probe

**Found by** an independent test of the connectors.

**How it showed.** A busy pod was evicted over a slow link. Its probe took ten times as long under the throttle, timed out three times, and kubelet restarted the pod. The script is `throttle-fails-a-pods-liveness-probe`.

**Cause.** Probes were excused only from the closing of the pod's gate, and the throttle begins long before that.

**Fix.** No throttle holds a task while an exec runs in one of its containers (`criu/probes.go`). That also covers Podman's health checks. The same holds while kubelet probes it over the network. Those probes were at first passed for the whole copy, which [hid failures](copy-hides-a-failed-readiness-probe-on-the-liveness-port.md).

**Not chosen.** To pass exec probes unrun, as a twin's are. Nothing tells a probe from a `kubectl exec` of the same command, which would then print nothing and succeed.

**What is left.** The probe standby does not know of the copy, so a probe over the network can still be slowed while `perch-services` is down.

**Cost.** A task that is probed for much of the time is throttled less, and may freeze for longer.

**Tests.** `TestAThrottleLetsATaskAnswerItsProbes`, `TestOnlyAPodThatIsBeingProbedIsSparedItsThrottle`, the script, and `throttle-fails-a-pods-http-liveness-probe`.
