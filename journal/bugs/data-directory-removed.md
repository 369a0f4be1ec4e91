# A replica went on acknowledging after its files were removed

**Found by** an independent test of the third release.

**How it showed.** With two of three data directories removed, moves committed and `perch status` said Healthy. A later probe of the disk made those replicas unready,
but 20 of 20 moves still committed with one log on a disk.

**Cause.** Writes and syncs to an open file succeed after its last name has gone.

**Fix.** After each sync, and before anything is acknowledged, the writer checks that `log` is still the file that it wrote, that the file still has its first frame, and that
the snapshot is there. Otherwise the write fails, and the replica exits. An idle replica's probe forces such a write when a file is missing. The check
uses `stat`, since opening the file would stop a replica that had merely run out of descriptors. Counting links would miss a directory that was renamed or mounted over.

**Tests.** `TestAReplicaWhoseFilesAreGoneAcknowledgesNothing`, `TestAnIdleReplicaNoticesThatItsFilesAreGone`, `TestAWriteToALogThatWasEmptiedFails`.

**Cost.** Two `stat` calls and a read of 12 bytes for each sync.
