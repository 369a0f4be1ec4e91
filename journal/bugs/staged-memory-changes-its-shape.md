# Memory that was copied ahead could arrive in another shape

**Found by** an independent test of memory.

| How it showed | Cause | Fix |
|---|---|---|
| The unmapped half of some shared memory gave `SIGBUS` (`precopy-cuts-off-unmapped-shared-memory`). | A target that cannot bequeath its pages describes the object to CRIU by its areas, and CRIU sizes it by the last. | An object whose end is not mapped is left to CRIU, which keeps its size. |
| The used and the reserved half of one mapping never merged again, so `mremap` failed (`precopy-splits-a-reserved-mapping-for-good`). | One came from the arena, with its flags, and the other from CRIU. | Room of 64 KiB to 64 GiB beside a staged area comes from the arena too. |

**Tests.** `TestStateIsCarried` (`narrowed`, `reserved`), and the scripts.

**Cost.** Such shared memory is copied in the freeze. Reserved room takes one scan for each 128 MiB. Smaller and larger room is still CRIU's.
