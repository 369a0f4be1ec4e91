# A pod that recovers as it arrives stays out of its Service

**Found by** an independent test of [the fix that caused it](twin-misses-later-changes.md) (`pod-that-recovers-after-its-move-stays-unready`). It is open.

**How it shows.** An unready pod's probe passes again just after its second hop. Its Service still refused connections 25 s later.

**Cause.** A twin's probes pass unrun, so its kubelet says "ready" both of a pod that has recovered and of one that has not yet failed often enough. The handover waits for as long as those failures can take, which is 41 s for a default probe.

**Why the fix stays.** Without that wait an unready pod gets connections (`move-makes-an-unready-pod-ready`), which is worse. A shorter wait would bring that back for probes that time out.

**Not tried.** The new node could tell the controller the first real probe's result. It has no way to do so now.
