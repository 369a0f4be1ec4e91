# A passing refusal barred a target for the rest of a drain

**Found by** an independent test of volumes, in the release.

**How it showed.** Two programs read one script. While the first was copied, the second was told to try again three times, and the drain then waited with no target.

**Cause.** Three failures at a host bar it for that task, whatever their reason.

**Fix.** A target now waits for the other arrival, but for two minutes at most. So the store also leaves a repeated failure to prepare uncounted while an earlier move to that host is open.
The first failure still steers the task elsewhere. The earliest open move's always counts, so a broken host is still given up. None of these tries freezes the task.

Lifting the bar after a time was rejected on paper: it would also repeat failures that do freeze it.

**Tests.** `TestATargetThatIsBusyWithAnotherArrivalIsNotBarred`. The script `shared-script-makes-a-drain-give-up` passes by the target's wait alone.

**Cost.** A drain of many tasks to a broken host makes more tries. It begins with cluster version 0.6.
