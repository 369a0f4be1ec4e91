# A group that was held back moved anyway

**Found by** an independent test of the clients and connectors.

**Symptom.** A scheduler's drain waited behind an operator's. Its update that held a group back committed, and the first drain moved
the group. A plain `Move` also ignored a limit (`held-group-moves-anyway`).

**Cause.** Only the drain that moves a host's tasks looked at limits, and only at its own. `StartDrain` refused a plan that would be
overruled, but `UpdateDrain` did not.

**Fix.** Every move off a host is checked against the groups of all that host's drains. An update of a waiting drain that would have
no effect is a conflict. The refusal alone would have missed a drain that only waits, and whose limits are its whole purpose.

**Test.** `TestAGroupsLimitBindsEveryMover` fails without the fix. The script now holds.

**Cost.** To move a held task by hand, raise its group's limit or take it out of the plan first.

**The first fix caused a bug,** which an independent test of it found (`overlapping-drain-cannot-be-paused`). A drain that waited at one host could not be paused, though
it moved the tasks of its others. Its pace is now refused only if it moves no host, and a step only for a task on a host where it waits
(`TestADrainThatWaitsAtOneHostCanBePausedAtItsOthers`).

**It also raised a false alarm,** found by reading the fix. The drain that was held said `no_target`, which is a fault, so `perch status` asked for attention and `PerchDrainBlocked` fired.
The hold came back from the search for a target, like any other refusal. It is now asked for first, and shown as `group_held`. The same test checks that, and failed before.
