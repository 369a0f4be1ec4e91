# A mover kept and refilled shared memory that its task had freed

**Found by** an independent test of containers' memory.

**How it showed.** A container unmapped 200 MiB of shared memory during its copy and mapped as much anew. It was killed at its limit on the source (`move-keeps-freed-shared-memory-and-kills-its-task`).
Another gave 300 MiB back with `MADV_REMOVE`, arrived with 256 MiB, and was killed later (`move-refills-freed-shared-memory`). Only moves by a standby did this.

**Cause.** `precopy.SharedPages` kept each object open and mapped from round to round, so that the freeze could hash it in place. That kept the object's pages after the task's last `munmap`.
And a read through a mapping allocates a page in each hole, which the next scan took for data. The engine for CRIU had met both, and the standby's code repeated its tracking without those lessons.

**Fix.** The mover opens the object for each piece of 256 KiB, through an area that the task still has, and reads it with `pread`. If the task has divided or moved that area, `objectViews` lists the areas again.
The first plan was to give up on the object until the next round, but a runtime that keeps remapping its heap would then have been sent zeros in every round.
A System V segment may end within a page, all of which its program may use, and `pread` stops at the file's size. That one page is still mapped, for a moment, and only if it holds data.

**What it costs.** The freeze no longer finds the memory mapped already. With 1 GiB of it on four shared cores, the median of eight freezes rose from between 59 and 90 ms to about 140.
With `pread` in the freeze too it was 150 to 180 ms. A frozen task can free nothing, so the last scan maps the object for as long as it takes. One core reads a GiB in 80 ms if it is mapped already, 160 through a new mapping, and 300 by `pread`.

**Tests.** `TestSharedMemoryIsNeitherKeptNorFilled`, and both scripts. The row `segments` of `TestEachKindOfTreeIsCarried` covers the last page.
