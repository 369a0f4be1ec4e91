# A new data directory was not synced, and no test noticed a missing sync

**Found by** a review of the store, with strace and a planted bug, on the third release.

**How it showed.** `perch store init` never synced the parent of the directory that it made. An `fdatasync` that did nothing passed every test. By reading, `TaskHistory` could also deny a task from a leader
that had been deposed.

**Cause.** The store made the directory before the code that syncs it could. The tests model syncs above the system call. `TaskHistory` asked no majority.

**Fix.** The first and the last had been made already: the log makes its own directory, and only a leader that a majority confirms says that a task does not exist. For the system call there is now a test that syncs a pipe, which
only the kernel refuses. It fails with the call taken out.

**Tests.** `TestTheDataDirectoryIsLeftForTheLogToMake`, `TestANewDirectoryIsSyncedIntoItsParent`, `TestALeaderWithoutAMajorityDeniesNoTask`, `TestSyncsReachTheKernel`.

**Cost.** None.
