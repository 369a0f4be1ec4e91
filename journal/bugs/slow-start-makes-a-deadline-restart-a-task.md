# A slow start made a deadline restart a task with minutes to spare

**Found by** an independent test of the core, in 0.7.

**How it showed.** A container with 40,000 small files was restarted within seconds under `--deadline 5m`: `small-files-make-a-deadline-restart-a-container`.
So was one whose gentle drain was told to hurry, by lifting its cap and setting a deadline: `lifted-cap-makes-a-deadline-restart-a-container`.

**Cause.** The time for a cold move was the host's files over the bytes that it had sent in the last 3 s. Those were the cost of names, or the old cap, and not the link's speed.

**Fix.** A speed counts only once it is the best of a tenth of the time that is left. A change of the cap forgets it.

| Option | Why it lost |
|---|---|
| Count only periods in which the sender waited for the link | A target that is creating files makes it wait too, and that is again a cost for each name. |
| Never go cold on an estimate while most of the time is left | On a link that really is slow, the files may need most of the time. |

That was not enough. With 80,000 files and a deadline of 2 minutes the names outlasted the tenth: `small-files-make-a-spot-notice-restart-a-container`.
So a speed by which the files would need over twice the time that is left does not count either. If it is right, going cold would save nothing.

**What remains.** A misleading speed that puts the files between once and twice the time that is left, for a tenth of that time, still sends the host's tasks cold.

**Test.** `TestASlowStartRestartsNoTask` fails without the fix.

**Cost.** If a host's files need over nine tenths of the time that is left, its tasks go cold too late. The leader keeps up to 600 numbers for each host that has copied.
