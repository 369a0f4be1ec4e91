# A pull waited for every file system, and ignored a failure

**Found by** reading the code.

**How it could show.** After a target had pulled an image, it called `sync`. A slow or hung file system of any other use would hold the move up, and a failed write of the image went unnoticed. Neither was reproduced.

**Fix.** `syncfs` on Podman's graph root, or on the roots that containerd's content store and snapshotter report. Its error aborts the move. A proxy snapshotter that reports no root still gets `sync`.

**Tests.** `TestAPullFailsUnlessPodmansStorageIsSynced`. The tests of `tests/containers` pull under both runtimes.

**Cost.** One `podman info` after a pull, before the freeze.
