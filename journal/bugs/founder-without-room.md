# One bad disk kept the store down after a power cut

**Found by** an independent test of the replicated store, on the third release.

**How it showed.** One replica's disk had room for its log and not for a second snapshot. After a power cut it was chosen to found the era, failed to write the snapshot, exited, and
was chosen again: ten times in 30 s. A replica whose sync hung logged that it had stopped, and did not exit.

**Cause.** Only the holder of the best log can found an era, and it had to save the era's snapshot before anyone could fetch it. `Close` waited for every job, the hung one included.

**Fix.** If the disk refuses the snapshot, the founder keeps it in memory and the others fetch it from there. Its own log and promise stay as they are, so it is like a member that has
yet to fetch. It tries its disk again each second, and `perch status` gives the error. `Close` does not wait for a disk that has been given up as hung. For a read error at the start, see
[another cluster's disk](disk-of-another-cluster.md).

Preferring another replica with an equal log was not built: it does nothing when the full disk is the only one with the last commit.

**Tests.** `TestAFounderWithoutRoomKeepsNobodyWaiting`, `TestALoneFounderWaitsForRoom`, `TestCloseDoesNotWaitForADiskThatHangs`.

**Cost.** One flag in reports. Such a founder holds up to three copies of the snapshot in memory.

## No room even for the log

Each start rewrites the log, so a replica whose disk was quite full exited, and after a power cut the others waited for it. They need to compare its log, and do not need its vote. Such a replica now takes part with its promises in memory, offers its log if
that is the best, and exits once it would have to start Raft without room. That is safe only because its id on the disk is unproven, so that no restart can bring the old era back; a proven one exits at once, as before.

At first a disk that had had nothing but an init did the same. The simulation showed that it then forgot the promise which tells it from a wiped one, and the store asked for a vouch, in 6 of 1,000 seeds. It exits now, and 3,000 seeds pass.

`TestAReplicaWithNoRoomForItsLogKeepsNobodyWaitingAfterAPowerCut`, `TestSimulationWithFullDisks`, and the script `full-disk-after-a-power-cut`.
