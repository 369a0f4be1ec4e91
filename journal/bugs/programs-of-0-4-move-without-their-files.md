# A program that 0.4 started moved without its files

**Found by** an independent test of the operator's tools, in 0.5.

**How it showed.** After a finished upgrade, a dry run and a drain exited 0, and the program then lacked a row that it had synced.

**Cause.** A program keeps the supervisor that started it. That of 0.4 records no files and sends none, and the target went on without them. Its lack of an answer to a check passed for no obstacle, and turned off the checks of all the host's tasks for a minute.

**Fix.** Such a task is an obstacle in a dry run, and is refused at both ends, since either may run 0.5.

| Rejected on paper | Why |
|---|---|
| Let the agent carry the files that are open | The script's program closes its file after each write. |
| Pass a program whose `/proc/PID/io` shows no bytes written | That counts no write to a tmpfs, and need not count a rename. |

**Tests.** `TestATaskThat04StartedIsRefusedAtEitherEnd` and `programs-of-0-4-move-without-their-files`. In `holds-mid-upgrade-from-0-5` a program of 0.5 moves with its volume.
`criu-moves-a-program-of-the-last-release` demanded the very move that is now refused, and takes its program from 0.5.

**Cost.** A program of 0.4 that has no local files must be started again too, before it can move.
