# A move synced too little, and could miss a disk's error

**Found by** independent tests of files and of the operator's tools.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `move-commits-files-that-its-disk-dropped` | About 50 of 400 files were damaged after a commit. | The descriptor for `syncfs` was opened after the writes, and another process had heard the error. | Each file system is opened before its first write, and a single file is synced through the descriptor that wrote it. |
| `power-cut-breaks-a-moved-containers-layer` | The container could not start. | Nobody synced what the runtime had made. | The first round syncs what lies beside a layer's upper directory, and the way to each of the runtime's trees. |
| `power-cut-empties-a-file-that-was-not-copied` | A saved file was empty. | Borrowed files were not synced. | They are, if the task may write them or they are under ten minutes old. |
| `switched-off-host-refuses-its-task-back` | A move back was refused. | The ledger was not synced. | It is, and so are the leftovers. |
| `power-cut-leaves-half-a-volume` | Half a volume stayed, and refused the next move. | Names reached the disk before the journal's steps. | See below. |

A sync before each name would take one flush for each file. So an arrival syncs a *window* of 8 s, in which it may change its regions, and renews it as it goes.
After a reboot, and only then, an empty file there with no step is the arrival's if it was born in the last window, and is either still closed to others or older than its birth. One with contents needs [a seal](recovery-guessed-whose-contents.md). Where that cannot be told, the file stays.
A name outside any window has its step synced first. A file that is set aside gets a symbolic link beside it that says where it belongs.

A `syncfs` of the runtime's storage was rejected on paper, since every container's move would wait for all of its neighbours' writes.

**Tests.** `TestASyncUsesADescriptorFromBeforeTheWrites`, `TestAllThatATaskReliesOnIsSynced`, `TestAPowerCutAtAnyPointIsUndone` and `TestAWindowTakesNoFileOfAnothers`.

**Cost.** The freeze has one more sync if it changes the machine's files and its window is over 4 s old. An error in another's file on the same file system can abort a move of many files.
