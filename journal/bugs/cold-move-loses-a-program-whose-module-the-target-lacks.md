# A cold move lost a program whose module the target lacked

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** A Python server had imported a module from `/usr/local`, as `pip install` leaves one. Its cold move committed, and it ended at its start.

**Cause.** Of the system's files that a program has read and closed, only those in `/etc` and `/usr/local/etc` had to exist on a cold move's target.

**Fix.** Those in all of `/usr/local` must, but for Python's compiled code.
`/usr/lib` is left out on purpose. Its paths change with the distribution's release, and a drain to upgraded hosts would be refused for files that the fresh program does not need. So a package that the target lacks can still end the program.

**Test.** The script `cold-move-loses-a-program-whose-module-the-target-lacks` fails without the fix.

**Cost.** Each move of a program names the files that it has read there. A cold move is refused if the target has another layout in `/usr/local`.
