# Moves lost synced writes that went through a mapping

**Found by** an independent test of files.

**How it showed.** A moved container's log segment had 46 of its 64 records. A daemon, and a job of `podman exec`, lost their last state.
With `metacopy=on`, a write to a file of the image was lost.

**Cause.** A round passed a file over on evidence that did not hold.

- A watch on an overlay hears a descriptor's close, but not the later unmapping.
- Only the descendants of the first process counted as writers. A file that seemed to have none was trusted by its times, even if its watch had fired.
- The sender's own mapping went on showing the image's file after a copy-up.

**Fix.** A file is read again if its watch has fired, or if it was mapped for writing when it was read. On an overlay a watch alone proves nothing.
Every process with the task's mounts is a writer. The first 2,048 files all get watches, which covers a writer that the listing misses. A mapping is kept only of a file whose data is in the upper directory.

Watching the upper file was rejected on paper, since it would depend on which kernels tell of an overlay's backing files.

**Tests.** `TestAnUnmappingInALayerLosesNoWrite`, `TestAnUnlistedWriterLosesNoWrite`, `TestAWriteIsFoundAfterItsFileIsCopiedUp` and `TestAProcessWithATasksMountsIsAStray`. The scripts are `drain-loses-mapped-writes-in-a-layer`,
`cold-move-loses-mapped-writes-in-a-layer`, `cold-move-loses-a-daemons-mapped-writes`, `move-loses-an-execs-mapped-writes` and `move-loses-a-write-after-a-metadata-copy`.

**Cost.** The freeze also hashes each file of a layer that changed in the 2 s before the last round. That was not measured. No format changes.
