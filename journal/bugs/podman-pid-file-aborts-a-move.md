# A `--conmon-pidfile` aborted every move

**Found by** an independent test of the connectors, as a lead.

**How it showed.** A container whose `--conmon-pidfile` lay in a directory that the target lacked never moved.

**Cause.** Podman's restore keeps a chosen path, and conmon does not make its directory. The same holds for `--pidfile`.

**Fix** (`podman/prerequisites.go`). The target makes both directories before the restore.

**Cost.** They stay if the move aborts.

**Test.** `TestAContainerWithPidFilesMoves`.

## The fix opened a private directory

**Found by** an independent test of that fix. No release had it.

A service's directory had mode 700, and held both the container's mounted data and its pid file. On the target it was root's, with mode 755, so every user could read the data. The directories were made before the files arrived, and those keep any parent that they find.

The source now sends each directory's owner and mode with the record, and the target makes the missing ones so. A source of 0.7 sends none, so its move aborts as it did before. `pid-file-opens-a-private-directory` shows it.

## What remains

If the pid file lies inside a directory that the container mounts, the target's Podman writes it before the source's copy arrives. The move then aborts with `the target has another`, and leaves that directory, with the right owner and mode.
`pid-file-in-a-mount-aborts-a-move` is expected to fail. To leave that file out of the copy has not been tried.
