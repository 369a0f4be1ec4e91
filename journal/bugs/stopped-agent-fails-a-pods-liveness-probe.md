# A stopped agent has kubelet kill healthy pods

**Found by** a review of the manual's caveats.

**How it showed.** With the agents away for ten seconds, a pod with a TCP liveness probe restarted without its memory. One with an exec probe did not.

**Cause.** kubelet reaches pods through the agent.

**Still open.** No fix was tried. `perch-services` could answer those probes, [as it does in a freeze](../probes-in-a-freeze.md), if it knew when the agent is away.

**Tests.** `stopped-agent-fails-a-pods-liveness-probe`, which is expected to fail.
