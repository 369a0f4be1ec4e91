# A pod's move passed over mounts that it did not know

**Found by** an independent test of the Kubernetes connector, in the release.

**How it showed.** A pod whose image declares `VOLUME /data` arrived with that directory empty (`pod-move-empties-an-images-volume`).
A container whose subPath a sidecar had renamed arrived with the new directory of the old name (`pod-move-swaps-a-renamed-subpath`).

**Cause.** A mount from outside the pod's directory was taken for the node's own, and containerd keeps an image's volumes under the container's id. A subPath was trusted to mean the same on both nodes.

**Fix.** An image's volume is copied as the container's own, and any other writable mount of the node's refuses the move.
Each side reads from the kernel which directory a subPath shows. The target compares them, and the source looks again just before the freeze.

**Tests.** Those scripts, `TestWhatAMoveDoesWithEachMount` and `TestATwinMustBindTheSameSubPath`.

**Cost.** The source now sends records with a pod, which a target of 0.5 ignores. A source of 0.5 sends none, so its pods with an image's volume are refused. The freeze is unchanged but for the files that are now copied.
