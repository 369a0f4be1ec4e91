# A pod that fails in its copy and then recovers stays unready

**Found by** the author of [the fix that left it](pod-that-recovers-after-its-move-stays-unready.md).

**How it shows.** It is still out of its Services 25 s after its probe passes again.

**Still open.** If the probe begins to fail only once the twin has been made, the handover waits as before (`pod-that-fails-in-its-copy-and-recovers-stays-unready`).
Without that wait an unready pod gets connections, which is worse. Making a new twin would throw the copy away, and a pod whose readiness flaps might never move.
