# A move split a descriptor that two containers shared

**Found by** an independent test of moves.

**How it showed.** One container of a pod had passed another an open file and an eventfd. After a move one overwrote the other's line, and the event never arrived.

**Cause.** Each container has its own CRIU, which opens all that it finds anew.

**Fix.** Such a move is refused, by a dry run too. `kcmp` orders the open files of each name, so one search finds a descriptor's twin in another container.
Containers may share their input and output, so a pipe counts only if one reads it and another writes. `/dev/null` and its kin have no state, and pass.

Giving all holders one file again after the restores was not built: each CRIU would first take the file's locks and bind its port.

**Tests.** `TestAnOpenFileThatTwoTreesShareIsFound` and `move-splits-descriptors-that-two-containers-share`.

**Cost.** Such a pod moves only cold. A task of several containers has its descriptors listed once more, beside the dump.
