# Restoring a deleted file touched live ones

**Found by** an independent test of moves.

**Cause.** CRIU makes a deleted file as `NAME.cr.N.ghost` among the target's files, and a deleted directory as `NAME` itself, and then removes them. Every task's numbers begin at 1.

| How it showed | Fix, in `ghosts.go` |
|---|---|
| Of three restores at once, one got another task's file (`overlapping-restores-swap-deleted-files`). | The source gives each ghost a random number. |
| A new directory under a deleted one's name was removed (`move-removes-a-directory-that-was-made-again`). | A directory's ghost gets a name of its own. |
| A file under its old directory's name stopped the restore (`deleted-file-under-a-reused-name-stops-a-move`). | A ghost is made in the nearest directory that exists. |
| A cancelled restore left a ghost, which refused the next move (`cancelled-restore-leaves-a-deleted-file`). | A failed restore removes those names. |
| A watch heard of the ghost (`move-invents-file-events`), and times changed (`deleted-file-changes-its-directorys-time`). | The restore's events are dropped, and the times put back. |

`file-published-by-a-link-stops-a-move` is now named by a dry run, with the other deleted files of [criu-gaps.md](criu-gaps.md).

Having the supervisor make each file with `O_TMPFILE` was rejected on paper: a container's would be on a mount that it does not have, and its next dump would fail.

**Tests.** `TestFilesThatCRIUMakesAnewAreAsTheyWere` (`ghosts`), and the scripts.

**Cost.** A task with a deleted file has one more image rewritten in its freeze. [A crash in mid-restore](crashed-target-leaves-a-ghost.md) needed more.
