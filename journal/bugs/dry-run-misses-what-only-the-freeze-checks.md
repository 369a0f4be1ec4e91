# A dry run passed tasks that only the freeze refused

**Found by** a review of the manual's admitted gaps. It is open, but terminals and input are now refused before the freeze.

**How it showed.** A dry run called a task live, and its move then froze it and aborted. One had unread data in a pseudo-terminal, and another was a Podman container with `--interactive`.

**Cause.** Both checks ran only in the freeze, since unread data usually passes by itself. A container's input was learnt only from its dump.

**Fix.** Before a move by CRIU, terminals are looked at for up to half a second, and refuse it if they have unread data at every look. A container's input is now read from its runtime's state, and checked as a program's is.

**Cost.** Up to half a second for a check of a task whose terminal has unread data. The freeze is unchanged.

**Tests.** `dry-run-passes-unread-terminal-data` and `dry-run-passes-an-interactive-container`, which failed before.

**What is left.** A JVM's child that is under 5 s old usually ends before the freeze, and nothing tells it from one that will last. To refuse it would make every JVM that runs short commands unmovable.
`dry-run-passes-a-jvms-young-child` is expected to fail.

## The dry run's part was undone

An independent test of files found that a drain with `--allow-cold` now restarted a container whose input ended, or whose terminal was read, 4 s later. Such a container used to move live. Its scripts are `drain-restarts-a-container-whose-input-ends-soon` and `drain-restarts-a-container-whose-terminal-is-read-late`.

A check cannot tell data that will stay unread from data that will not, and to lose a task's memory is worse than a hopeful dry run. So both obstacles now count as passing. They still refuse a move before its freeze, and a drain tries again before it goes cold.
A dry run ignores such obstacles, so the two scripts under Tests are expected to fail again.
