# A deadline dropped a spread that fitted

**Found by** an independent test of the fixes to the store. It came from [an earlier fix](deadline-waited-for-a-spread.md).

**How it showed.** `drain --over 20s --deadline 20s` often moved every task in the first seconds.

**Cause.** The estimate of the last start gave a whole interval to each task on the host, even one that was due or moving. One such poll set the spread to zero.

**Fix.** The estimate starts from the queue's own time for the next start, and counts only the tasks in the queue. A spread that does not fit shrinks to half of the time that there is.
A first attempt left out only tasks with an open move. It still counted a start on its way through the log, and the test's 20 s drain took 10.6 s.

**Tests.** `TestADeadlineOnlyShortensASpread` and `deadline-drops-a-spread-that-fits`.

**Cost.** Under a shortened spread, the last task has half of the time for its live move that it would have with none.
