# A mapping that kept a file's lock lost its settings

**Found by** an independent test of [the fix for locks](move-drops-fcntl-locks.md), before any release.

**How it showed.** `mlock`, `MADV_DONTDUMP` and `MADV_DONTFORK` had gone after a move (`move-drops-a-locked-mappings-advice`).

**Cause.** The file is mapped anew to carry the lock, and only its protection was kept.

**Fix.** The new mapping gets the settings that CRIU had given the one that it replaces.

**Tests.** `TestStateIsCarried/advised_flock`, and the script.

**Cost.** One more listing of such a process's mappings in the freeze, which was not timed.
