# A move made a server take its file for another

**Found by** an independent test of real servers.

| Script | How it showed | Where the numbers were |
|---|---|---|
| `move-makes-firebird-lose-commits` | A second session got its own table of locks, and 99 of 300 confirmed commits were gone. | In the names of mapped files |
| `move-makes-samba-forget-its-locks` | A second client was admitted to a locked document, and overwrote it. | In `locking.tdb`, which is shared memory |
| `move-makes-varnish-drop-log-lines` | `varnishncsa` took the move for a restart, and left requests out of the log. | In a `struct stat` in its heap |
| `move-breaks-dovecots-open-sessions` | Every later save in an open session failed. | In its heap, beside the descriptor's number |

**Cause.** Each knows a file by its device and inode numbers, and a copy has others.

**Fix.** A live move is refused if the numbers of an open file are found in any of those four kinds of place (package `fileids`). No program is named. The search runs in the dry run and before the copy, and again in the freeze with a smaller budget.
[file-identity.md](../file-identity.md#refusing-by-evidence) has the options, and what the search misses.

**A wrong guess.** The first version searched heaps only for files that the task writes. Varnish's logger has its index open for reading, and the server opens that only to append, so it still lost lines.

**Tests.** `TestOnlyAnIDThatIsKeptIsEvidence`, and the scripts.

**Cost.** These four move only cold while they have such a file open. So does Firebird's default mode, which had come to no harm in one run. A task with open files has up to 10 MiB of its memory read in the freeze, beside the last round.
