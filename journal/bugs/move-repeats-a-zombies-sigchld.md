# A move told a parent again of a child's end

**Found by** an independent test of [the fix for a child's stop](move-tells-a-parent-of-its-childs-stop.md).

**How it showed.** A parent with a live child and a zombie got two more `SIGCHLD`, which cut its sleep short (`move-repeats-a-zombies-sigchld`).

**Cause.** The signal for the move's stop can hide that for a child's end, and any zombie was taken for such a child.

**Fix.** The zombies are listed before the tree is stopped or continued, and after its restore. Only others are news.

**Tests.** `TestStateIsCarried/told_parent`, and the script.

**Cost.** Three more listings of the tree in the freeze, which were not timed. A child that ends between the first listing and its parent's stop can still be told of twice.
