# A node waited for its log, or died with it

**Found by** an independent test of the third release.

**How it showed.** A full log pipe froze a host's forwarding for 11.5 s (`log-reader-stuck`). A broken one ended the node (`log-reader-gone`).

**Cause.** Threads wrote to standard error themselves, and Go ends a process whose standard error is a broken pipe.

**Fix.** Lines go through a queue, and SIGPIPE is caught. Ignoring the signal would have passed to children.

**Tests.** `TestStuckLogHoldsNobodyUpAndCountsWhatItLoses` and `TestBrokenLogIsCounted`.

**Cost.** Past 4,096 waiting lines, more are lost, and counted in `perch_log_lines_lost_total`.
