# A move cut bytes out of a spliced pipe

**Found by** an independent test of a container's descriptors.

**How it showed.** HAProxy with `option splice-response` passed ten downloads to clients that had paused. After a move that committed, five had wrong bytes (`move-cuts-bytes-out-of-haproxys-spliced-streams`).

**Cause.** A pipe's size counts its buffers as pages, but a splice from a socket leaves buffers of up to 32 KiB. The standby wrote the data back with `write`, found that it did not fit, and left the task to CRIU.
CRIU copies at most the pipe's size, and nothing compared its result.

**Fix.** Both engines fill such a pipe as it was filled: by a splice from a socket, 32 KiB at a time (`splice.Fill`). Under CRIU the contents are a trait, so they are read back, and a target of 0.7 aborts the move.

**A wrong guess** was that the kernel nearly always has 32 KiB in one piece. A socket does not wait for such a block, and in the first whole run of CI the script's move aborted for want of them. So the pipe is now enlarged for whatever the splice could not place, and the standby's comparison excuses that pipe's size.

**Tests.** `TestAPipeIsFilledBeyondItsSize`, `TestAPipeThatHoldsMoreThanItsSizeIsCarried`, `TestAPipeIsEnlargedIfItsContentsDoNotFit`, `TestEachDescriptorIsCarriedOrRefused/overfull-pipe`, and the script under both engines.

**Cost.** If the target's memory is fragmented, `F_GETPIPE_SZ` gives more after the move. If the pipe would then need over `fs.pipe-max-size`, and the agent lacks `CAP_SYS_RESOURCE`, the move aborts. A source of 0.7 that uses CRIU still loses the bytes.
