# A Node with a limit on its address space aborted in the freeze

**Found by** an independent test of [the carrying of libuv's io_uring](current-node-never-moves-live.md). Before that, every current Node was refused.

**How it showed.** Under a limit of 64 GB the dry run said live. Each move aborted after its whole freeze, with "restore an io_uring: system call 9: cannot allocate memory".

**Cause.** `mapRings` reserves all free room, which counts against the limit, and `checkRings` did not look at that.

**Fix.** It is refused before the freeze, and in a dry run, with a remedy.

**Cost.** It moves only cold until the limit is lifted, and a limit that is set in mid-move still aborts that move. No attempt was made to carry it. The target would have to set the limit after it has mapped the rings.

**Tests.** The script of this name, which needs `NODE`, and `TestARingThatCannotMoveIsFoundBeforeTheFreeze`.
