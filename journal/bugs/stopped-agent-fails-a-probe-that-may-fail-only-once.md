# An agent's stop restarted a pod whose liveness probe may fail only once

**Found by** the author of [the fix that left it](stopped-agent-and-services-fail-a-liveness-probe.md).

**How it showed.** A pod had an HTTP liveness probe with a `failureThreshold` of 1. Its agent was paused for ten seconds, and kubelet restarted the pod without its memory (`stopped-agent-fails-a-probe-that-may-fail-only-once`).

**Cause.** kubelet's probes go through the agent. `perch-services` diverts new ones within 0.8 s of the agent's pause, but cannot take over a connection that is already open.

**The probe itself cannot be saved from a pause.** A pause gives no warning. Whichever process carries the probe, the agent or a relay, can be paused for longer than the probe's timeout. Only a path with no process on it, or a higher threshold, saves the pod.

| Option | Result |
|---|---|
| On SIGTERM, divert first and wait for open probes | Not built. It covers neither a crash nor a pause. |
| Relay such probes | Not built. The relay's own pause fails them, and a TCP probe has passed once the relay accepts it. |
| Send them to `eth1`, which needs no process | Not built. It misses servers on 0.0.0.0 or on the pod's own address. |
| Rewrite them as exec probes that `perch-runc` answers inside the pod | Not built. It would keep the threshold, but needs clients for HTTP, TLS and gRPC there, and a node of 0.7 would fail every such probe. |
| Refuse such pods | Not built. They are ordinary. |
| Raise the threshold at admission | Chosen. |

**Fix.** A webhook gives each new pod's TCP, HTTP and gRPC liveness probes a `failureThreshold` of at least 3, which is Kubernetes' default, and warns the pod's creator.
2 would not do: with a period of one second, the probe that is under way and the next can both begin before the pause is noticed. That is by reasoning, and was not measured.

**Tests.** That script, and `TestOnlyLivenessProbesThatPassTheAgentGetAHigherThreshold`.
`holds-freeze-waits-for-a-slow-probe` and `holds-frozen-pod-passes-http-and-sidecar-probes` need their low thresholds, so they now remove that webhook first.

**Cost.** Such a pod's spec differs from its template. If it really hangs, it restarts up to two probes later, and one or two real failures no longer restart it.

**Still open.** The probe still fails, so a readiness probe can too. The threshold stays low in a static pod, and in a pod that was made before 0.8 or while no controller answered (`stopped-agent-restarts-a-pod-that-kept-its-threshold`).

For those pods nothing at admission can help: a static pod passes none, and the API server lets nobody change a running pod's probes. To fail closed while no controller runs would keep such pods from starting at all.
What is left is to hold kubelet's kill back in `perch-runc` after an agent's pause. That was not built: kubelet has run the pod's `preStop` hook by then, and its kill looks like a deletion's.

**A path with no process on it was tried,** and not merged. While a pod was not moving, `perch-services` sent each liveness probe with a threshold below 3 to the IPv4 address of the pod's `eth1`.

| Script | Result |
|---|---|
| `stopped-agent-restarts-a-pod-that-kept-its-threshold` | It held. |
| `holds-freeze-waits-for-a-slow-probe` | It failed twice, on very crowded cores. In one run a probe timed out as the move began, and kubelet restarted the pod. In the other the mover started too late. |

Those runs do not show that the attempt caused the failures. But by the code it would harm moves: a freeze waits only for probes to the pod's own address, and a connection on `eth1` makes a pod unmovable while it lasts.
It would also fail every probe of a server that listens only on the pod's address or only for IPv6. So a fix is left to try: use `eth1` only where the listener accepts that, and let such probes end before a move's check.
