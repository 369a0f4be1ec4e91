# A standby kept pages of a file's mapping that its task had dropped

**Found by** an independent test of containers' memory.

**How it showed.** A container dropped its changes to a private mapping of a file during the copy. After the move it wrote "new" to the file and read "old" in the mapping. It also had 100 MiB more, all sent in a freeze of 2.4 s (`move-turns-dropped-pages-of-a-file-into-stale-copies`).

**Cause.** Where a protected page of a file's area is dropped, Linux leaves a marker in the page table, which `PAGEMAP_SCAN` reports as a swapped page. The freeze took each for data, read the file's page through it, and wrote that to the standby as its own copy.

**Fix.** In the freeze, `pagemap.markers` reads the entries of the pages that look swapped, and leaves out those whose type of swap is the marker's. That freeze now takes 29 ms.

**What it costs.** Eight bytes are read for each such page.

**Tests.** `TestDroppedPagesOfAFileShowTheFileAgain`, and the script.
