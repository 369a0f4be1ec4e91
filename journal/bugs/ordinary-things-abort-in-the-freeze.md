# MySQL and a program with a pseudo-terminal never moved, though a dry run passed

**Found by** an independent test of programs.

| Script | Cause | Fix |
|---|---|---|
| `mysql-never-moves-live-though-a-dry-run-says-so` | InnoDB keeps files from `O_TMPFILE` for life. CRIU restores one as a deleted file, which cannot be linked, so the freeze refused it. We had taken that for a passing state. | The target copies CRIU's file into a new one, made through the task's own mount, and gives that to each holder. One that is mapped is still refused, now by a dry run too. |
| `program-with-a-pseudo-terminal-needs-its-number` | CRIU wants the same number, and one login on the target had it. | The program then gets a new devpts, in its supervisor's mounts. |

Giving every program its own devpts was rejected: outsiders could no longer open a terminal that it offers.

**Tests.** `TestStateIsCarried` and `TestWhatAMoveHasReplacedMovesAgain` (`unnamed_file`, `idle_terminal`), both scripts, and `criu-move-dooms-an-unnamed-file`. MySQL itself was not run again.

**Cost.** Such a file is written twice in the freeze. An earlier release as the target would make it a deleted one, so it is sent a stream that it does not know, and aborts the move.

**What the fix broke.** Since Linux 6.10 a file's opener may link it by `AT_EMPTY_PATH` with no capability, and a moved container no longer could. So the process now opens the new file itself (`openers_link`).
Linux compares the very record of the credentials, and CRIU gives each thread its own, so other threads [needed more](thread-cannot-link-an-unnamed-file-by-its-descriptor.md).
