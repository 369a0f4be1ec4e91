# A name stood for a file, and an equal file for the same one

**Found by** an independent test of volumes.

| Scripts | How it showed | Cause | Fix |
|---|---|---|---|
| `move-back-overwrites-a-file-that-was-only-read`, `read-only-copy-refuses-a-move-back` | A host's own file was overwritten, and a move's own copy was not. | All that a program read counted as left by it, and no read-only mount did. | The ledger lists what a move made among such files, and only that is a leftover. |
| `move-deletes-anothers-file-of-a-name-once-used` | A job's file was taken away. | Others' creations were ignored. | A name is dropped when another makes it after the program has removed it. Otherwise it no longer counts as made. |
| `move-on-deletes-a-file-that-the-host-had` | A host's equal file was deleted. | "Made" was inherited. | It is cleared for a file that the target had. |
| `equal-copy-loses-links-and-acls`, `equal-copy-lets-a-task-overwrite-a-backup` | Links, times and ACLs were lost, and a backup changed. | Only contents, owner and mode were compared. | Where the task may write, a file is borrowed only if it has one name and the same time and attributes. Any other is compared as the task's own is written, and then replaced. |
| `reused-inode-refuses-a-move` | A move was refused for a file that nobody else had. | An inode stood for a file. | Its time of birth counts too. |
| `neighbours-read-refuses-a-move-back` | A move back was refused. | A leftover that another read could only be replaced. | It is borrowed. |
| `seeded-target-refuses-a-move-back`, `crashed-move-back-makes-a-directory-foreign` | Likewise. | The history was saved only with a journal, and a recovery forgot adopted directories. | Both are recorded. |
| `move-drops-pycache-from-a-volume`, `move-drops-a-new-home-directory`, `move-drops-a-sticky-directory` | Files stayed behind. | They were judged by their names. | A volume skips only a move's own random names. A directory that the program made is its own, unless it is one such as `~/.cache`, which is then made with its attributes. |
| `move-skips-the-check-of-many-read-files` | It read an old file. | Beyond 4,096 names, none was compared. | All of that directory's files are. |
| `move-drops-the-acl-of-a-volumes-parent`, `move-drops-an-immutable-flag` | Rights changed. | Attributes of parents were not sent, and only changed files were checked for flags. | They are sent, and all of a volume's files are checked. |

**Tests.** `TestAMoveTakesNoFileOfTheMachinesForTheProgramsOwn`, `TestOnlyAReadOnlyCopyThatAMoveMadeIsReplaced`, `TestAnEqualCopyGivesWayToTheTasksOwn`, `TestACrashedTargetKnowsTheDirectoriesThatItTookOver`,
`TestNoNameOrModeKeepsAProgramsOwnFromMoving` and `TestEveryFileOfACrowdedDirectoryCounts`.

**Cost.** A plain copy on the target takes its room twice until the move ends. One made with `cp -a` does not. The stream is unchanged.
