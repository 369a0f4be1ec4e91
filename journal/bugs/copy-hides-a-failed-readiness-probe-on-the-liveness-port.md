# A copy hid a failed readiness probe on the liveness probe's port

**Found by** an independent test of the changes since 0.7. No release had it.

**How it showed.** A pod's readiness probe began to fail during its copy, and the pod stayed in its Service. The script is `copy-hides-a-failed-readiness-probe-on-the-liveness-port`.

**Cause.** The [fix for throttled probes](throttle-fails-a-pods-liveness-probe.md) diverted the liveness probe's port for the whole copy. A detour sees only ports, so it took the readiness probe too. That fix had also changed the row of the test that forbade this.

**Fix.** No probe is diverted during a copy. `perch-services` looks every 50 ms for a connection from kubelet to a probe's port of a pod that is leaving, and leaves a note that lapses in 200 ms. The throttle pauses for that note, as it does for an exec.

**Not chosen.** To divert only while a throttle runs, and relay readiness requests. That still hides a readiness probe that only connects, or that makes the liveness probe's request.

**Cost.** A probe is throttled for its first 70 ms or so. A pod whose probes are always under way is never throttled, and may freeze for longer. While a pod with such probes leaves a node, the node's TCP sockets are listed 20 times a second.

**Tests.** `TestProbesAreExcusedOnlyWhileAPodCannotAnswer`, which is again as in 0.7, `TestOnlyAPodThatIsBeingProbedIsSparedItsThrottle`, the script, and `throttle-fails-a-pods-http-liveness-probe`.
