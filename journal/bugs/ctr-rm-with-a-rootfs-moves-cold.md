# A container of `ctr run --rm --rootfs` was stopped for a cold move

**Found by** an independent test of the runtimes. [An earlier fix](client-deletes-a-container-in-a-cold-move.md) caused it.

**How it showed.** The move was not refused. It aborted, and the paused `ctr` then deleted the restarted container.

**Cause.** `ctr run --rm` was recognised by the container's image, followed by its id. With `--rootfs` or `--config` there is no image.

**Fix.** A container without an image is refused while a `ctr` has one of those flags, and its id after `--rm`.

**Tests.** `TestCtrRemovesAContainerThatHasNoImage` and `ctr-rm-with-a-rootfs-moves-cold`.

**Cost.** Such a container is also refused if that `ctr` only has its id among its program's arguments.
