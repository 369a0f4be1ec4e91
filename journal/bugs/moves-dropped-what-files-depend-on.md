# Moves dropped some of what a task's files have or lead to, and refused for false reasons

**Found by** independent tests of volumes and of moves.

| Scripts | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `link-in-a-volume-leaves-its-files-behind` | A moved program could not read its tables. | Links to files, common directories and `/var/cache` passed unchecked. | Such a directory refuses the move, and such a file counts as read. | `TestWhatALinkInAVolumeLeadsToIsCarriedOrRefused` |
| `move-kills-the-writer-of-a-named-pipe`, `move-parts-two-programs-on-a-named-pipe` | A writer died of SIGPIPE, and a reader saw a false end. | Only regular files had other users. | Whoever else has a pipe open refuses the move. | `TestAPipeWithAnothersEndStays` |
| `move-frees-room-reserved-for-a-whole-file`, `move-frees-room-reserved-for-part-of-a-file` | Reserved room was gone. | One flag stood for the whole file. | Its extents are sent, in a field that 0.5 ignores. | `TestReservedRoomIsKept`, `FuzzUnpackExtents` |
| `move-fills-a-hole-punched-in-zeros` | A hole arrived allocated. | A cached hole hashes as zeros do. | The kernel is asked about zeros once a file's room has changed. | `TestZerosThatBecomeAHoleAreFreed` |
| `move-drops-a-files-sync-flag` | Writes were no longer synchronous. | The flag was not read. | It refuses the move. | `TestASynchronousFileStays` |
| `move-fires-a-tasks-own-watches` | A task took the move for a reader. | The copy opens what it watches. | A live move is refused. A cold one copies those files after the stop. | `TestAWatchForReadsHearsNoMove` |
| `move-swaps-an-overwritten-library-under-a-process` | A process ran new code. | A mapping keeps the image's file, and is restored by its path. | A live move is refused if the code in memory differs from a file that was copied up. | `TestCodeThatWasOverwrittenInALayerMovesOnlyCold` |
| `cold-move-commits-a-program-that-cannot-start` | The task was lost. | Reads of settings were forgotten. | They are kept, and must exist on a cold move's target. | `TestAColdMoveNeedsTheProgramsSettingsAndTakesAllThatItSaves` |
| `cold-move-fails-on-what-is-saved-at-the-stop` | It was stopped three times for nothing. | The freeze's limit on new regions held for cold moves too. | It does not. | The same |
| `own-notice-refuses-a-move-back` | A move back was refused. | `perch run` wrote its last line to a leftover. | It records that file again, if nothing else has changed it. | `TestOnlyANoticeOfOursLeavesALeftoverUnchanged` |
| `upgraded-library-stops-a-programs-second-move`, `directory-replaced-in-mid-move-stops-later-moves` | Later moves were refused. | CRIU's doings were recorded as the program's, and a file as a directory. | Neither is. | `TestARecordHasNeitherARestoresDoingsNorADirectoryThatWas` |

**Cost.** The refusals above. A file with more room than data takes a `FIEMAP` whenever it is read.
