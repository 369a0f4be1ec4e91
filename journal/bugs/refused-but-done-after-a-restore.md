# A write that had committed was refused after a restore

**Found by** an independent test of restores and vouches.

**How it showed.** A deletion and a move committed, and the store was lost before it answered. Their callers were still retrying after the restore, and both exited 3, "never happened".

**Cause.** A request id carries a reading of the store's clock, and the store answers "unknown" if it may have forgotten that far back. A restore sets that clock back, so it
took a date in the future as a sign of one. But the clock soon passes that date again, and a date from before the backup never looked wrong.

**Fix.** The date also names the store's last census. A request from before another is answered from memory if the backup had it, and is otherwise unknown. A client
whose request cannot have been sent takes a new date by itself, as before.

**Tests.** `TestARequestFromBeforeACensusIsNeverDecidedAgain`, and the script `refused-but-done-after-a-restore`.

**Cost.** After a census, dates are up to 11 bytes longer.

**Not built.** Making the clock leap would age every outcome, retired host and drain with it, and no leap is sure to clear the lost history's clock.
