# Faults that have no script yet

These were found by reading the code, or seen once. Each belongs in `tests/known/open.yaml` as soon as it has a test.

**Lost data**
- A cold move aborts while `podman container prune` waits for it. The prune can then remove the container.
- A link to a program's directory is found only in common directories, or one level below them. A bare runc root whose path was replaced is not noticed.
- Crash recovery (`hasRun`), `checkBorrowed` and `Sender.Left` still know a file by its size and time. A changed owner or extended attribute is not taken for an edit.
- A restored store drops the source's copy one order before the target runs the task. If the target dies just then, no checkpoint is left.
- A move's source loses its saved state between two restores, so nothing records its release.
- A late "running" ends the source's copy although the target has been stated off.

**Wrong answers**
- The record of a program's files misses `truncate` by path of a file that another process writes steadily, and changes in a new mount's first 100 ms.
- A router can give a name's old holder: if it is cut off between the notice and the commit, until it notices; if it restarts and hears only replays; or if it is cut off and nobody lists it after a restore.
- A cold move between two agents of one machine stops nothing, but is reported as cold. A dry run does not compare gateways' prefixes.
- `tests/checker`, seed 8, once called a live peer gone 29 times, near a restore. It did not recur.

**Other promises**
- Disk is reserved only on `task-data-dir`'s file system. A deadline assumes 50 MiB/s for files.
- A container's own tmpfs is copied in the freeze. One with a terminal or a user namespace does not move.
- A writable mount that fanotify cannot watch must be shared, or no program of that host moves.
- If every router restarts while the store is down, DNS fails until the store is back.
- TCP can still stall 2.4 s after a long freeze, and once stalled 16 s after a freeze of over 30 s. An outside connection once took 16.4 s in the audit.
