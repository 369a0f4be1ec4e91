# A vouch exited 0, and came to nothing

**Found by** an independent test of the work after the third release.

**How it showed.** The replica that had been vouched at restarted straight afterwards, and the store went on waiting. With syncs of 8 s, a test showed that the vouch also ran out before the era was founded.

**Cause.** A vouch is kept in memory, for 10 s, and the command returned as soon as it was taken.

**Fix.** `perch store vouch` exits 0 only once the store has a leader. A vouch also lasts eight writes longer, at the pace of the slowest disk that takes part. Saving it was not built: an order to accept
the loss of data would then outlive the disks that the operator had in mind. The API's `Vouch` still returns at once.

**Tests.** `TestAVouchOutlastsSlowDisks`. `TestVouchRestartsAStoreThatWaits` now demands that the replica votes again when the command returns.

**Cost.** The command takes as long as the store's return.
