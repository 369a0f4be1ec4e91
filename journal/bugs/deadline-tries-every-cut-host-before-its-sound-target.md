# A deadline tried every cut host before its sound target

**Found by** an independent test of this round's fixes. The [fix for a hung target](deadline-waits-twice-for-a-hung-target.md) brought it.

**How it showed.** A drain's cap was too low for a live move, so the deadline cancelled that. The cold move then tried eight hosts that could not reach the source, and missed the deadline: `deadline-tries-every-cut-host-before-its-sound-target`.

**Cause.** Every move that the deadline cancelled counted against its target, which so ranked behind every untried host.

**Fix.** The source's `Room` says how far each copy has got. If the copy had delivered more in its last 2.5 s, the target is sound and in reach, and ranks before the untried hosts. Otherwise it counts against the target as before. It cost nothing.

**Test.** `TestAColdMoveKeepsItsTargetOnlyIfTheLiveCopyStillFlowed`. `deadline-waits-twice-for-a-hung-target` still holds.
