# The first move of a program that 0.5 started still has some of that release's losses

**Found by** an independent test of upgrades under load, and by playing more scripts with `STARTED_BY`. It is open. [The audit](programs-of-0-5-kept-its-losses.md) does not cover these:

| Script | Why |
|---|---|
| `program-of-0-5-moves-cold-without-its-settings` | 0.5's recorder forgets reads in `/etc`, so nobody knows what the program needs. |
| `program-of-0-5-takes-anothers-file` | It does not note that another has made a name again. |
| `program-of-0-5-overwrites-a-file-that-it-only-read` | Its ledger counts such a file as left behind. Correcting the ledger after the move was not tried. |
| `program-of-0-5-drops-pycache`, `program-of-0-5-frees-reserved-room` | The audit could see both, but would refuse most Python programs and many databases, which lose nothing that they need. |
| `program-of-0-5-fills-a-hole`, `program-of-0-5-fails-on-what-it-saves-at-the-stop` | They arise during the move. The first takes more room, and the second aborts. |
| `program-of-0-5-loses-unmapped-shared-memory`, `program-of-0-5-dies-with-a-killed-dump`, `program-of-0-5-hangs-at-an-exec`, `jvm-of-0-5-cannot-kill-its-child`, `jvm-of-0-5-is-pinned-by-a-second` | Their fixes are in the source's supervisor. Nothing was tried from outside. |
| `program-of-0-5-drops-a-sticky-directory-in-run` | The audit refuses such a directory elsewhere, but not in `/run`, nor under a name with a dot. No fix was tried. |

The audit looks at a running program, so it misses what begins in the moment before the freeze. Of the processes' own state it checks only databases: 0.5 sends no [inventory](../inventory.md).
Not every script of a fixed bug has been played this way. These failed once each, with no control: `precopy-kills-a-program-that-traps-its-calls`, `precopy-splits-a-reserved-mapping-for-good`,
`file-published-by-a-link-stops-a-move`, `holds-files-that-lost-a-name` and `passing-directories-abort-a-move`.
Of all that a target of 0.5 would lose, only a database that is open as the move begins keeps the program from it.
A supervisor that the agent cannot see, or that has another root, gets no audit.
