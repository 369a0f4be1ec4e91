# A node with neither its agent nor perch-services kills healthy pods

**Found by** the author of [the fix that left it](stopped-agent-fails-a-pods-liveness-probe.md).

**How it shows.** After ten seconds of that, a pod with a TCP liveness probe has restarted without its memory.

**Still open.** With neither running, nothing of Perch is left on the node to answer (`stopped-agent-and-services-fail-a-liveness-probe`). A detour that outlasts its process could lead to kubelet's own port, but that would pass only TCP probes, and was not built.
And the probe that is under way as an agent stops still fails, which is fatal where `failureThreshold` is 1.
