# A move brought back a limit on a disk that had been lifted

**Found by** an independent test of [the fix that carries such limits](move-drops-memory-high-and-limits-on-disks.md). It was never released.

**How it showed.** A container had a limit on a disk and moved. The operator lifted the limit, and the next move set it again.

**Cause.** The limits are edited as JSON, and were decoded into the configuration that they came from. Decoding keeps what it is not given, so a key that had been deleted came back.

**Fix.** They are decoded into an empty one. It cost nothing.

**Test.** The script of this name.
