# A process that `restore` left stopped was killed by SIGHUP

**Found by** an independent test of containers and move programs.

**How it showed.** A move program started the restored server in the background and held it with SIGSTOP until `resume`. With no fault,
the server died as `restore` exited. The move committed, and the source's copy was discarded.

**Cause.** Each step had a process group of its own, inside the agent's session. The program's exit orphaned that group, and the kernel
sends SIGHUP and SIGCONT to a newly orphaned group that has a stopped member. The docs had since told programs to call `setsid`, which
left every program written for the third release exposed.

**Fix.** Each step leads a session. Its group is then an orphan from the start, and never becomes one.

**Test.** `TestStoppedProcessOutlivesItsStep` in `mover`. It runs itself again in a new session, since the kernel sends nothing if the
process that inherits the server shares the agent's session. It failed without the fix.

**Cost.** A move program has no controlling terminal.
