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

**What remains.** Small files that take over a tenth of the time, and come first, can still mislead it.

**Test.** `TestASlowStartRestartsNoTask` fails without the fix.

**Cost.** If a host's files need over nine tenths of the time that is left, its tasks go cold too late. The leader keeps up to 600 numbers for each host that has copied.
