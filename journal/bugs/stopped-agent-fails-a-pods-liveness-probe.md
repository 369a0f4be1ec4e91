# A stopped agent has kubelet kill healthy pods

**Found by** a review of the manual's caveats.

**How it showed.** With the agents away for ten seconds, a pod with a TCP liveness probe restarted without its memory. One with an exec probe did not.

**Cause.** kubelet reaches pods through the agent.

**Fix.** `perch-services` passes liveness probes, [as it does in a freeze](../probes-in-a-freeze.md), while the agent is away and for 2 s after.
The kernel says when: the device `perch-machine` has no carrier while no process has it open, whatever the agent's release. A paused agent keeps the carrier, so half a second's silence on an open connection to `/livez` counts too.
A refused connection does not, or a wrong port would excuse every pod for good. An upgrade restarts both DaemonSets, so a `perch-services` that is told to stop waits for the agent, within its grace period.
At first its DaemonSet surged instead. But on a full node the second pod would preempt one of the user's.

**Tests.** `stopped-agent-fails-a-pods-liveness-probe`, `paused-agent-fails-a-pods-liveness-probe`, `TestAnAgentIsAwayOnceItEndsOrIsPaused` and `TestAnAbsentAgentExcusesOnlyLiveness`.

**Cost.** Nothing tells a readiness probe from a liveness probe that asks the same, and a TCP probe passes if its port is diverted at all. Such a pod stays in its Services while it is unreachable.

That left [a node with neither its agent nor perch-services](stopped-agent-and-services-fail-a-liveness-probe.md).
