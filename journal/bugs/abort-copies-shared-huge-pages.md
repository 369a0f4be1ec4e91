# An aborted move copied huge pages that workers shared

**Found by** an independent test of containers' memory.

**How it showed.** Four forked workers each wrote a byte in every huge page that they shared, and the move was cancelled. The container went from 248 to 496 MiB, and two of its processes were killed at its limit (`cancelled-move-copies-shared-huge-pages-and-kills-workers`).

**Cause.** Tracking splits a huge page at its first write, so a move that ends makes each such block huge again with `MADV_COLLAPSE`. That copies the whole block for the process.
It was skipped for a process that had joined a pool, which only the engine for CRIU knows of.

**Fix.** `tracker.makeHugeAgain` looks at each block just before it collapses it, under both engines. It leaves one that has a page which is shared, swapped out or lazily freed. The exception for pools is gone.

**What it costs.** After an abort, the mover reads the page table's entries and the flags of each block that was split.

**Tests.** `TestAnAbortLeavesSharedHugePagesShared`, in which 16 MiB had become 48, and the script.
