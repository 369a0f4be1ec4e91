# A directory that was being renamed aborted a move

**Found by** two runs of `holds-random-files-and-memory`.

**How it showed.** The target said "reach /tmp/r4/r5: no such file or directory". Nothing was lost.

**Cause.** This is the likely one, by reading, since the abort does not repeat at will. If a program's directory was away while a round listed its regions, a subdirectory became a region of its own.
That could then be sent without its parent.

**Fix.** A region has all below it even while it is away.

**Test.** `TestADirectoryThatIsAwayForAMomentStillHasAllBelowIt`.

**Cost.** None.
