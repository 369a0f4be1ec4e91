# An upgrade pinned programs where `perch` was not in `/usr`

**Found by** an independent test of the operator's tools.

**How it showed.** With `perch` in a directory such as `/opt/perch/bin`, no program moved between hosts with different builds: "the task reads /opt/perch/bin/perch, and the target's differs". The dry run had passed.

**Cause.** A mover starts among the program's processes, and the recorder excludes it only once it has attached. Before `main`, the protobuf library opens the binary by its path, to seed itself. So every program seemed to have read it.
In the system's directories a read counts for nothing, which hid this.

**Fix.** The mover drops a mere read of its own binary from the record. A program that runs that binary, or holds it open, still needs an equal one.

**Not chosen.** The supervisor could hold events back until it knows whose they are. But programs keep the supervisor that they started with, and an upgrade is just when that is an old one.

**Cost.** A program that has run `perch` and will do so again gets the target's, as with `/usr/local/bin`. A source of 0.7 still has the bug.

**Tests.** `upgrade-pins-programs-where-perch-is-not-in-usr` and `TestAMoversOwnBinaryIsNoFileThatTheProgramReads`.
