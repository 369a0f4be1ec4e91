# A `--conmon-pidfile` aborted every move

**Found by** an independent test of the connectors, as a lead.

**How it showed.** A container whose `--conmon-pidfile` lay in a directory that the target lacked never moved.

**Cause.** Podman's restore keeps a chosen path, and conmon does not make its directory. The same holds for `--pidfile`.

**Fix** (`podman/prerequisites.go`). The target makes both directories before the restore.

**Cost.** They stay if the move aborts.

**Test.** `TestAContainerWithPidFilesMoves`.
