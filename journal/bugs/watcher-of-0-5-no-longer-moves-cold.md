# A program of 0.5 that watches its files for reads cannot move cold

**Found by** an independent test of [the audit](programs-of-0-5-kept-its-losses.md), which brought it. It is open.

**How it shows.** `perch drain --allow-cold` never ends, though 0.5 made that move.

**Cause.** 0.5's supervisor copies ahead of a cold move too, so the program would take the move for a reader. The audit refuses that.

**Rejected on paper.** Dropping the refusal brings back a wrong answer, on which a program may act, as by deleting a file that it takes for fetched.

**Test.** `watcher-of-0-5-no-longer-moves-cold`.
