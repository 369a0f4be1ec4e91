# A deadline threw away a copy that no host could repeat

**Found by** an independent test that checked its record of clients against the promises. The fix that [leaves a hung target](cold-move-waits-for-a-hung-target-past-its-deadline.md) brought it.

**How it showed.** A target paused for 8 s when four fifths of a 21 s copy had arrived. The drain began again elsewhere with 12 s left, and then restarted the container.

**Cause.** The leader left a held-up move once little time was left, and never asked whether too little was.

**Fix.** It keeps the move if the rest of the copy fits the time that is left, and the whole does not (`driver/hungtargets.go`). That holds for a cold move's files too.

**Not chosen.** To judge that at the deadline's usual 50 MiB/s. A link may be twenty times as quick, and a task would then wait for a hung target though another host had time. So only the drain's cap and the source's measured speed count, and with neither the move is left as before.

**Cost.** If the measured speed was the target's fault, and that target then hangs, it is kept until the rest no longer fits.

**Tests.** `TestADeadlineKeepsACopyThatNoHostCouldRepeat`, and the script of this name. Its pause is as long as a mover may be silent, so in two runs of five the watchdog killed the mover first. The script calls that a bad set-up.
