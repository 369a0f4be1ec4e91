# PHP with its JIT never moved live

**Found by** an independent test of moves. 0.5 has it too.

**How it showed.** A dry run passed, and each move aborted with CRIU's `POKEDATA failed`.

**Cause.** CRIU writes its system calls into the lowest executable area. PHP's is shared and cannot be written.

**Fix.** In the list of areas that CRIU reads, shared areas below the first private code are not executable. The source puts that right back into the image, so a target of any release restores it.

**Rejected.** A private page below it would have had to be removed after every kind of abort, and by the target.

**Tests.** `shared_code` and `staged_shared_code` in tests/memory, and the script of this name with PHP 8.5.

**Cost.** The start of each process's `maps` is read once more in the freeze.
