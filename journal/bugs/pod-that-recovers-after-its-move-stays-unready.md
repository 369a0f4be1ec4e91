# A pod that recovers as it arrives stays out of its Service

**Found by** an independent test of [the fix that caused it](twin-misses-later-changes.md) (`pod-that-recovers-after-its-move-stays-unready`).

**How it showed.** An unready pod's probe passes again just after its second hop. Its Service still refused connections 25 s later.

**Cause.** A twin's probes pass unrun, so its kubelet says "ready" both of a pod that has recovered and of one that has not yet failed often enough. The handover waits for as long as those failures can take, which is 41 s for a default probe.

**Fix.** A twin's readiness probe no longer passes unrun if its pod's was failing. Its kubelet then starts from "unready", its first pass is a real one, and the handover need not wait.

**Tests.** That script, `move-makes-an-unready-pod-ready` and `TestATwinPassesNoReadinessProbeThatItsPodFails`.

**Cost.** Such a twin has `Unhealthy` events while it waits.

**Still open.** [A pod that fails in its copy and then recovers stays unready](pod-that-fails-in-its-copy-and-recovers-stays-unready.md).
