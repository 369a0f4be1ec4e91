# An owed `discard` ended a live copy in the same epoch

**Found by** an independent test of the [fix that saves an owed discard](owed-discard-is-forgotten.md). It was a gap in that fix, and older than it.

**How it showed.** A task moved away while its mover was down, and came back before the mover did. The old `discard` then ended the new container.
Or one of a machine's two agents died in an arriving move, the retry went to the other, and the first one's return ended the task (`returning-agent-discards-a-neighbours-task`, and `-criu-task`).

**Cause.** A later copy was known only by a higher epoch or another task. A task that comes back, or whose move is tried again, keeps both.

**Fix.** A `discard` is also withheld if the machine's record is of a copy that has run in that epoch under another token.

**Test.** `TestADiscardSparesAnotherCopyInTheSameEpoch`, and the three scripts.

**Cost.** The old container, which is cut off, then gets no `discard`, as was already so after a restart. A container that only waits for the task is not spared.

**A cost of the earlier fixes, which is open.** While a resident mover is down, each owed `discard` reads all the machine's records every second. With 150 owed and 150 attached, an idle agent used 54% of a core, against 1% (`owed-discards-keep-an-agent-busy`).
