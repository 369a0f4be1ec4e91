# Nothing measured a standby's size

**Found by** an independent test of containers' memory.

**How it showed.** Five workers that five threads had forked shared 64 MiB which their parent had freed. The move committed with 320 MiB, and the container was later killed at its limit (`move-swells-the-children-of-several-threads`).
A search for more of the kind found that the workers of five managers swell alike (`move-swells-cousins`).

**Cause.** A standby is forked from its parent's, or from that of a child of the same thread, since no call can give it another parent. The rounds looked for lost sharing only among those, and not in the freeze.
Only a copy that CRIU had restored was measured against its source.

**Fix.** Both engines now send a `precopy.Footprint` in the freeze, and the target compares the finished copy with it before the commit. A standby that is too large falls back to CRIU, which keeps such pages shared.
The rounds also compare a child with the children of other threads, so that case costs no freeze. A target of 0.7 keeps the footprint among its images and never reads it, and a source of 0.7 sends none.

**What it costs.** Each end reads the status of each process in the freeze. If the processes may share more than the copy may grow, each end also walks their page tables. Cousins cost two freezes in vain before CRIU takes over.

**Tests.** The row `threads-memory` of `TestATreeThatNoStandbysCanEqualIsRefused`, and both scripts.
