# A renamed sticky directory lost its time, and a replaced one aborted a move

**Found by** runs of `holds-random-files-and-memory` under load.

| How it showed | Cause | Fix |
|---|---|---|
| After a cold move, `/tmp/r4` had another time. | A sticky directory was the program's only if that had created it under a new name. Otherwise it counted as common, and only its names moved. | The record notes each directory that the program puts in place, by `mkdir` or by `rename`. |
| A live move aborted with "malformed message", of type 6. | A file took the name of a region's parent while that was being announced, and was sent as a directory. | Only directories are sent. |

**Tests.** `TestAStickyDirectoryThatTheProgramRenamedMovesWhole` and `TestAnAncestorThatHasJustBecomeAFileIsNotSent`.

**Cost.** One more bit in a program's record, which 0.5 does not read.
