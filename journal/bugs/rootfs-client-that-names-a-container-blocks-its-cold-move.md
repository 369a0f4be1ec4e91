# Another container's command blocked the cold move of one without an image

**Found by** an independent test of the latest fixes. [One of them](ctr-rm-with-a-rootfs-moves-cold.md) caused it.

**How it showed.** A detached `--rootfs` container was refused a cold move while another `ctr run --rm` had its id in its command, with `--rootfs` or only `sh -c`.

**Cause.** The id and the flags were looked for in the whole command line.

**Fix.** The flags end at the first two words in a row that have no dash, and the id must come in its place after them.

**Limit.** Perch does not know which of ctr's flags take values. If the last is neither `--rm` nor `--rootfs`, a program whose own name is the id still counts.

**Tests.** `TestCtrRemovesAContainerThatHasNoImage` and `rootfs-client-that-names-a-container-blocks-its-cold-move`.
