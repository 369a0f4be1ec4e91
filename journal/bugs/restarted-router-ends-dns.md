# With the store down, restarting one of two routers ended DNS on both

**Found by** a review of the [fix for DNS](dns-gives-the-previous-holder.md), which had brought it in.

**How it showed.** Every replica was stopped, and one router was killed and started. Both gave SERVFAIL from then on (`restarted-router-ends-dns`).

**Cause.** A restarted router counted towards no quorum until others had assured it, and the other, being one of two, could not. The caution is right: the last process may have been the only router to have a confirmed name.

**Fix.** Before a router reports a revision, it writes that to a mark under `/dev/shm`. A later process counts as soon as its table reaches the mark, from its disk or from a peer.

**Tests.** `TestNamesOutlastARoutersRestartWithoutTheStore`, `TestARouterThatHasLostWhatItReportedIsNoWitness` and `TestAMarkLastsForOneBoot`. The script failed before and holds after.

**Cost.** One unsynced write to memory for each status with a new revision, which was not timed, and a small file that stays until the machine boots.
A quorum that was removed, and is restarted in the same boot while still cut off, now answers as it would have without the restart.

**Considered, and not built.** A mark in the data directory would survive a boot, but needs a sync before each report, and that directory may be rolled back. An old disk would then vouch for old names.

**Left** (`rebooted-router-ends-dns`). A boot loses the mark, as does a new container. Suppose that one router is cut off, a name is confirmed with the other, the store dies, and that other boots from an older disk.
Both then hold just what they would if no name had been given. So no router can answer after a boot unless its disk is trusted never to be old. A third router, or most replicas, or the leader, ends the wait.
