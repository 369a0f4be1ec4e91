# A Node with a limit on its address space aborts in the freeze

**Found by** an independent test of [the carrying of libuv's io_uring](current-node-never-moves-live.md). Before that, every current Node was refused.

**How it showed.** Under a limit of 64 GB the dry run said live. Each move aborted after its whole freeze, with "restore an io_uring: system call 9: cannot allocate memory".

**Cause.** `mapRings` reserves all free room, which counts against the limit, and `checkRings` does not look at that.

**Still open.** No attempt was made to carry it. The target would have to set the limit after it has mapped the rings.

**Test.** The script of this name, which needs `NODE`.
