# A fenced task's server ran on behind its wrapper script

**Found by** an independent test of triggers taken from public reports about other systems.

**Symptom.** After `host off`, `perch run` said that it had stopped the program. It had stopped a shell script, whose child went on
writing beside its replacement (`fenced-database-runs-on`).

**Cause.** Signals went to the first process only. Programs that CRIU can move have a PID namespace, and were not affected.

**Fix.** The supervisor is a subreaper. Once the first process has ended, it sends each child that it has adopted SIGTERM, and
SIGKILL after 10 s, until none is left. It signals only its own children, whose ids cannot have been reused.

| Option | Verdict |
|---|---|
| A process group | Not built. Daemons leave it, and the terminal's job control uses it. |
| A PID namespace for every program | Not built. Pid files and move programs use the machine's ids. |
| A cgroup | Not built. It needs one delegated to us. |

A supervisor that is itself killed has [its own entry](killed-supervisor-left-children.md).

**Test.** `TestEveryProcessEndsWithItsTask` fails without the fix. The script's old copy now writes nothing.

**Cost.** A program that puts itself in the background is ended when its first process exits. Before, it ran on with no network.

**The first fix caused a bug,** which an independent test of it found. `seq 9 | tee >(sort >file)` left the file empty and exited 0, since `sort` got SIGTERM as
the shell exited. After an exit that nobody asked for, the rest now get 10 s to finish, and `perch run` says if it then stops them (`TestWhatAProgramLeavesAtWorkMayFinish`).
A program that CRIU can move at first gave them none, for fear of a move with no first process. The supervisor already refused such a move, so now they get the same 10 s
(`TestWhatAMovableProgramLeavesAtWorkFinishesHere`, which failed before). A drain waits for that.
