# A move brought back `/etc/mtab`

**Found by** an independent test of moves, with `move-brings-back-a-file-that-podman-made`.

**How it showed.** A container renamed the link, and had it again after a live move.

**Cause.** Podman puts it in the layer. It is not in the image, so its removal leaves no whiteout, and the source had nothing to send.

**Fix.** After the first round the target removes each link and empty directory of its layer that was not sent, unless the kernel has marked it as a copy of the image's. Mount points are made later.

**Test.** `TestWhatTheRuntimeMadeAndTheContainerRemovedStaysRemoved`.

**Cost.** One walk of the layer, before the freeze.
