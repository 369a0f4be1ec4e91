# A restore gave a listed host up for its clone

**Found by** an independent test of [the fix for a second restore](second-restore-fences-the-original.md). Release 0.7 has it.

**How it showed.** An old backup was restored by mistake while a host was cut off, and its clone took its name. The right backup, which lists the host, was then restored. When the clone returned, the original was switched off, and its program was stopped, though it had answered.

**Cause.** A later host of the same name counted as proof that the operator had stated the earlier one off. That holds only if the store which gave out the name knew the earlier host.

**Fix.** If the later host's incarnation can be of another timeline than the backup's, the earlier goes on as `NAME@ADDRESS`, in either order of return. Every timeline begins past `minTimeline`, and at least `census.Margin` past the one before, so the test errs only towards keeping both.

**Wrong guess.** That any host which has answered could be kept. `TestTheLaterOfTwoHostsKeepsTheirNameInEitherOrder` showed that a host which was replaced on purpose would then not be fenced, and its successor would lose its cordon.

**Cost.** A host that really was replaced after an earlier restore stays listed as `NAME@ADDRESS`, with its cordon, until it is stated off. So does one in a store that has ever been restored, if 65,536 revisions lie between the backup and its replacement.

**Tests.** The script of this name, and `TestAListedHostKeepsItsTasksBesideACloneOfAnotherTimeline`.
