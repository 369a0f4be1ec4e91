# With the CRIU mover, deleting a task killed its program at once

**Found by** an independent test of CRIU moves.

**How it showed.** A program that saves on SIGTERM never saved after `perch task delete`, whether or not it had moved.

**Cause.** The agent calls `discard` for a copy that has moved away and for one that is deleted or fenced. The supervisor answered both with SIGKILL.
It also killed the rest of a program as soon as its first process ended, so a server behind a wrapper script had no time either.

**Fix.** The supervisor knows whether a move holds its copy. Only such a copy is killed at once. One that runs gets one SIGTERM and 10 s, and so do the processes that it leaves, and containers.

**Tests.** `TestADeletedMovableProgramGetsToSave` needs no CRIU. `TestCRIULetsAMovedProgramSaveAtItsDeletion` and `TestCRIUGivesAContainerItsLoopbackAndItsSIGTERM` do.

**Cost.** A fenced container that ignores SIGTERM runs 10 s longer, cut off. The task's next copy on that host waits for it.

**Not chosen.** A field in the step would have changed the movers' protocol, and said no more than the supervisor knows.
