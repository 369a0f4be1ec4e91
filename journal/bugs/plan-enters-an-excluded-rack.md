# A plan moved a task into an excluded rack

**Found by** an independent test of the operator's tools.

**How it showed.** `perch drain --plan --exclude-rack`, with a step whose target was in that rack, moved the task there and exited 0. So did a target outside `--to` (`plan-enters-an-excluded-rack`).

**Cause.** A step's target was checked only against the drain's own hosts.

**Fix.** Starting or updating a drain with such a step is refused, as the like move is. It is an [amended rule](refused-host-off-takes-effect-later.md).

**Test.** `TestAPlanKeepsToItsDrainsTargets` fails without the fix.

**Cost.** Older builds cannot read the refused command. To use a host outside its targets, a drain must be cancelled and begun again.

**Left**, from reading only. The check is made as the plan is given, so it misses a target that registers in an excluded rack at that moment or later.
