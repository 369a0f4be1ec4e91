# An owner that was removed between hops came back

**Found by** a reading of [the fix that left it](twin-misses-later-changes.md).

**How it showed.** An administrator's program that named no field manager took an owner off a pod. The controller put it back, so the pod would have been deleted with it.

**Cause.** The policy `perch-owners` let the garbage collector through, and could only guess who that was.

**Fix.** It refuses the collector too. That also tells the PodMove, whereupon the controller removes the reference, and the collector's next try changes nothing.
Letting every removal last was rejected on paper: the collector also removes an owner that has gone, and the controller may not read owners to tell.

**Test.** `owner-removed-between-hops-comes-back`.

**Cost.** Deleting the owner of such a pod with `--cascade=orphan` waits while no controller runs.
