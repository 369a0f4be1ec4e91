# A tenant's pod with a network probe never moved

**Found by** an independent test of the Kubernetes connector, in the release (`tenants-pod-with-a-probe-never-moves`).

**Cause.** A twin's probes go to the running pod from another node. A tenant that is no peer of `default` admits only its own node, so the twin never got ready.

**Fix.** Such a twin may report that it has started, though it is not ready, and then gets its pod's readiness. At first it [lost its labels](moved-pod-reads-that-it-has-no-labels.md) instead. The move begins when its containers have started, and the handover waits for its probes, which then pass.

**Left over.** A pod with a network probe of startup or liveness was refused, until [the twin's node answered those](freeze-fails-a-pods-liveness-probe.md).

| Rejected on paper | Why |
|---|---|
| Admit every node's address | Any proxy on any node would then cross tenants. |
| Answer the probes on the twin's node | It needs a server for TCP, HTTP, HTTPS and gRPC that goes away exactly at the restore. It would end the refusal. |

**Tests.** That script, `TestAnUnprobedTwinGetsReadyAfterTheMove` and `TestAPodWithAProbeMovesInAnyTenant`. `tenants-pod-with-a-liveness-probe-never-moves` showed the refusal.
