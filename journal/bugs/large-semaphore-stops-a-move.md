# A large System V semaphore stopped a container's move

**Found by** an independent test of [the fix for `SEM_UNDO`](restore-remakes-things-in-part.md), before any release.

**How it showed.** The target said "numerical result out of range" (`large-semaphore-stops-a-containers-move`).

**Cause.** An adjustment is made by raising the semaphore and lowering it again, which could pass 32,767.

**Fix.** It is made in steps of at most half the range, and each lowers first if it cannot raise.

**Tests.** The script.

**Cost.** Up to three more calls for such a semaphore.
