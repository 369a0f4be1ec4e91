# A node with neither its agent nor perch-services kills healthy pods

**Found by** the author of [the fix that left it](stopped-agent-fails-a-pods-liveness-probe.md).

**How it shows.** After ten seconds of that, a pod with a TCP liveness probe has restarted without its memory.

**Cause.** With neither running, nothing of Perch was left on the node to answer (`stopped-agent-and-services-fail-a-liveness-probe`).

| Option | Verdict |
|---|---|
| A detour that outlasts its process, to kubelet's own port | Passes only TCP probes. |
| Send kubelet's probes to the pod's `eth1`, which needs no agent | Real answers, but it misses servers on 0.0.0.0 or on the pod's own address, and each such connection would refuse a move. Not built. |
| A standby that is a process of the node's, and of no pod's | Chosen. |

The agent's pod used to run the standby inside itself. It now installs its program on the node and starts it outside its cgroups, so it outlasts both DaemonSets. It ends when a successor has its routes in force, or with the node's last pod.
It cannot read specs, and passing everything would keep unreachable pods in their Services. So `perch-services` keeps a will in `/run`: which ports to divert, and which questions must still fail. A pod that the will does not cover has all its probes passed.

**Tests.** That script, `paused-agent-and-services-fail-a-liveness-probe`, `TestTheStandbyKeepsPodsAliveWithoutTheAgent` and `TestAStandbyEndsOnlyWhenItIsSpare`.

**Cost.** One more process and one more installed program on each node, and a second question to `/livez` four times a second.

**Still open.** The probe that is under way as an agent stops fails, which is fatal where `failureThreshold` is 1 (`stopped-agent-fails-a-probe-that-may-fail-only-once`). Its connection leads through a device that nobody reads, from before anyone can know.
Only a relay for all probes could hide that. It would have to accept a TCP probe before it knew the answer, and its own pause would fail the same probe.
New pods now [get a threshold that survives it](stopped-agent-fails-a-probe-that-may-fail-only-once.md).

## A crashing pod turned ready

The will at first left out every pod with a container that had not started, so the standby passed all its probes. A container that came out of its back-off while both DaemonSets were away was then ready, with nothing listening (`absent-daemons-make-a-crashing-pod-ready`).
The will now covers each pod that has an address, as if its containers had started. Their liveness probes pass, and the others fail as they do under `perch-services`.
